package holder

import (
	"slices"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A release waits for its lease's appends, and under load that can take longer than a recall allows. The worker has done
// its part by then, so its renewals say that it is flushing, and the service waits.

// A release may take this share of the lease before renewals mention it.
const promptReleaseShare = 4

// They mention it for at most so many lease times. The worker's door may be stuck, and the shard must move in the end.
const longestFlush = 5

// recall is one that the service has offered to extend.
type recall struct {
	lease *Lease
	at    clock.Instant
}

// isFlushing reports whether a recalled lease is waiting for the service. The extension is for all of the session's recalls,
// so none is asked for while one of them has gone unheeded for a lease time. Nor is one for a set that refuses appends.
func (s *Session) isFlushing() (flushing bool) {
	c := s.core
	s.recalls = slices.DeleteFunc(s.recalls, func(r recall) bool { return r.lease.phase >= PhaseReleased })
	for _, r := range s.recalls {
		switch l, waited := r.lease, c.now.Sub(r.at); {
		case l.phase == PhaseLive && waited >= s.duration, waited >= longestFlush*s.duration:
			return false
		case l.phase == PhaseReleasing && waited >= s.duration/promptReleaseShare:
			flushing = flushing || !l.Pending() || !c.flowTo(c.setOf(l)).turnedBack
		}
	}
	return flushing && c.connected
}
