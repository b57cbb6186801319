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
	// A set that keeps up has less than this backlog, and its doors do not brake.
	brakeFrom = 8.0 / 24
	// One door's rate, in bytes a second, is sealTop at first. It halves so many times over a whole backlog, and faster from steepFrom on.
	sealTop                       = 1 << 30
	gentleHalvings, steepHalvings = 12, 36
	steepFrom                     = 18.0 / 24

	// A queue may make up for this much time, since its timer comes late.
	brakeSlack = 5 * time.Millisecond
)

// Merging is slower to show, and comes in steps of a whole group of runs. So its rate has a gentler slope. It counts windows,
// since each becomes a run.
const (
	// One door may fill so many windows a second at first, which is sealTop.
	mergeTop = 4
	// The rate halves with each so many runs of backlog.
	runsPerHalving = 32
	// A bundle fills a window by this much more than its size.
	bundleOverhead = 2 << 10
)

// No rate halves more often than this.
const maxHalvings = 16

// brake limits one queue to what its set can seal and merge. Each bundle is followed by the time that it takes at the lower of the two rates.
type brake struct {
	perByte, perWindow float64 // seconds, or zero for no limit
	windowBytes        float64
	// last is the size of the latest bundle, and from when its time began.
	last int
	from clock.Instant
}

func (b *brake) setBacklog(backlog float64) {
	b.perByte = period(sealTop, gentleHalvings*(backlog-brakeFrom)+(steepHalvings-gentleHalvings)*max(backlog-steepFrom, 0))
}

func (b *brake) setMergeBacklog(runs uint32, windowBytes uint64) {
	b.perWindow, b.windowBytes = period(mergeTop, float64(runs)/runsPerHalving), float64(windowBytes)
}

func period(topRate, halvings float64) float64 {
	if halvings <= 0 {
		return 0
	}
	return math.Exp2(min(halvings, maxHalvings)) / topRate
}

// wait returns the time until a bundle may go, at the present rates.
func (b *brake) wait(now clock.Instant) time.Duration { return max(b.freeAt(now).Sub(now), 0) }

func (b *brake) send(bytes int, now clock.Instant) {
	b.from, b.last = max(b.freeAt(now), now.Add(-brakeSlack)), bytes
}

func (b *brake) freeAt(now clock.Instant) clock.Instant {
	if b.from = min(b.from, now); b.last == 0 {
		return b.from
	}
	windows := min(float64(b.last+bundleOverhead)/b.windowBytes, 1)
	return b.from.Add(time.Duration(max(float64(b.last)*b.perByte, windows*b.perWindow) * float64(time.Second)))
}
