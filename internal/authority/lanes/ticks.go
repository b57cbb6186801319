package lanes

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// TickEvery is the least time between ticks.
	TickEvery = 50 * time.Millisecond
	// Ticks are rare with no session to run out, and while an earlier one is unapplied. One that comes 70 ms late
	// still counts in full.
	rareTickEvery = wire.TickCap - 70*time.Millisecond
	// Ticks overlap, or service time would move by only one cap in each commit. But no renewal is confirmed while commits
	// stall, and doors hold the next ones back. So the unapplied ticks count for no more than this share of the
	// shortest lease, and never for more than longestLead.
	leadShare, longestLead = 8, 2 * time.Second
)

// tickLane times the ticks.
type tickLane struct {
	// last is when the last tick entered the log, or else when next was first called in this term.
	last    clock.Instant
	started bool
	// outran is Lanes.Outran as of the last call. What is added to it moves last on.
	outran time.Duration
	// proposed are the ticks that have not been measured, oldest first. So many of them have been applied.
	proposed []tick
	applied  int
	// logged is the sum of all ticks of this term.
	logged time.Duration
}

type tick struct {
	at     clock.Instant
	counts time.Duration
	ahead  int // bytes of unapplied appends before it
}

// measure tells d of the ticks that were applied since the last call, and forgets them.
func (l *tickLane) measure(now clock.Instant, outran time.Duration, d *depth) {
	for _, t := range l.proposed[:l.applied] {
		d.measure(max(now.Sub(t.at), 0), t.ahead)
	}
	l.proposed, l.applied = slices.Delete(l.proposed, 0, l.applied), 0
	l.last, l.outran = l.last.Add(outran-l.outran), outran
	if !l.started || now < l.last {
		l.started, l.last = true, now
	}
}

// take follows measure, and adds a tick to out if one is due.
func (l *tickLane) take(out [][]byte, now clock.Instant, shortestLease time.Duration, ahead int, o wire.Obstacles) [][]byte {
	every := TickEvery
	if shortestLease == 0 || len(l.proposed) > 0 {
		every = rareTickEvery
	}
	moved := min(now.Sub(l.last), wire.TickCap)
	lead := moved + l.unappliedTime()
	if moved < every || len(l.proposed) > 0 && lead > min(shortestLease/leadShare, longestLead) {
		return out
	}
	l.last, l.logged, l.proposed = now, l.logged+moved, append(l.proposed, tick{now, moved, ahead})
	return append(out, o.AppendTo(wire.TickEntry(moved)))
}

func (l *tickLane) unapplied() []tick { return l.proposed[l.applied:] }

func (l *tickLane) unappliedTime() (sum time.Duration) {
	for _, t := range l.unapplied() {
		sum += t.counts
	}
	return sum
}
