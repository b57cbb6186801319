package bundler

import (
	"math"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A set that seals more slowly than it is filled would at last have its bundles refused, and then spend itself on storing
// their repeats. So doors send it less as its backlog grows, until they send just what it seals. Answers then come at
// that pace, and credit passes it on to the clients. See journal/braking-for-a-set.md.
//
// The rate falls exponentially with the backlog, so it settles with any number of doors and any speed of sealing.
// It falls gently where it usually settles, and then steeply, for a set that hardly seals at all.
const (
	// A set that keeps up has less than this backlog, and its doors are not throttled.
	throttleFrom = 8.0 / 24
	// One door's rate, in bytes a second, is throttleTop at first. It halves so many times over a whole backlog, and faster from steepFrom on.
	throttleTop                   = 1 << 30
	gentleHalvings, steepHalvings = 12, 36
	steepFrom                     = 18.0 / 24

	// A queue may make up for this much time, since its timer comes late. It looks at least this often whether the throttle has eased.
	throttleSlack, throttleRecheck = 5 * time.Millisecond, 20 * time.Millisecond
)

// throttle is a leaky bucket for one queue.
type throttle struct {
	rate float64 // or zero for no limit
	// ahead is how many bytes the queue had sent beyond its rate, at some time.
	ahead float64
	at    clock.Instant
}

func (b *throttle) setBacklog(backlog float64, now clock.Instant) {
	if b.wait(now); backlog <= throttleFrom {
		*b = throttle{}
		return
	}
	halvings := gentleHalvings*(backlog-throttleFrom) + (steepHalvings-gentleHalvings)*max(backlog-steepFrom, 0)
	b.rate, b.at = throttleTop*math.Exp2(-min(halvings, 16)), now
}

// wait returns how long to wait before asking again, or zero if a bundle may go.
func (b *throttle) wait(now clock.Instant) time.Duration {
	if b.rate == 0 {
		return 0
	}
	b.ahead, b.at = max(b.ahead-b.rate*now.Sub(b.at).Seconds(), -b.rate*throttleSlack.Seconds()), now
	return time.Duration(min(max(b.ahead/b.rate, 0), throttleRecheck.Seconds()) * float64(time.Second))
}

func (b *throttle) send(bytes int) {
	if b.rate > 0 {
		b.ahead += float64(bytes)
	}
}

// setBacklog takes the leader's word on how far the queue's set is behind with sealing.
func (q *queue) setBacklog(backlog float32) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.throttle.setBacklog(float64(backlog), q.clock.Now())
}
