package holder

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Session is what leases hang on. One renewal extends them all.
type Session struct {
	// Owner is the host's to use.
	Owner any

	core     *Core
	secret   wire.Secret
	id       *pb.Session // nil until the service has opened it
	epoch    uint64      // in which it was opened
	duration time.Duration
	openedAt clock.Instant
	phase    sessionPhase
	err      error // why it ended

	// have is the version of the holdings that is applied. It rises by one for each change.
	// latest is the highest version heard of.
	have, latest uint64
	fetch        *Call
	hinted       bool // a notice came during the fetch, whose reply may be older

	validity   validity
	route      route
	extensions uint64

	leases    map[wire.ShardID]*Lease // those that are not lost, and whose release is not yet queued
	claims    map[string]*claim
	pools     []string
	recalls   []recall // until the first renewal after their leases end
	pending   int      // appends with no outcome yet
	blockedIn []*flow  // those that owe it a Writable

	commands     []*command // only the first has a counter and is sent
	counter      uint64
	command      *Call // the open, the first of commands, or the close
	commandTimer timer
}

type sessionPhase uint8

const (
	opening sessionPhase = iota
	open
	flushing // Close was called, and appends are pending
	closing  // the close is sent
	ended
)

// Open begins a session. The secret must be random and not zero.
func (c *Core) Open(secret wire.Secret, duration time.Duration, worker string, owner any) *Session {
	s := &Session{
		Owner: owner, core: c, secret: secret, duration: duration, openedAt: c.now,
		leases: map[wire.ShardID]*Lease{}, claims: map[string]*claim{},
	}
	if c.aborted != nil {
		s.phase, s.err = ended, c.aborted
		return s
	}
	s.validity.renewal.fire, s.validity.expiry.fire, s.commandTimer.fire = s.renew, s.suspend, s.sendCommand
	s.checkConnectionLater()
	c.sessions, c.bySecret[secret] = append(c.sessions, s), s

	sent := s.stamp(0)
	s.command = s.call(&pb.Request{Body: &pb.Request_OpenSession{OpenSession: &pb.OpenSessionRequest{
		Secret: uint64(secret), LeaseMs: uint32(duration.Milliseconds()), Worker: worker,
	}}}, func(u *pb.SessionUpdate) bool {
		if u.GetSession() == nil {
			return true
		}
		s.id, s.epoch, s.phase, sent.call, s.command = u.Session, u.Epoch, open, s.command, nil
		s.tell(Event{Kind: Opened})
		s.confirmCall(sent, u)
		s.sendCommand()
		return false
	})
	s.command.postponed = func(why *pb.Error) { s.tell(Event{Kind: Postponed, Err: why}) }
	return s
}

// Postponed returns the service's reason if it has last said that it will open the session later, or else nil.
func (s *Session) Postponed() *pb.Error {
	if s.phase != opening || s.command.lastRefusal.GetRetryAfterMs() == 0 {
		return nil
	}
	return s.command.lastRefusal
}

// ID returns nil until the service has opened the session.
func (s *Session) ID() *pb.Session { return s.id }

// LastRenewal returns the number of the latest renewal, or 0 before the first.
func (s *Session) LastRenewal() uint64 { return s.validity.number }

// Err returns why the session ended, or nil if it has not. After Close, that is ErrClosed.
func (s *Session) Err() error { return s.err }

// Pending reports whether any of its appends is unanswered, also under leases that were lost.
func (s *Session) Pending() bool { return s.pending > 0 }

// Leases returns those that are held, suspended or still being flushed, by shard id.
func (s *Session) Leases() []*Lease {
	leases := make([]*Lease, 0, len(s.leases))
	for _, id := range slices.Sorted(maps.Keys(s.leases)) {
		leases = append(leases, s.leases[id])
	}
	return leases
}

