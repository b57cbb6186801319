package holder

import (
	"slices"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A release waits for its lease's appends, and under load that can take longer than a recall allows. The worker has done
// its part by then, so its renewals say that it is flushing, and the service waits. The same goes for a handler that
// cannot heed the recall, because one of its calls has waited since the last renewal.

// Renewals say so for at most so many lease times. The worker's door may be stuck, and the shard must move in the end.
const longestFlush = 5

// recall is one that the service has offered to extend.
type recall struct {
	lease *Lease
	at    clock.Instant
	// free is the last time that the handler was held up, or else at. waiter is its call as of the last renewal.
	free   clock.Instant
	waiter any
}

// isFlushing reports whether a recalled lease is waiting for the service. The extension is for all of the session's recalls,
// so none is asked for while one of them has gone unheeded for a lease time. Nor is one for a set that refuses all appends.
// A key's limit refuses most.
func (s *Session) isFlushing() (flushing bool) {
	c := s.core
	s.recalls = slices.DeleteFunc(s.recalls, func(r recall) bool { return r.lease.phase >= PhaseReleased })
	unheeded := false
	for i := range s.recalls {
		r := &s.recalls[i]
		l, waited, waiter := r.lease, c.now.Sub(r.at), c.host.Waiter(r.lease)
		if l.phase == PhaseReleasing || waiter != nil && waiter == r.waiter {
			r.free = c.now
			releaseIsDue := l.phase == PhaseReleasing && !l.Pending()
			f := c.flowTo(c.setOf(l))
			flushing = flushing || releaseIsDue || !f.turnedBack || c.now.Sub(f.storedAt) < s.duration
		}
		r.waiter = waiter
		unheeded = unheeded || c.now.Sub(r.free) >= s.duration || waited >= longestFlush*s.duration
	}
	return flushing && !unheeded && (c.connected || c.doors.PathWorks())
}
