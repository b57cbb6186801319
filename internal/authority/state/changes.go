package state

import (
	"errors"
	"strings"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

const (
	// maxChanges is how many unacknowledged changes stop a session from asking for, or being dealt,
	// any more. Its log can pass this only by what its shards and places in queues still bring.
	maxChanges = 1 << 18
	// maxChangesPerPage bounds one update, and maxChangesPerEntry all the updates of one entry.
	maxChangesPerPage  = 4096
	maxChangesPerEntry = 2 * maxChangesPerPage
	// A refusal has a name and a message, and so takes far more room than another change. These bound the bytes of
	// those in one update, and from version 4 on, of those that a session and that all sessions of a key have not applied.
	maxRefusedPerPage    = 1 << 20
	maxRefusedPerSession = 8 << 20
	maxRefusedPerKey     = 64 << 20
)

// change is a compact pb.Change. It is immutable.
type change struct {
	kind    pb.Change_Kind
	shard   wire.ShardID
	byName  bool // a grant that answers an acquire
	token   wire.Token
	next    wire.Seq
	cursor  string
	refusal *refusal // set exactly for KIND_REFUSED and KIND_RETIRED
}

func (c change) namesShard() bool { return c.refusal == nil && c.kind != pb.Change_KIND_ROLL_CALL }

// refusal names what was refused, which need not exist.
type refusal struct {
	shard, pool string
	code        pb.Code
	message     string
}

// size is about the memory that a refusal takes, or 0 for nil.
func (r *refusal) size() int {
	if r == nil {
		return 0
	}
	return 128 + len(r.shard) + len(r.pool) + len(r.message)
}

// changeLog is the history of a session's holdings that its worker may not have applied.
type changeLog struct {
	forgotten uint64 // the version just before the first change
	changes   []change
	refused   int // the size of the refusals among them
	dropped   int // how many forgotten changes still lie in the array before them
}

func (l *changeLog) version() uint64 { return l.forgotten + uint64(len(l.changes)) }
func (l *changeLog) full() bool      { return len(l.changes) >= maxChanges }

// after returns the changes that are kept and later than a version.
func (l *changeLog) after(have uint64) []change {
	return l.changes[min(max(have, l.forgotten), l.version())-l.forgotten:]
}

// forget drops the changes that a session has applied.
func (ss *sessionTable) forget(s *session, have uint64) {
	l := &s.log
	rest := l.after(have)
	if l.refused > 0 {
		for _, c := range l.changes[:len(l.changes)-len(rest)] {
			ss.countRefused(s, -c.refusal.size())
		}
		clear(l.changes[:len(l.changes)-len(rest)])
	}
	l.forgotten = l.version() - uint64(len(rest))
	if l.dropped += len(l.changes) - len(rest); l.dropped > len(rest) {
		rest, l.dropped = append([]change(nil), rest...), 0
	}
	l.changes = rest
}

// checkRoom comes before a request that may add changes. bringsRefusal says whether it would add a refusal. Only such
// a request waits for room among those, so that no session's mistakes hold up another's work.
func (m *Machine) checkRoom(s *session, bringsRefusal func() bool) error {
	switch full := m.has(boundedRefusals) && (s.log.refused >= maxRefusedPerSession || m.refused[s.key] >= maxRefusedPerKey); {
	case s.log.full(), full && s.log.refused > 0 && bringsRefusal():
		return errUnapplied(s)
	case full && bringsRefusal():
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "part of this request would be refused, and other sessions of its key have left %d MiB of refusals unapplied: check its names", maxRefusedPerKey>>20)
	}
	return nil
}

func errUnapplied(s *session) error {
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the session has %d changes that it has not applied: fetch them, renew with the new version, and send this again", len(s.log.changes))
}

func always() bool { return true }

func (m *Machine) record(s *session, c change) {
	m.editSession(s)
	m.keep(s, c)
	s.unsent += uint64(one(s.compared != m.lastVouch))
	m.notice(s)
}

func (ss *sessionTable) keep(s *session, c change) {
	s.log.changes = append(s.log.changes, c)
	ss.countRefused(s, c.refusal.size())
}

