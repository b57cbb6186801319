package consensus

import (
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Waking for every tick is most of what an idle server does. So it sleeps through those at which nothing
// can be due, and gives them to the Core before its next input. The Core thus sees the same time as without the sleep.

// maxSkipped keeps a pause that falls in such a sleep from counting for half of doubtAfter.
const maxSkipped = 5

// Skippable returns how many of the next ticks may come late, if no other input comes first.
func (c *Core) Skippable() int {
	var until time.Duration
	switch {
	case c.leader == 0 || !c.sure() || c.handover.to != 0 || c.speed.doubts || len(c.repair.damage) > 0:
	case c.leading():
		until = beatEvery - c.time.since(c.election.beatAt)
	default:
		until = doubtAfter - c.time.since(c.election.beatAt)
	}
	return min(max(int(until/TickEvery)-1, 0), maxSkipped)
}

// tickLate is Tick for one that was skipped.
func (c *Core) tickLate(at clock.Instant) {
	c.speed.replaying = true
	c.Tick(at)
	c.speed.replaying = false
}

// sleep is a Node's stretch from one real tick to the next.
type sleep struct {
	skipped int    // ticks that the timer leaves out, and the Core has not been given
	logEnd  uint64 // at the last real tick
}

// idleEntries in one sleep are only the log's own ticks.
const idleEntries = 2

// arm sets the timer after a real tick. A busy server skips none.
func (n *Node) arm(now clock.Instant) {
	end := n.core.log.last().index
	if n.armedAt, n.sleep.skipped = now, 0; end-n.sleep.logEnd <= idleEntries {
		n.sleep.skipped = n.core.Skippable()
	}
	n.sleep.logEnd = end
	n.ticker.Reset(time.Duration(1+n.sleep.skipped) * TickEvery)
}

// catchUp gives the Core the skipped ticks whose time has come.
func (n *Node) catchUp(now clock.Instant) {
	for ; n.sleep.skipped > 0 && now.Sub(n.armedAt) >= TickEvery; n.sleep.skipped-- {
		n.armedAt = n.armedAt.Add(TickEvery)
		n.core.tickLate(n.armedAt)
		n.updateRemotes()
	}
}

// shortenSleep follows an input, which may have made something due sooner.
func (n *Node) shortenSleep(now clock.Instant) {
	if n.sleep.skipped > 0 && n.sleep.skipped > n.core.Skippable() {
		n.sleep.skipped = 0
		n.ticker.Reset(max(TickEvery-now.Sub(n.armedAt), 0))
	}
}
