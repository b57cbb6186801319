package consensus

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Service time ends leases and deletes old events, so one fast clock must not drive it. Each answer to a heartbeat says how far the
// follower's clock has moved, and the leader counts only time that a majority's clocks have shown to have passed.
// See journal/bugs/age-rules-delete-early-within-the-drift-bound.md.
const (
	// Time that has passed, and that the leader has not counted, carries it from one answer to the next. It can save this much.
	longestCredit = time.Second
	// A follower owes what the others have backed meanwhile, or their times would add up. Once it has answered, it owes no more than this.
	longestDebt = time.Second
	// The leader's clock may be faster by a follower's rate divided by this, so that ordinary clocks never hold it back.
	rateSlack = 1024
)

// MostCounted returns the most by which service time can move in some real time, while a majority's clocks keep within a drift bound.
func MostCounted(d time.Duration, driftPPM uint64) time.Duration {
	d += time.Duration(float64(d) * float64(driftPPM) / 1e6)
	return d + d/rateSlack + longestCredit + wire.TickCap // the first tick may count time from before
}

// backing is how far a follower's clock lets the leader's run. Credit is only earned, so an election or a restart gives none.
type backing struct{ read, credit time.Duration }

// take follows an answer to a heartbeat.
func (b *backing) take(m *Message) {
	read := time.Duration(m.Echo)
	if moved := read - b.read; b.read == 0 || moved < -longestDebt { // the last is a new process
		b.read, b.credit = read, 0
	} else if moved > 0 {
		b.read, b.credit = read, min(max(b.credit+moved+moved/rateSlack, -longestDebt), longestCredit)
	}
}

// spend reads the clock. Of a leader's move since the last reading, one tick's worth counts if a majority backs it, and all the
// rest is outrun. The Proposer is told of no reading that has not been here, so it can count nothing else.
func (c *Core) spend(now clock.Instant) {
	moved := now.Sub(c.time.spentAt)
	if c.time.spentAt = now; moved <= 0 || !c.leading() {
		return
	}
	counts := min(moved, wire.TickCap)
	if !majority(c.members.GetMembers(), func(id uint64) bool { return id == c.id || c.peer(id).backing.credit >= counts }) {
		counts = 0
	}
	c.time.outran += moved - counts
	for _, p := range c.peers {
		p.backing.credit -= counts
	}
}
