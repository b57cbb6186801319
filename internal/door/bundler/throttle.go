package bundler

import (
	"math"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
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

// Merging is slower to show, and comes in steps of a whole group of runs. So its rate has a gentler slope. It counts windows,
// since each becomes a run.
const (
	// One door may fill so many windows a second at first, which is throttleTop.
	mergeTop = 4
	// The rate halves with each so many runs of backlog.
	runsPerHalving = 32
	// A bundle fills a window by this much more than its size.
	bundleOverhead = 2 << 10
)

// No rate halves more often than this.
const maxHalvings = 16

// throttle limits one queue to what its set can seal and merge.
type throttle struct {
	sealing     bucket // of bytes
	merging     bucket // of windows
	windowBytes float64
}

func (t *throttle) setBacklog(backlog float64, now clock.Instant) {
	halvings := gentleHalvings*(backlog-throttleFrom) + (steepHalvings-gentleHalvings)*max(backlog-steepFrom, 0)
	t.sealing.setRate(throttleTop, halvings, now)
}

func (t *throttle) setMergeBacklog(runs uint32, windowBytes uint64, now clock.Instant) {
	t.windowBytes = float64(windowBytes)
	t.merging.setRate(mergeTop, float64(runs)/runsPerHalving, now)
}

// wait returns how long to wait before asking again, or zero if a bundle may go.
func (t *throttle) wait(now clock.Instant) time.Duration {
	return max(t.sealing.wait(now), t.merging.wait(now))
}

func (t *throttle) send(bytes int) {
	t.sealing.add(float64(bytes))
	t.merging.add(min(float64(bytes+bundleOverhead)/t.windowBytes, 1))
}

// bucket is a leaky bucket.
type bucket struct {
	rate float64 // a second, or zero for no limit
	// ahead is how much had been added beyond the rate, at some time.
	ahead float64
	at    clock.Instant
}

// setRate takes the limit away if there are no halvings.
func (b *bucket) setRate(top, halvings float64, now clock.Instant) {
	if b.wait(now); halvings <= 0 {
		*b = bucket{}
		return
	}
	b.rate, b.at = top*math.Exp2(-min(halvings, maxHalvings)), now
}

func (b *bucket) wait(now clock.Instant) time.Duration {
	if b.rate == 0 {
		return 0
	}
	b.ahead, b.at = max(b.ahead-b.rate*max(now.Sub(b.at), 0).Seconds(), -b.rate*throttleSlack.Seconds()), now
	return time.Duration(min(max(b.ahead/b.rate, 0), throttleRecheck.Seconds()) * float64(time.Second))
}

func (b *bucket) add(amount float64) {
	if b.rate > 0 {
		b.ahead += amount
	}
}

// setBacklogs takes the leader's word on how far the queue's set is behind with sealing and with merging.
func (q *queue) setBacklogs(t *pb.Topology, set int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := q.clock.Now()
	q.throttle.setBacklog(float64(t.GetLayout().GetSets()[set].GetBacklog()), now)
	if all := t.GetMergeBacklogs(); set < len(all) { // or else a new leader has yet to ask
		q.throttle.setMergeBacklog(all[set], t.GetLayout().GetWindowBytes(), now)
	}
}
