package holder

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A renewal that the connection does not confirm promptly is also sent as a datagram, to one door after
// another. A copy is the same renewal, with the same number and time, so the rules of validity.go hold for
// it unchanged. Its confirmation says nothing about the connection, which is watched as before.

const (
	// The first copy follows after a fortieth of the lease, and the next ones a twentieth apart.
	// The longer they go unanswered the further apart they come, but never more than a fifth of the lease.
	firstCopyShare, copyShare, lateCopyShare = 40, 20, 5
	// With no connection, copies are the only way, and any may be lost. So they come closer again as the
	// session's end nears, to leave time for so many more.
	triesLeft = 6
	// Copies help only if some door is quick. If the client's own still answers, and so many in a row have brought no
	// confirmation within a tenth of the lease, all doors are overloaded. Then only one copy goes in each lease time.
	vainCopies, promptShare = 2, 10
	// A copy costs the service as much as the renewal. So while answers are slow, none goes for so many times their delay.
	usualDelays = 8
	// longestBypass is how long datagrams alone keep a session, or three leases if that is more. A worker
	// without a connection stores nothing, so in the end its shards must go to one that can.
	longestBypass = 2 * time.Minute
)

type bypass struct {
	timer timer
	// copied has the latest renewals that are unconfirmed, oldest first, and request the last one's.
	copied  []renewal
	request *pb.RenewRequest
	tries   int // since the last confirmation
	// connectedAt is when the connection last brought a confirmation, moved on by the length of any outage since.
	connectedAt clock.Instant
	// answeredAt is when a datagram last brought one.
	answeredAt clock.Instant
	// vain counts the copies since a confirmation last came promptly, and copiedAt is when the latest went.
	vain     int
	copiedAt clock.Instant
}

// UseDatagrams gives the core a way to send renewals outside of the connection. send has the rules of
// a Host's methods, and try counts a session's datagrams since its last confirmation.
func (c *Core) UseDatagrams(send func(r *pb.RenewRequest, try int)) { c.calls.sendDatagram = send }

// Datagram takes an authenticated answer to a datagram.
func (c *Core) Datagram(secret wire.Secret, number uint64, response *pb.Response) {
	s := c.bySecret[secret]
	if s == nil {
		return
	}
	copied := s.validity.bypass.copied
	i := slices.IndexFunc(copied, func(r renewal) bool { return r.number == number })
	switch err := response.GetError(); {
	case i < 0:
	case err == nil:
		b := &s.validity.bypass
		if !c.connected { // the wait before the copy must not make the client patient with a door that is silent
			c.delay.answered(max(copied[i].sentAt, b.copiedAt), c.now)
		}
		b.connectedAt, b.answeredAt = c.now.Add(-s.bypassedFor()), c.now
		if s.noteAnswerTo(b.copiedAt); b.tries <= vainCopies {
			c.answeredElsewhere(b.copiedAt)
		}
		s.confirm(copied[i], response.GetUpdate())
	case err.GetCode() != pb.Code_CODE_UNAVAILABLE && isFinal(err):
		s.end(err)
	}
}

func (s *Session) mayBypass() bool {
	return s.core.calls.sendDatagram != nil && s.bypassedFor() < s.longestBypass()
}

func (s *Session) longestBypass() time.Duration { return max(longestBypass, 3*s.duration) }

// connectionWorkedAt counts appends too, since the renewals may be waiting behind them.
func (s *Session) connectionWorkedAt() clock.Instant {
	return max(s.validity.bypass.connectedAt, s.core.window.storingAt)
}

// bypassedFor returns how long datagrams alone have kept the session. One that is confirmed keeps it for a lease time,
// so an outage of any length counts for no more than that.
func (s *Session) bypassedFor() time.Duration {
	since := s.connectionWorkedAt()
	return min(s.core.now, max(since, s.validity.bypass.answeredAt).Add(s.duration)).Sub(since)
}

