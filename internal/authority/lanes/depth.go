package lanes

import (
	"cmp"
	"time"
)

// Ticks, renewals and commands commit behind the appends that are already in the log. So those are bounded by the time
// that the log needs for them, which each tick measures, and the rest wait in their lane.
const (
	// The bound on the bytes of appends between proposal and apply starts at firstDepth, and stays between the other two.
	leastDepth, firstDepth, mostDepth = 128 << 10, 4 << 20, 16 << 20
	// appendsDelay is how much longer a commit may take for the appends ahead of it.
	appendsDelay = 100 * time.Millisecond
	// With so few bytes ahead of it, a tick shows what a commit takes in any case. The least depth stays below this,
	// though the last bundle passes it.
	shallow = 4 * leastDepth
)

// depth finds how many bytes of appends the log may hold unapplied.
type depth struct {
	bytes int
	// base is the time of a commit that waits for no appends. A slow disk or a distant follower must not make the
	// log shallow, since that would cost throughput and gain nothing.
	base time.Duration
	// quickest is the least of this term, which no work can have lengthened.
	quickest time.Duration
}

// measure takes the time from a tick's proposal to its apply, and the bytes of appends that were ahead of it.
// It changes the depth by a factor of two at most, so that one stall or one quick commit does little.
func (d *depth) measure(took time.Duration, ahead int) {
	d.quickest = max(min(cmp.Or(d.quickest, took), took), 1)
	if ahead <= shallow || took < d.base {
		d.base = took
	}
	allowed := d.base + appendsDelay
	fits := int(min(float64(ahead)*float64(allowed)/float64(max(took, 1)), mostDepth))
	if took > allowed {
		d.bytes = max(min(fits, d.bytes), d.bytes/2, leastDepth)
	} else {
		d.bytes = max(min(fits, 2*d.bytes), d.bytes)
	}
}
