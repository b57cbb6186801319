package record

import (
	"math"
	"math/bits"
	"time"
)

// Histogram counts durations to a microsecond or to 1 part in 256, whichever is coarser. It grows
// with its longest one. The zero value is empty.
type Histogram struct {
	Counts []int64
	Max    time.Duration // exact
}

const precisionBits = 8

func bucket(d time.Duration) int {
	us := uint64(max(d, 0) / time.Microsecond)
	shift := max(bits.Len64(us)-precisionBits-1, 0)
	return shift<<precisionBits + int(us>>shift)
}

// ceiling returns a duration just above all of a bucket's.
func ceiling(bucket int) time.Duration {
	shift := max(bucket>>precisionBits-1, 0)
	return time.Duration(bucket-shift<<precisionBits+1) << shift * time.Microsecond
}

func (h *Histogram) grow(buckets int) {
	if buckets > len(h.Counts) {
		h.Counts = append(h.Counts, make([]int64, buckets-len(h.Counts))...)
	}
}

// Add counts one duration.
func (h *Histogram) Add(d time.Duration) {
	b := bucket(d)
	h.grow(b + 1)
	h.Counts[b]++
	h.Max = max(h.Max, d)
}

// Merge adds another histogram's counts.
func (h *Histogram) Merge(other *Histogram) {
	h.grow(len(other.Counts))
	for b, n := range other.Counts {
		h.Counts[b] += n
	}
	h.Max = max(h.Max, other.Max)
}

// Count returns how many durations were added.
func (h *Histogram) Count() (total int64) {
	for _, n := range h.Counts {
		total += n
	}
	return total
}

// Quantile returns the least duration that a share q of all do not exceed. It rounds up.
func (h *Histogram) Quantile(q float64) time.Duration {
	left := int64(math.Ceil(q * float64(h.Count())))
	for b, n := range h.Counts {
		if left -= n; left <= 0 {
			return min(ceiling(b), h.Max)
		}
	}
	return 0
}
