package driftproof

import (
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Wait is how long some events took to be stored. See Config.OnWait.
type Wait struct {
	// Name is that of their shard, block, share or inbox.
	Name string
	// Events counts them. It is 0 for an append that only saves a cursor.
	Events int
	// Took is the time from when the client took the first of them until it knew that they were stored. A wait for room comes before that.
	Took time.Duration
}

// noteWait needs the lock, and a Config.OnWait.
func (c *Client) noteWait(name string, events int, since clock.Instant) {
	wait := Wait{name, events, max(c.core.Now().Sub(since), 0)}
	c.hooks.add(func() { c.config.OnWait(wait) })
}

// publishTimes says when a producer took the events that are not confirmed.
type publishTimes struct {
	// taken has, oldest first, the events that came at each time, as the number after their last.
	taken     []publishTime
	confirmed uint64
}

type publishTime struct {
	end uint64
	at  clock.Instant
}

func (t *publishTimes) add(first, end uint64, now clock.Instant) {
	if n := len(t.taken); n == 0 {
		t.confirmed = first
	} else if t.taken[n-1].at == now {
		t.taken = t.taken[:n-1]
	}
	t.taken = append(t.taken, publishTime{end, now})
}

// confirm returns how many events below a number are newly confirmed, and when the first of them came.
func (t *publishTimes) confirm(end uint64) (events int, since clock.Instant) {
	if len(t.taken) == 0 || end <= t.confirmed {
		return 0, 0
	}
	events, since, t.confirmed = int(end-t.confirmed), t.taken[0].at, end
	for len(t.taken) > 0 && t.taken[0].end <= end {
		t.taken = t.taken[1:]
	}
	return events, since
}
