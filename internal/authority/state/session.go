package state

import (
	"math/bits"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

const maxSessions = 1_000_000

// sessionID is a session's dense number, from 1. It is reused only once no shard or queue refers to it.
type sessionID uint32

// sessionTable has the sessions, and the indexes over them.
type sessionTable struct {
	refused   map[uint64]int // by key, the sum of its sessions' changeLog.refused
	surplus   map[uint64]int // and of their countedSurplus
	sessions  []*session     // by id; nil for a free one, and for id 0
	writers   []writer       // by id
	bySecret  map[wire.Secret]*session
	freeIDs   heap[sessionID]
	schedule  heap[wakeup]   // sessions that have not ended, by when each next needs attention
	ended     heap[*session] // sessions that still have to be swept, oldest first
	overdue   int
	called    int
	oddClocks int
	// byLease counts the sessions that have not ended, by the bits of their lease in seconds.
	byLease [64]int
}

func newSessionTable() sessionTable {
	return sessionTable{
		surplus:  map[uint64]int{},
		sessions: []*session{nil},
		writers:  []writer{{}},
		bySecret: map[wire.Secret]*session{},
		freeIDs:  heap[sessionID]{less: func(a, b sessionID) bool { return a < b }},
		schedule: heap[wakeup]{less: comesFirst, place: func(a wakeup) *int { return a.at }},
		ended:    heap[*session]{less: wakesFirst, place: func(s *session) *int { return &s.endedAt }},
	}
}

// session is one worker's hold on all of its shards.
type session struct {
	id     sessionID
	secret wire.Secret
	opened uint64
	key    uint64
	worker string
	lease  time.Duration

	// renewed is the service time of the last renewal that extended the session, and number is that
	// renewal's. Only renewals up to number are ever confirmed.
	renewed time.Duration
	number  uint64
	// heard is the highest that the worker has reported, and unacknowledgedFor how long it has renewed without raising
	// it.
	heard             uint64
	unacknowledgedFor time.Duration
	// bypassed is how long only datagrams have renewed it.
	bypassed time.Duration
	rate     rateMeter
	// overdue is set half a lease after the last renewal.
	overdue bool
	// calledUntil is when a roll call ends the session, or 0.
	calledUntil time.Duration
	// excusedUntil is when it ends although its deadline has passed, or 0. See excuses.go.
	excusedUntil time.Duration
	// ended is final. The session's shards are free from then, though they name it until they are swept.
	ended bool
	// barred is final too. To its worker the session has ended, but it keeps its shards until its deadline. See barIfAhead.
	barred bool
	// compared is the latest vouch after which its worker has said what it has, or the one before the session was opened.
	// While that is not the latest, unsent counts the newer changes. The worker is not given those, so it cannot have them.
	compared, unsent uint64

	counter  uint64 // of the last acquire, release or join
	log      changeLog
	holdings []*holding                // the first is for named shards, then one for each pool ever joined
	waiting  map[wire.ShardID][]uint64 // its tickets in each queue, in order
	timers   heap[timer]

	// The rest is not part of the record.
	wake            time.Duration // the key in the schedule, or in the heap of ended sessions
	scheduleAt      *int          // lies apart, close to the others, since each renewal moves a dozen
	endedAt         int
	places          int // the tickets in waiting
	countedSurplus  int
	odd             bool // counted in oddClocks
	listed          bool // counted in byLease
	edited, noticed bool
}

func newSession(at sessionID) *session {
	s := &session{id: at, scheduleAt: new(int), timers: heap[timer]{less: firesFirst}}
	s.holdings = []*holding{{session: s}}
	return s
}

func (s *session) wakeup() wakeup { return wakeup{s.wake, s.id, s, s.scheduleAt} }

func wakesFirst(a, b *session) bool { return comesFirst(a.wakeup(), b.wakeup()) }

// wakeup is a session in the schedule. It has its own copy of the key, since every renewal passes
// some thirty others, whose sessions are not in the processor's cache.
type wakeup struct {
	wake    time.Duration
	id      sessionID
	session *session
	at      *int
}

func comesFirst(a, b wakeup) bool {
	return a.wake < b.wake || (a.wake == b.wake && a.id < b.id)
}

func (s *session) overdueAt() time.Duration { return s.renewed + s.lease/2 }

// editSession comes before any change to a session, and reindex after it.
func (m *Machine) editSession(s *session) {
	if !s.edited {
		for _, snap := range m.snapshots {
			snap.saveSession(s.id)
		}
		s.edited = true
		m.edited = append(m.edited, s)
	}
}

// reindex brings every index up to date with the sessions that were edited.
func (m *Machine) reindex() {
	for _, s := range m.edited {
		s.edited = false
		m.indexSession(s)
	}
	clear(m.edited)
	m.edited = m.edited[:0]
}

func (m *Machine) indexSession(s *session) {
	s.wake = m.endsAt(s)
	if !s.ended && !s.overdue {
		s.wake = s.overdueAt()
	}
	if s.called() {
		s.wake = min(s.wake, s.calledUntil)
	}
	if s.timers.Len() > 0 {
		s.wake = min(s.wake, s.timers.top().at)
	}
	m.schedule.file(s.wakeup(), !s.ended)
	odd := !s.ended && s.rate.odd(m.drift)
	m.oddClocks += one(odd) - one(s.odd)
	s.odd = odd
	m.byLease[bits.Len64(uint64(s.lease/wire.MinLease))] += one(!s.ended) - one(s.listed)
	s.listed = !s.ended
	m.countSurplus(s)

	swept := m.sessions[s.id] != s
	m.ended.file(s, s.ended && !swept)
	if swept {
		return
	}
	m.writers[s.id] = writer{}
	if m.mayWrite(s) {
		m.writers[s.id] = writer{s.secret, s.secret.Bound(wire.BindingOf(m.key(s.key)))}
	}
	m.fileHoldings(s)
}

// ShortestLease returns that of the open sessions, rounded down by less than half, or 0 if there are none.
func (ss *sessionTable) ShortestLease() time.Duration {
	for length, sessions := range ss.byLease[:] {
		if sessions > 0 {
			return wire.MinLease << length / 2
		}
	}
	return 0
}

// fit says whether a pool may deal to the session.
func (kr *keyring) fit(s *session) bool { return s.fitButForKey() && kr.keyIsValid(s.key) }

func (s *session) fitButForKey() bool {
	return !s.ended && !s.barred && !s.overdue && !s.called() && !s.log.full() && !s.unreachable()
}

// mayWrite turns false, for good, when the session ends or is barred, or its key is revoked.
func (kr *keyring) mayWrite(s *session) bool { return !s.ended && !s.barred && kr.keyIsValid(s.key) }

// findSession returns the live session that a request names.
func (m *Machine) findSession(key uint64, id *pb.Session) (*session, error) {
	if _, err := m.useKey(key, pb.Role_ROLE_WRITE); err != nil {
		return nil, err
	}
	s := m.bySecret[wire.Secret(id.GetSecret())]
	if s == nil || s.barred || s.opened != id.GetOpened() {
		return nil, pb.Errorf(pb.Code_CODE_SESSION_ENDED, "the session has ended, and its leases with it: open a new one")
	}
	if m.needsKeys() && s.key != key {
		return nil, pb.Errorf(pb.Code_CODE_DENIED, "the session was opened with another key")
	}
	return s, nil
}

func (m *Machine) openSession(key uint64, r *pb.OpenSessionRequest) (*pb.Response, error) {
	secret, lease := wire.Secret(r.GetSecret()), time.Duration(r.GetLeaseMs())*time.Millisecond
	if s := m.bySecret[secret]; s != nil {
		if _, err := m.findSession(key, s.ref()); err != nil {
			return nil, err
		}
		m.noteCompared(s)
		return m.opened(s), nil
	}
	k, err := m.useKey(key, pb.Role_ROLE_WRITE)
	switch {
	case err != nil:
		return nil, err
	case secret == 0:
		return nil, invalid("a session's secret must be random and not zero")
	case lease < wire.MinLease || lease > wire.MaxLease:
		return nil, invalid("a lease lasts from %v to %v, and this one asks for %v", wire.MinLease, wire.MaxLease, lease)
	case m.freeIDs.Len() == 0 && len(m.sessions) > maxSessions:
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the cluster has its limit of %d sessions: close some, or wait for them to end", maxSessions)
	}
	if r.GetWorker() != "" {
		if err := checkName(r.GetWorker()); err != nil {
			return nil, err
		}
	}
	if err := m.mayOpenSessions(); err != nil {
		return nil, err
	} else if m.has(epochs) {
		m.longestLease = max(m.longestLease, lease)
	}
	s := newSession(m.takeSlot())
	m.editSession(s)
	s.secret, s.opened, s.key, s.worker, s.lease, s.renewed = secret, m.index, k.GetId(), r.GetWorker(), lease, m.clock.now
	m.sessions[s.id], m.bySecret[secret], s.compared = s, s, m.lastVouch
	return m.opened(s), nil
}

func (m *Machine) opened(s *session) *pb.Response {
	resp := m.update(s, 0, m.holdMillis(s, wire.TickCap))
	if u := resp.GetUpdate(); u != nil { // only the leader makes one
		u.Epoch = m.epochs.ID()
	}
	return resp
}

func (s *session) ref() *pb.Session { return &pb.Session{Secret: uint64(s.secret), Opened: s.opened} }

func (ss *sessionTable) takeSlot() sessionID {
	if ss.freeIDs.Len() > 0 {
		return ss.freeIDs.removeAt(0)
	}
	ss.sessions, ss.writers = append(ss.sessions, nil), append(ss.writers, writer{})
	return sessionID(len(ss.sessions) - 1)
}

func (m *Machine) findRenewer(key uint64, r *pb.RenewRequest) (*session, error) {
	s, err := m.findSession(key, r.GetSession())
	if err == nil && r.GetNumber() == 0 {
		return nil, invalid("a session's renewals are numbered from 1")
	}
	return s, err
}

func (m *Machine) renew(key uint64, r *pb.RenewRequest, byDatagram bool) (*pb.Response, error) {
	s, err := m.findRenewer(key, r)
	if err != nil {
		return nil, err
	}
	if err := m.barIfAhead(s, r.GetHave(), r.GetHeard(), 0); err != nil {
		return nil, err
	}
	m.editSession(s)
	m.forget(s, r.GetHave())
	if !byDatagram { // even if its copy came first
		s.bypassed = 0
	}
	m.noteAnswer(s)
	if r.GetNumber() > s.number {
		if !s.hears(min(r.GetHeard(), r.GetNumber()-1), m.clock.now) {
			return m.update(s, r.GetHave(), 0), nil
		}
		if r.GetHeard() >= s.number { // so it was sent after the last one was applied
			if m.has(clockLeaps) {
				s.rate.skipLeap(r.GetClockMs(), m.clock.now)
			}
			s.rate.observe(reading{r.GetClockMs(), m.clock.now - s.renewed}, s.lease, &m.clock, m.drift)
		}
		if byDatagram {
			m.noteBypass(s, m.clock.now-s.renewed)
		}
		m.noteStraggler(s, r.GetNumber())
		s.number, s.renewed, s.excusedUntil = r.GetNumber(), m.clock.now, 0
		m.noteReturn(s)
		m.setOverdue(s, false)
		m.setCalledUntil(s, 0)
		if r.GetFlushing() && m.has(extendedRecalls) {
			m.extendRecalls(s)
		}
	}
	return m.update(s, r.GetHave(), m.holdMillis(s, wire.TickCap)), nil
}

// hears says whether a new renewal should count. A worker that can send but not receive is suspended
// and does no work, so its renewals must not keep its shards from others for ever. A worker that was only paused is not
// such a one, so a gap between two renewals counts for half a lease at most.
func (s *session) hears(heard uint64, now time.Duration) bool {
	if heard > s.heard {
		s.heard, s.unacknowledgedFor = heard, 0
	} else if s.unacknowledgedFor < s.lease {
		s.unacknowledgedFor += min(now-s.renewed, s.lease/2)
	}
	return s.unacknowledgedFor < s.lease
}

func (ss *sessionTable) setOverdue(s *session, overdue bool) {
	ss.overdue += one(overdue) - one(s.overdue)
	s.overdue = overdue
}

func (m *Machine) closeSession(key uint64, r *pb.CloseSessionRequest) error {
	s, err := m.findSession(key, r.GetSession())
	switch {
	case pb.CodeOf(err) == pb.Code_CODE_SESSION_ENDED:
		return nil
	case err != nil:
		return err
	case r.LastRenewal != nil:
		return m.callRoll(s, r.GetLastRenewal())
	}
	m.endSession(s)
	return nil
}

// endSession ends all of a session's tokens at a cost that does not depend on how many there are.
func (m *Machine) endSession(s *session) {
	m.editSession(s)
	for _, h := range s.holdings {
		m.setMember(h, false)
		m.out.Owners = m.out.Owners || len(h.shards) > 0
	}
	m.setOverdue(s, false)
	m.setCalledUntil(s, 0)
	m.countRefused(s, -s.log.refused)
	s.ended, s.log, s.timers.items = true, changeLog{}, nil
	delete(m.bySecret, s.secret)
	m.out.Closed = append(m.out.Closed, s.secret)
	m.notice(s)
}

// countedRequest is an acquire, a release or a join.
type countedRequest interface {
	GetSession() *pb.Session
	GetCounter() uint64
	GetHave() uint64
}

// counted runs do if the request is the session's next. If do fails it has changed nothing, and the
// counter is not used up. What is wrong with a request's content is told in a change instead.
func (m *Machine) counted(key uint64, r countedRequest, do func(*session) error) (*pb.Response, error) {
	s, err := m.findSession(key, r.GetSession())
	if err == nil {
		err = m.barIfAhead(s, r.GetHave(), 0, r.GetCounter())
	}
	switch {
	case err != nil:
		return nil, err
	case r.GetCounter() == 0:
		return nil, invalid("a session's acquires, releases and joins share a counter, from 1")
	case r.GetCounter() > s.counter+1:
		return nil, pb.Errorf(pb.Code_CODE_OUT_OF_ORDER, "request %d of the session came before request %d: send them again in order", r.GetCounter(), s.counter+1)
	}
	m.editSession(s)
	m.forget(s, r.GetHave())
	if r.GetCounter() > s.counter {
		if err := do(s); err != nil {
			return nil, err
		}
		s.counter++
	}
	return m.update(s, r.GetHave(), 0), nil
}
