package metrics

import (
	"slices"
	"sync/atomic"
	"time"
)

// DurationBounds are the upper ends of the buckets of Durations, in seconds.
var DurationBounds = [...]float64{.00025, .0005, .001, .002, .003, .005, .0075, .01, .025, .05, .1, .25, .5, 1, 5}

// Durations is a histogram that takes no lock. The zero value is empty.
type Durations struct {
	counts [len(DurationBounds) + 1]atomic.Uint64
	micros atomic.Int64
}

// Observe counts n things that each took d. A clock that ran backward counts as zero.
func (h *Durations) Observe(d time.Duration, n int) {
	d = max(d, 0)
	i, _ := slices.BinarySearch(DurationBounds[:], d.Seconds())
	h.counts[i].Add(uint64(n))
	h.micros.Add(d.Microseconds() * int64(n))
}

// Counts returns the count of each bucket, and then that beyond the last.
func (h *Durations) Counts() []uint64 {
	counts := make([]uint64, len(h.counts))
	for i := range counts {
		counts[i] = h.counts[i].Load()
	}
	return counts
}

// Durations reports h.
func (s Sink) Durations(name, help string, h *Durations, labels ...string) {
	s.Histogram(name, help, DurationBounds[:], h.Counts(), float64(h.micros.Load())/1e6, labels...)
}