// Close releases every lease, and ends the session once their appends are answered.
func (s *Session) Close() {
	switch s.phase {
	case opening:
		s.end(ErrClosed) // if the open arrives, that session holds nothing and runs out
	case open:
		s.phase = flushing
		s.refuseWants(ErrClosed)
		if s.pending > 0 {
			for _, pool := range slices.Clone(s.pools) { // or it would be dealt what it releases
				s.joinPool(pool, leave, func(error) {})
			}
		}
		for _, l := range s.Leases() {
			l.Release()
		}
		s.closeIfFlushed()
	}
}

// Abandon is Close without the wait. Ending the tokens decides the appends that are pending.
func (s *Session) Abandon() {
	s.Close()
	if s.phase == flushing {
		s.sendClose()
	}
}

// Abort ends the session and its appends without the service's word. The service lets it run out.
func (s *Session) Abort(cause error) {
	s.end(cause)
	for _, l := range s.core.settling.leases {
		if l.session == s {
			s.core.answerUnsettled(l, cause)
		}
	}
}

func (s *Session) closeIfFlushed() {
	if s.phase == flushing && s.pending == 0 {
		s.sendClose()
	}
}

func (s *Session) sendClose() {
	s.phase = closing
	s.stopCalls()
	s.command = s.call(&pb.Request{Body: &pb.Request_CloseSession{CloseSession: &pb.CloseSessionRequest{Session: s.id}}},
		func(*pb.SessionUpdate) bool {
			s.end(ErrClosed)
			return false
		})
}

func (s *Session) stopCalls() {
	s.core.Cancel(s.command)
	s.core.Cancel(s.fetch)
	s.dropRenewals(func(renewal) bool { return true })
	s.core.stop(&s.validity.renewal)
	s.core.stop(&s.validity.expiry)
}

func (s *Session) end(cause error) {
	if s.phase == ended {
		return
	}
	c := s.core
	// The service has then let go of the shards, which completes any release.
	byService := cause == ErrClosed && c.aborted == nil || pb.CodeOf(cause) == pb.Code_CODE_SESSION_ENDED //nolint:errorlint // it is never wrapped here
	if byService && s.phase == closing {
		cause = ErrClosed
	}
	s.phase, s.err = ended, cause
	s.stopCalls()
	if delete(c.bySecret, s.secret); len(c.bySecret) == 0 {
		c.doors.Confirmed(0)
	}
	if len(c.sessions) >= 2*len(c.bySecret) { // a search for each would make closing them all quadratic
		c.sessions = slices.DeleteFunc(c.sessions, hasEnded)
	}

	s.refuseWants(cause)
	lost := fmt.Errorf("%w: %w", ErrLost, cause)
	leases := s.Leases()
	for _, cmd := range s.commands {
		leases = append(leases, cmd.releases...)
	}
	for _, l := range leases {
		if byService && l.phase == PhaseReleasing && !l.Pending() {
			l.released()
		} else {
			l.lose(lost)
		}
	}
	for _, cmd := range s.commands {
		if cmd.joined != nil {
			cmd.joined(cause)
		}
	}
	s.commands, s.leases, s.claims, s.recalls = nil, nil, nil, nil
	s.tell(Event{Kind: Ended, Err: cause})
}

// Refusal says why the session takes no new wants or joins, or is nil.
func (s *Session) Refusal() error {
	switch s.phase {
	case flushing, closing:
		return ErrClosed
	default:
		return s.err
	}
}

// call sends a request about the session, and ends the session if the service refuses it for good.
func (s *Session) call(r *pb.Request, reply func(*pb.SessionUpdate) (again bool)) *Call {
	return s.core.start(s.newCall(r, reply))
}

func (s *Session) newCall(r *pb.Request, reply func(*pb.SessionUpdate) (again bool)) *Call {
	call := &Call{request: r, resendAfter: resendCommandAfter}
	call.reply = func(r *pb.Response, err error) bool {
		switch {
		case err == nil:
			return reply(r.GetUpdate())
		case isFinal(err):
			s.end(err)
			return false
		}
		return call.resendAfter > 0
	}
	return call
}

func (s *Session) tell(e Event) {
	e.Session = s
	s.core.host.Happened(e)
}
