package holder

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// The holder expires early. The service keeps a session for more than T·(1+ρ) of its own time
// after it applies a renewal, and answers with hold, at most T·(1−ρ). The holder counts hold from
// when it sent that renewal, which was before the service applied it. With both clocks within ρ,
// the holder's count thus ends first. Counting from the reply instead would fail: a reply can be
// delayed for any time.
//
// A confirmation says "as of version V, you have hold more". It extends nothing until V is
// applied, since one of the changes up to V may revoke a lease.

// Renewals that await a reply, and confirmations that await changes, are each kept up to this many.
const keptRenewals = 8

// validity says until when a session holds its leases, and has the renewals that may extend that.
type validity struct {
	// deadline only rises, except that a backward step of the clock cuts it to now.
	deadline  clock.Instant
	suspended bool // the host was told that the deadline has passed
	// steps counts backward steps. What was sent before one was sent at a time that is now unknown.
	steps uint64

	hold          time.Duration // of the latest confirmation that gave any
	number, heard uint64
	unanswered    []renewal
	waiting       []confirmation

	renewal, expiry timer
}

type renewal struct {
	number uint64
	steps  uint64
	sentAt clock.Instant
	call   *Call
}

type confirmation struct {
	version uint64
	until   clock.Instant
}

// Remaining returns how much longer the session's leases are held without a renewal.
func (s *Session) Remaining() time.Duration {
	if s.phase == opening || s.phase == ended {
		return 0
	}
	return max(s.validity.deadline.Sub(s.core.now), 0)
}

func (s *Session) stamp(number uint64) renewal {
	if number == 0 {
		s.validity.deadline = s.core.now
	}
	return renewal{number: number, steps: s.validity.steps, sentAt: s.core.now}
}

// keepRenewal adds to a list that awaits replies. A full one keeps the oldest, which a slow service
// answers first, and the newest, which are worth most.
func (c *Core) keepRenewal(list []renewal, r renewal) []renewal {
	if len(list) == keptRenewals {
		c.Cancel(list[keptRenewals/2].call)
		list = slices.Delete(list, keptRenewals/2, keptRenewals/2+1)
	}
	return append(list, r)
}

// confirm takes a confirmation, whichever way it came.
func (s *Session) confirm(r renewal, u *pb.SessionUpdate) {
	c, v := s.core, &s.validity
	v.heard = max(v.heard, r.number)
	s.noteConfirmed(r.number)
	hold := min(time.Duration(u.GetHoldMs())*time.Millisecond, s.duration)
	next := c.now.Add(firstRetry)
	if hold > 0 && r.steps == v.steps {
		if len(v.waiting) == keptRenewals {
			v.waiting = v.waiting[:keptRenewals-1]
		}
		v.hold = hold
		v.waiting = append(v.waiting, confirmation{version: u.GetVersion(), until: r.sentAt.Add(hold)})
		next = s.nextRenewal(r, hold, u)
	}
	// A later try may still be on its way, and then its timer stands. But after an outage that try
	// is old too, so its reply brings the next one at once.
	if r.number == v.number {
		c.set(&v.renewal, next)
	}
	s.update(u)
}

// extend uses the confirmations whose versions are applied.
func (s *Session) extend() {
	c, v := s.core, &s.validity
	before := v.deadline
	v.waiting = slices.DeleteFunc(v.waiting, func(conf confirmation) bool {
		if conf.version <= s.have {
			v.deadline = max(v.deadline, conf.until)
		}
		return conf.version <= s.have
	})
	if v.deadline <= c.now {
		s.suspend()
		return
	}
	if v.deadline > before {
		s.extensions++
	}
	c.set(&v.expiry, v.deadline)
	if v.suspended {
		v.suspended = false
		s.tell(Event{Kind: Resumed})
		s.tell(Event{Kind: Writable})
		c.sendWaiting()
	}
}

// Extensions counts the confirmations that came in time to be of use.
func (s *Session) Extensions() uint64 { return s.extensions }

func (s *Session) suspend() {
	if !s.validity.suspended {
		s.validity.suspended = true
		s.tell(Event{Kind: Suspended})
	}
}

// distrustClock follows a backward step, after which nothing says how much time has really passed.
func (s *Session) distrustClock() {
	v := &s.validity
	v.steps++
	v.deadline, v.waiting = s.core.now, nil
	if s.phase == open || s.phase == flushing {
		s.suspend()
		s.renew()
	}
}
