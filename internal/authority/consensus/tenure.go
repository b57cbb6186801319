package consensus

import "time"

const (
	// A leader hands over for slowness only after a rest, which doubles while such handovers follow each other.
	// One that was elected for another reason only waits for a rating on itself as the leader.
	electedRest  = ratingPeriods * speedPeriod
	shortestRest = 8 * time.Second
	longestRest  = 10 * time.Minute
	// A leader that its peers have not found late for this long has shown that a leader can be quick.
	provenAfter = 3 * time.Second
)

// tenure keeps one handover for slowness from causing the next.
//
// A leader has more work than a follower, so in an overloaded cluster each leader in turn may be the slowest server.
// One that took over from a slow leader, and has never been quick itself, takes that to be the case, and keeps leading.
type tenure struct {
	began, lateAt time.Duration
	rest          time.Duration
	proven        bool
	// The leader of offeredIn asked this server to take over for its slowness, and to rest this long.
	offered   time.Duration
	offeredIn uint64
}

func (t *tenure) begin(c *Core) {
	next := tenure{began: c.time.age, lateAt: c.time.age, rest: electedRest, proven: true}
	if t.offered != 0 && t.offeredIn+1 == c.state.Term {
		next.rest, next.proven = min(t.offered, longestRest), false
	}
	*t = next
}

func (t *tenure) tick(c *Core) {
	if c.speed.rating.Late {
		t.lateAt = c.time.age
	}
	t.proven = t.proven || c.time.since(t.lateAt) >= provenAfter
}

// over reports whether the leader should hand over for slowness.
func (t *tenure) over(c *Core) bool {
	led := c.time.since(t.began)
	return c.speed.rating.Slow && c.speed.rating.Late && (t.proven && led >= t.rest || led >= longestRest)
}

// nextRest returns the rest of a successor that takes over for this leader's slowness.
func (t *tenure) nextRest(c *Core) time.Duration {
	if c.time.since(t.began) >= longestRest && t.proven {
		return shortestRest
	}
	return max(2*t.rest, shortestRest)
}

// quickerSuccessor returns the voter that answers soonest, of those that find this server slow and have room to lead. It may be zero.
func (c *Core) quickerSuccessor() (best uint64) {
	for _, id := range c.otherVoters() {
		p := &c.peer(id).speed
		if c.eligible(id) && p.theirs.Slow && !p.busy && p.ours == (Rating{}) && (best == 0 || p.mean < c.peer(best).speed.mean) {
			best = id
		}
	}
	return best
}
