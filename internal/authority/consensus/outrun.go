package consensus

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

// Service time ends leases and deletes old events, so one fast clock must not drive it. Each answer to a heartbeat says how far the
// follower's clock has moved, and the leader's time counts only as far as a majority's clocks back it.
// See journal/bugs/fast-clock-of-the-leader-deletes-young-events.md.
const (
	// A leader's clock may be this far ahead of a follower's last answer. It steps down sooner if it hears no majority.
	longestLead = 3 * time.Second
	// It may also be faster by a follower's rate divided by this, so that ordinary clocks never hold it back. An age limit allows for both.
	rateSlack = 1024
	// A follower owes what the others have backed meanwhile, or their times would add up. Once it has answered, it owes no more than this.
	longestDebt = time.Second
)

// backing is how far a follower's clock lets the leader's run. At its zero value none of that is used.
type backing struct {
	read, used time.Duration
	// unheard is the leader's time since the last answer.
	unheard time.Duration
	// abstains is set if the clock stands still, or if the follower runs release 0.5.0, which sends no reading.
	abstains bool
}

// take follows an answer to a heartbeat.
func (b *backing) take(m *Message) {
	read := time.Duration(m.Echo)
	b.abstains, b.unheard = m.Frozen || read == 0, 0
	if moved := read - b.read; b.abstains || b.read == 0 || moved < -longestDebt { // the last is a new process
		b.read, b.used = read, 0
	} else if moved > 0 {
		b.read, b.used = read, min(max(b.used-moved-moved/rateSlack, 0), longestLead+longestDebt)
	}
}

func (b *backing) allows() bool { return b.used < longestLead }

func (b *backing) objects() bool { return !b.allows() && b.unheard < longestLead }

// isBacked reports whether a majority lets the leader's time count. Those that abstain make one up only if no other objects.
func (c *Core) isBacked() bool {
	members := c.members.GetMembers()
	objection := slices.ContainsFunc(members, func(m *pb.Member) bool { return m.GetId() != c.id && c.peer(m.GetId()).backing.objects() })
	return majority(members, func(id uint64) bool {
		return id == c.id || c.peer(id).backing.allows() && (!c.peer(id).backing.abstains || !objection)
	})
}

// spend follows a move of the leader's clock, and counts it as outrun unless a majority backs it.
func (c *Core) spend(moved time.Duration) {
	backed := c.isBacked()
	if !backed {
		c.time.outran += moved
	}
	for _, p := range c.peers {
		if p.backing.unheard += moved; backed {
			p.backing.used += moved
		}
	}
}
