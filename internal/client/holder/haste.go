package holder

import "time"

// A client's patience grows with the delay of answers, but the service does not wait for it. So a session that is
// down to the last third of its hold makes the client hurry, unless datagrams are keeping that session.

// In haste a door is silent after this share of the lease, and after as much again for the last of a crowd.
const hastySilenceShare = 8

// shortage says whether a session is short of time.
type shortage struct {
	timer timer
	is    bool
}

type haste struct {
	sessions int           // that are short of time
	lease    time.Duration // the shortest among them, or 0
	// moved says that the client has changed door in this haste. If the next is no quicker the cause is load, which
	// further moves would add to.
	moved bool
}

// Haste returns the shortest lease time of the sessions that are about to run out or are suspended, or 0 if there are
// none. The host should then reach a door well within that time of its coming back.
func (c *Core) Haste() time.Duration { return c.haste.lease }

// expectShortage follows each update of the session.
func (s *Session) expectShortage() {
	c, v := s.core, &s.validity
	at := v.deadline.Add(-v.hold / 3)
	if s.mayBypass() {
		at = max(at, v.bypass.answeredAt.Add(s.duration))
	}
	if at > c.now {
		s.endShortage()
	}
	if !v.shortage.is && (s.phase == open || s.phase == flushing) {
		c.set(&v.shortage.timer, max(at, c.now))
	}
}

func (s *Session) beginShortage() {
	c, h := s.core, &s.core.haste
	s.validity.shortage.is = true
	if h.sessions++; h.lease == 0 || s.duration < h.lease {
		h.lease = s.duration
	}
	c.watchBy(c.now)
}

func (s *Session) endShortage() {
	c, short := s.core, &s.validity.shortage
	c.stop(&short.timer)
	if !short.is {
		return
	}
	short.is = false
	if c.haste.sessions--; c.haste.sessions == 0 {
		c.haste = haste{}
	}
}

func (h haste) hurries() bool { return h.sessions > 0 && !h.moved }

// patience returns how much longer than in a calm service the client waits for its door, and its turn in a crowd.
func (c *Core) patience() (slack, turn time.Duration) {
	slack, turn = 3*c.delay.is, c.watch.turn
	if most := c.haste.lease / hastySilenceShare; c.haste.hurries() {
		return min(slack, max(most-silentAfter, 0)), min(turn, most)
	}
	return slack, turn
}
