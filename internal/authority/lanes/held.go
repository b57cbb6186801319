package lanes

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// Renewals wait for the appends ahead of them for this share of their lease, beyond the time of any commit.
	patienceShare = 8
	// A leader asks for entries many times in this share of the shortest lease, unless it takes none, as in a handover.
	closedShare = 32
)

// Held describes an entry of renewals that will not commit soon.
type Held struct {
	// ShortestLease is that of the Lanes.
	ShortestLease time.Duration

	term, number uint64
	// cameAt is the most that the ticks of the term can count for the time before it came.
	cameAt time.Duration
	// overdue is how much of any renewal's patience the log had used up by then.
	overdue time.Duration
}

// Patience returns how long after it came a renewal of such a lease should be answered without its commit.
func (h Held) Patience(lease time.Duration) time.Duration {
	return max(lease/patienceShare-h.overdue, 0)
}

// Held describes the entry of renewals that has just been added. It is false unless large appends are ahead of it, or
// the leader takes no entry into its log.
func (l *Lanes) Held(now clock.Instant) (Held, bool) {
	closed := now.Sub(l.asked) > l.ShortestLease/closedShare
	if l.appendBytes < leastDepth && !closed || l.ShortestLease == 0 {
		return Held{}, false
	}
	h := Held{ShortestLease: l.ShortestLease, term: l.term, number: l.renewals.added, overdue: -l.depth.quickest,
		cameAt: l.ticks.logged + min(max(now.Sub(l.ticks.last), 0), wire.TickCap)}
	if closed {
		h.overdue = now.Sub(l.asked) + wire.MinLease/patienceShare // an election is still to come
	} else if unapplied := l.ticks.unapplied(); len(unapplied) > 0 {
		h.overdue += max(now.Sub(unapplied[0].at), 0)
	}
	return h, true
}

// Uncounted returns the most service time that is still to be applied for the time before the entry came. It is false if
// the entry has been applied or dropped.
func (l *Lanes) Uncounted(h Held) (time.Duration, bool) {
	applied := l.renewals.added - uint64(len(l.renewals.waiting)+len(l.renewals.proposed))
	return max(h.cameAt-l.ticks.logged+l.ticks.unappliedTime(), 0), h.term == l.term && h.number > applied
}