func (ss *sessionTable) countRefused(s *session, size int) {
	if size == 0 {
		return
	}
	if ss.refused == nil {
		ss.refused = map[uint64]int{}
	}
	s.log.refused += size
	ss.refused[s.key] += size
}

func (m *Machine) refuse(s *session, shard, pool string, why error) {
	// A name may be refused for its length, and must not fill the log.
	clip := func(name string) string {
		return strings.Clone(strings.ToValidUTF8(name[:min(len(name), 2*wire.MaxNameBytes)], ""))
	}
	e, _ := errors.AsType[*pb.Error](why)
	m.record(s, change{kind: pb.Change_KIND_REFUSED, refusal: &refusal{clip(shard), clip(pool), e.GetCode(), e.GetMessage()}})
}

func (m *Machine) notice(s *session) {
	if !s.noticed && !m.out.Quiet {
		s.noticed = true
		m.noticed = append(m.noticed, s)
	}
}

func (m *Machine) sendNotices() {
	for _, s := range m.noticed {
		s.noticed = false
		m.out.Notices = append(m.out.Notices, s.notice())
	}
	clear(m.noticed)
	m.noticed = m.noticed[:0]
}

func (s *session) notice() wire.Notice {
	if s.ended {
		return wire.Notice{Secret: s.secret, Version: wire.SessionEnded}
	}
	return wire.Notice{Secret: s.secret, Version: s.log.version()}
}

// Unacked returns a notice for each session with changes that its worker has not acknowledged. A new
// leader sends these, since the old one's may have been lost.
func (ss *sessionTable) Unacked() []wire.Notice {
	var notices []wire.Notice
	for _, s := range ss.sessions {
		if s != nil && len(s.log.changes) > 0 {
			notices = append(notices, s.notice())
		}
	}
	return notices
}

// update answers a command about a session.
func (m *Machine) update(s *session, have uint64, holdMillis uint32) *pb.Response {
	if m.out.Quiet {
		return nil
	}
	u := m.page(s, have, min(m.pageRoom, maxChangesPerPage))
	u.HoldMs = holdMillis
	m.pageRoom -= len(u.Changes)
	return &pb.Response{Body: &pb.Response_Update{Update: u}}
}

// page returns up to limit changes.
//
// A page may hold a grant that has since been revoked, and stop short of the revocation. That is
// harmless. The token is fenced. And the worker cannot have caught up with any confirmation given
// after the revocation, so its Held() ends by the deadline that the next grant waits for.
func (m *Machine) page(s *session, have uint64, limit int) *pb.SessionUpdate {
	u := &pb.SessionUpdate{Session: s.ref(), Version: s.log.version()}
	changes := s.log.after(have)
	first := u.Version - uint64(len(changes)) + 1
	count := 0
	for refused := 0; count < min(len(changes), limit) && refused < maxRefusedPerPage; count++ {
		refused += changes[count].refusal.size()
	}
	messages := make([]pb.Change, count)
	u.Changes = make([]*pb.Change, len(messages))
	for i := range messages {
		c, msg := &changes[i], &messages[i]
		u.Changes[i] = msg
		msg.Version, msg.Kind = first+uint64(i), c.kind
		if r := c.refusal; r != nil {
			msg.Shard, msg.Pool, msg.Error = r.shard, r.pool, &pb.Error{Code: r.code, Message: r.message}
		}
		if !c.namesShard() {
			continue
		}
		msg.Shard, msg.ShardId, msg.Token, msg.Next = m.name(c.shard), uint32(c.shard), uint64(c.token), uint64(c.next)
		msg.Slot, msg.Extendable = uint32(m.slotOf(c.shard)), c.kind == pb.Change_KIND_RECALLED && m.has(extendedRecalls)
		if c.kind == pb.Change_KIND_GRANTED {
			msg.Set = uint32(m.setOf(c.shard))
		}
		if c.cursor != "" {
			msg.Cursor = []byte(c.cursor)
		}
		if p, index := m.poolOf(c.shard); p != nil {
			if msg.PoolIndex = index; !c.byName {
				msg.Pool = p.named().name
			}
			if p.outer != nil {
				msg.BlockShards = p.outer.block
			}
		}
	}
	return u
}
