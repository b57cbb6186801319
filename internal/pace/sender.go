package pace

import (
	"cmp"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// leastPause follows a refusal, whatever the door says.
	leastPause = 8 * time.Millisecond

	// Buffer is how much may be pending beyond what bufferRate fills in a round trip. It is thus all that a flood adds to others' queue.
	// A crowd's queue would then cap a hot shard's rate, so a quarter of that counts too. A flood is far quicker, so its own queue adds little room.
	Buffer, bufferRate = 3584 << 10, 128 << 20
)

// Sender is the state of one client's appends to one set. The zero value is ready.
type Sender struct {
	inFlight, credit int
	first            int // or 0
	// granted says that there has been a Credit frame, and paused that the latest had a pause, which ends at resumeAt.
	granted, paused bool
	resumeAt        clock.Instant
	// sentAt is when the latest batch was sent. movedAt is when one last landed, or was sent while none was in flight.
	sentAt, movedAt clock.Instant
	// These are about the latest answer.
	held time.Duration
	trip wire.Trip
	slow bool
	// These are the quickest answer to an append at this door, or 0, and that to a renewal.
	quickest, distance time.Duration
	link               link
}

// Welcomed takes the first credit that a door's Welcome names.
func (s *Sender) Welcomed(first int) { s.first = first }

// Measured takes the time of the quickest renewal lately.
func (s *Sender) Measured(distance time.Duration) { s.distance = distance }

// Moved follows a change of door. The credit stays until the new one answers, so that a fleet's backlog does not arrive there at once.
func (s *Sender) Moved() {
	s.resumeAt, s.trip, s.quickest = 0, 0, 0
	s.Rerouted()
}

// Rerouted says that the appends may take another way from now on. The client's own pause stays, since its link does.
func (s *Sender) Rerouted() { s.link.distance, s.link.queued = 0, 0 }

// Granted takes a Credit frame.
func (s *Sender) Granted(c wire.Credit, now clock.Instant) {
	s.credit, s.granted, s.paused, s.resumeAt, s.held = c.Bytes, true, c.Pause > 0, now.Add(c.Pause), 0
}

// Held takes the Held frame that follows a Credit frame.
func (s *Sender) Held(held time.Duration) { s.held = held }

// Answered takes the time from sending a batch until its answer, unless that was a refusal.
func (s *Sender) Answered(took time.Duration, now clock.Instant) {
	if s.quickest == 0 || took < s.quickest {
		s.quickest = max(took, 1)
	}
	s.trip, s.slow = wire.TripFor(took-s.held), took >= slowAnswer
	if s.held > 0 {
		s.link.answered(max(took-s.held, 1), now.Add(-took), now)
	}
	s.keepOwnPause(now)
}

// Lost takes a datagram that was sent at that time, and has not reached the door or has lost its answer.
func (s *Sender) Lost(sentAt, now clock.Instant) {
	s.link.lost(sentAt, now)
	s.keepOwnPause(now)
}

// keepOwnPause is only for the small packets of a crowd, whose door says how long it held them. TCP can slow fewer or larger senders.
func (s *Sender) keepOwnPause(now clock.Instant) {
	if s.held == 0 || s.credit >= hot {
		s.link.pause = 0
	} else if s.link.pause > 0 {
		s.resumeAt = max(s.resumeAt, now.Add(s.link.pause))
	}
}

// FillsItsLink reports whether the client pauses long for a queue or for losses that its door does not see. A short pause
// may come from a full door whose own word is late.
func (s *Sender) FillsItsLink(now clock.Instant) bool {
	s.expire(now)
	return s.link.pause >= longQueue && !s.paused
}

// QueuePause returns the client's own pause if it fills its link and its latest trip met a queue, and otherwise 0.
func (s *Sender) QueuePause(now clock.Instant) time.Duration {
	if !s.FillsItsLink(now) || s.link.queued <= shortQueue/2 {
		return 0
	}
	return s.link.pause
}

// Refused follows an answer that turns a batch back.
func (s *Sender) Refused(now clock.Instant) { s.resumeAt = max(s.resumeAt, now.Add(leastPause)) }

// Sent notes that a batch is in flight, and returns the trip for its tag.
func (s *Sender) Sent(cost int, now clock.Instant) wire.Trip {
	if s.inFlight == 0 {
		s.movedAt = now
	}
	s.inFlight, s.sentAt = s.inFlight+cost, now
	return cmp.Or(s.trip, wire.UnknownTrip)
}

// Landed notes that a batch is no longer in flight, whether it was answered or given up.
func (s *Sender) Landed(cost int, now clock.Instant) { s.inFlight, s.movedAt = s.inFlight-cost, now }

// MaySend reports whether one more batch may go now, of any size. If only time holds it back, it also returns when to ask again.
func (s *Sender) MaySend(now clock.Instant) (may bool, at clock.Instant) {
	switch s.expire(now); {
	case now < s.resumeAt:
		return false, s.resumeAt
	case s.inFlight == 0:
		return true, 0
	}
	return s.inFlight < s.credit && (now == s.sentAt || !s.isPaused() && !s.isOverdue(now)), 0
}

// isOverdue makes appends gather until the next answer. A door's word comes too late for a sudden overload, and a failed door has none.
// Behind a large flight the packets are large already, and waiting would only empty the pipeline.
func (s *Sender) isOverdue(now clock.Instant) bool {
	return s.inFlight > 0 && s.inFlight < mostFirst && now.Sub(s.movedAt) >= 2*s.distance+shortQueue
}

// expire forgets what the door said before the client fell idle.
func (s *Sender) expire(now clock.Instant) {
	if first := cmp.Or(s.first, mostFirst); !s.granted {
		s.credit = first
	} else if s.inFlight == 0 && now.Sub(max(s.movedAt, s.resumeAt)) >= horizon {
		s.credit, s.granted, s.paused, s.slow, s.trip, s.link.pause = first, false, false, false, 0, 0
	}
}

// Room returns how much may be pending: at most, and for a lease that has a batch pending already. While the service holds the client
// back, the latter is only the next flight. Any further backlog stays with the caller, who can make larger batches of it.
func (s *Sender) Room(now clock.Instant) (most, backlog int) {
	s.expire(now)
	// Even the quickest answer may have met a queue, so only the credit, which follows what was stored, can make the buffer grow.
	most = min(Buffer+int(bufferRate*(s.quickest+s.held/4).Seconds()), max(Buffer, 2*s.credit), wire.MaxCredit)
	switch {
	case s.isPaused(), s.isOverdue(now) && s.first != 0 && s.first < mostFirst:
		return most, min(s.credit, most)
	case s.slow: // one flight is on its way meanwhile
		return most, min(2*s.credit, most)
	}
	return most, most
}

// InFlight returns the cost of the batches that await an answer.
func (s *Sender) InFlight() int { return s.inFlight }

// isPaused reports whether a pause has followed the latest answer, be it the door's or the client's own.
func (s *Sender) isPaused() bool { return s.paused || s.link.pause > 0 }
