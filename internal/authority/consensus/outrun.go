package consensus

import "time"

// Service time ends leases and deletes old events, so one fast clock must not drive it. Each answer to a heartbeat says how far the
// follower's clock has moved, and the leader's time counts only as far as a majority's clocks back it.
// See journal/bugs/fast-clock-of-the-leader-deletes-young-events.md.
const (
	// A leader's clock may be this far ahead of a follower's last answer. It steps down sooner if it hears no majority.
	longestLead = 3 * time.Second
	// It may also be faster by a follower's rate divided by this, so that sound clocks never hold it back.
	rateSlack = 4
	// A follower owes what the others have backed meanwhile, or their times would add up. One that was away owes no more than this.
	longestDebt = time.Second
)

// backing is how far a follower's clock lets the leader's run. At its zero value none of that is used.
type backing struct{ read, used time.Duration }

// take follows an answer to a heartbeat. A clock that stands still says nothing of the leader's, and release 0.5.0 sends no reading.
func (b *backing) take(m *Message) {
	read := time.Duration(m.Echo)
	if moved := max(read-b.read, 0); m.Frozen || read == 0 {
		b.used = 0
	} else {
		b.used = max(b.used-moved-moved/rateSlack, 0)
	}
	b.read = read
}

// spend follows a move of the leader's clock, and counts it as outrun unless a majority backs it.
func (c *Core) spend(moved time.Duration) {
	if !majority(c.members.GetMembers(), func(id uint64) bool { return id == c.id || c.peer(id).backing.used < longestLead }) {
		c.time.outran += moved
		return
	}
	for _, p := range c.peers {
		p.backing.used = min(p.backing.used+moved, longestLead+longestDebt)
	}
}
