package door

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/metrics"
)

var waitBounds = [...]float64{.00025, .0005, .001, .002, .003, .005, .0075, .01, .025, .05, .1, .25, .5, 1, 5} // seconds

// waits is a histogram of the time from an append's arrival to its answer. Every append of a
// bundle counts with the wait of the first, which costs one clock reading for them all.
type waits struct {
	counts [len(waitBounds) + 1]atomic.Uint64
	micros atomic.Int64
}

func (w *waits) observe(d time.Duration, appends int) {
	d = max(d, 0)
	i, _ := slices.BinarySearch(waitBounds[:], d.Seconds())
	w.counts[i].Add(uint64(appends))
	w.micros.Add(d.Microseconds() * int64(appends))
}

// Waits returns how many appends the door has answered within each bound, and then beyond the last.
func (d *Door) Waits() (boundsMs []float64, counts []uint64) {
	for _, bound := range waitBounds {
		boundsMs = append(boundsMs, bound*1000)
	}
	for i := range d.appends.waits.counts {
		counts = append(counts, d.appends.waits.counts[i].Load())
	}
	return boundsMs, counts
}

// Metrics reports on the door.
func (d *Door) Metrics() metrics.Collector {
	return func(m metrics.Sink) {
		l := d.appends
		l.mu.Lock()
		unanswered := l.bytes
		l.mu.Unlock()
		d.mu.Lock()
		conns := len(d.conns)
		d.mu.Unlock()
		_, counts := d.Waits()

		m.Flag("door_in_touch", "1 if the door has lately heard from a leader.", d.InTouch())
		m.Gauge("door_connections", "Clients' connections.", float64(conns))
		m.Gauge("door_connections_limit", "The most connections that the door takes.", float64(d.maxConns))
		m.Gauge("door_unanswered_bytes", "Bytes of appends that wait for the leader's answer.", float64(unanswered))
		const pushed = "Appends turned back, to be sent again."
		m.Counter("door_pushed_back_total", pushed, l.busy.Load(), "reason", "busy")
		m.Counter("door_pushed_back_total", pushed, l.full.Load(), "reason", "disk_full")
		m.Histogram("door_append_wait_seconds", "From an append's arrival at the door to its answer.",
			waitBounds[:], counts, float64(l.waits.micros.Load())/1e6)
	}
}