// copyIfLate has a new renewal copied until it is confirmed, and at once if the connection is already late.
func (s *Session) copyIfLate(r renewal, request *pb.RenewRequest, late bool) {
	c, b := s.core, &s.validity.bypass
	b.copied, b.request = c.keepRenewal(b.copied, r), request
	switch {
	case b.timer.isSet():
	case late:
		s.sendCopy()
	default:
		c.set(&b.timer, c.now.Add(s.beforeCopy(s.duration/firstCopyShare)))
	}
}

func (s *Session) sendCopy() {
	c, b := s.core, &s.validity.bypass
	if !s.mayBypass() {
		return
	}
	if c.connected && len(s.validity.unanswered) == 0 { // it went only on the path
		s.renew()
		return
	}
	if !s.copiesAreInVain() && !s.mayAwaitAnswer() {
		c.calls.sendDatagram(b.request, b.tries)
		b.tries++
		b.vain, b.copiedAt = b.vain+1, c.now
	}
	pause := s.beforeCopy(max(s.duration/copyShare, c.now.Sub(b.copied[0].sentAt)/3))
	// The service keeps the session a little longer than the holder counts on.
	if left := s.validity.deadline.Add(s.duration / lateCopyShare).Sub(c.now); !c.connected && left > 0 {
		pause = min(pause, max(left/triesLeft, s.duration/copyShare))
	}
	c.set(&b.timer, c.now.Add(c.jitter(pause)))
}

func (s *Session) copiesAreInVain() bool {
	c, b := s.core, &s.validity.bypass
	return b.vain >= vainCopies && c.now.Sub(b.copiedAt) < s.duration && s.doorStillAnswers()
}

// mayAwaitAnswer reports whether the renewal is no later than a slow service makes likely, and the session has time for that.
func (s *Session) mayAwaitAnswer() bool {
	c := s.core
	return c.now.Sub(s.validity.bypass.copied[0].sentAt) < usualDelays*c.delay.is && s.hasTime() && s.doorStillAnswers()
}

func (s *Session) hasTime() bool { return s.Remaining()-s.core.distance() > s.validity.hold*2/5 }

// doorStillAnswers reports whether a renewal on the connection is likely to be only late. After slow answers, a door
// that is of no use counts as well for longer than a lease, so a session that is short of time asks for more.
func (s *Session) doorStillAnswers() bool {
	c := s.core
	heard := c.now.Sub(c.watch.heardAt) < s.duration/3
	well := c.Door() == DoorWell && (s.hasTime() || heard && !c.watch.leaderless)
	return c.connected && !s.isBehindOwnTraffic() && well
}

// noteAnswerTo takes the time at which a renewal or a copy was sent that has just been confirmed.
func (s *Session) noteAnswerTo(sentAt clock.Instant) {
	if s.core.now.Sub(sentAt)-s.core.distance() < s.duration/promptShare {
		s.validity.bypass.vain = 0
	}
}

// isBehindOwnTraffic reports whether answers may be slow only for the client's own large flight of events, or its pages. Datagrams
// pass those and cost next to nothing beside them, so slow answers are then no reason to renew less often.
func (s *Session) isBehindOwnTraffic() bool {
	return (s.core.outgoing() >= largeFlight || s.core.Receiving()) && s.mayBypass()
}

func (s *Session) beforeCopy(pause time.Duration) time.Duration {
	if s.isBehindOwnTraffic() {
		return min(pause, s.duration/copyShare)
	}
	return min(s.core.stretch(pause), s.duration/lateCopyShare)
}

// stopCopies follows the confirmation of a renewal.
func (s *Session) stopCopies(through uint64) {
	b := &s.validity.bypass
	b.copied, b.tries = slices.DeleteFunc(b.copied, func(r renewal) bool { return r.number <= through }), 0
	if len(b.copied) == 0 {
		b.request = nil
		s.core.stop(&b.timer)
	}
}
