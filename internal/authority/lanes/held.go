package lanes

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// Renewals wait for the appends ahead of them for this share of the shortest lease, beyond the time of any commit.
	patienceShare = 8
	// A leader asks for entries many times in this share of the shortest lease, unless it takes none, as in a handover.
	closedShare = 32
)

// Held describes an entry of renewals that will not commit soon.
type Held struct {
	// Patience is how long it should wait for its commit, before it is answered without one.
	Patience time.Duration

	term, number uint64
	// cameAt is the most that the ticks of the term can count for the time before it came.
	cameAt time.Duration
}

// Held describes the entry of renewals that has just been added. It is false unless large appends are ahead of it, or
// the leader takes no entry into its log.
func (l *Lanes) Held(now clock.Instant) (Held, bool) {
	closed := now.Sub(l.asked) > l.ShortestLease/closedShare
	if l.appendBytes < leastDepth && !closed || l.ShortestLease == 0 {
		return Held{}, false
	}
	h := Held{Patience: l.depth.quickest + l.ShortestLease/patienceShare, term: l.term, number: l.renewals.added,
		cameAt: l.ticks.logged + min(max(now.Sub(l.ticks.last), 0), wire.TickCap)}
	if closed {
		h.Patience = 0
	} else if unapplied := l.ticks.unapplied(); len(unapplied) > 0 {
		h.Patience = max(h.Patience-max(now.Sub(unapplied[0].at), 0), 0)
	}
	return h, true
}

// Uncounted returns the most service time that is still to be applied for the time before the entry came. It is false if
// the entry has been applied or dropped.
func (l *Lanes) Uncounted(h Held) (time.Duration, bool) {
	applied := l.renewals.added - uint64(len(l.renewals.waiting)+len(l.renewals.proposed))
	return max(h.cameAt-l.ticks.logged+l.ticks.unappliedTime(), 0), h.term == l.term && h.number > applied
}
