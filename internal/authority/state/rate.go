package state

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
)

const (
	// ratePeriod is the least service time over which a worker's clock is measured.
	ratePeriod = 10 * time.Second
	// rateSettle is how long after a gap no period starts. The renewals that arrive then may have
	// waited out the gap, and a period that starts with an old reading makes the clock look fast.
	rateSettle = time.Second
)

// rateMeter compares a worker's clock with service time. It feeds a metric and decides nothing.
//
// A reading that was delayed makes the clock look slow at a period's end, and fast at its start. But
// drift adds up and delay does not. So a period that looks odd stays open until the clock has gained
// or lost more than any delay could explain.
type rateMeter struct {
	// The start of the current period. millis is 0 if there is none.
	millis uint64
	at     time.Duration
	// ppm is the rate over the last whole period, where a million is in step, which it is taken to be
	// until then. Unless it is 0 or slow, the current period began with a reading of at most half a lease's age.
	ppm uint64
}

// reading is what a renewal says of its worker's clock.
type reading struct {
	millis uint64
	// maxAge is the most service time that can have passed since it was taken.
	maxAge time.Duration
}

// skipLeap drops the current period if the clock has gained most of the longest lease in it. That is no rate: a client
// that cannot measure a sleep adds the longest lease whenever its wall clock jumps.
func (r *rateMeter) skipLeap(millis uint64, now time.Duration) {
	if r.millis != 0 && millis > r.millis+uint64((now-r.at+wire.MaxLease*3/4).Milliseconds()) {
		*r = rateMeter{}
	}
}

func (r *rateMeter) observe(now reading, lease time.Duration, c *serviceClock, drift int64) {
	if r.at <= c.gap && c.gap <= r.at+wire.TickCap {
		r.ppm = 0 // the last period ended in a stall that only the next tick showed
	}
	if r.millis != 0 && now.millis != 0 && r.at >= c.gap+rateSettle {
		elapsed := c.now - r.at
		if elapsed < ratePeriod {
			return
		}
		const fastest = 100 // times service time; keeps the products below in range
		period := uint64(elapsed.Milliseconds())
		moved := min(now.millis-min(r.millis, now.millis), fastest*period)
		ppm, gained := max(moved*million/period, 1), time.Duration(moved)*time.Millisecond-elapsed
		switch {
		case slow(ppm, drift) && -gained <= now.maxAge+wire.TickCap:
			return
		case fast(ppm, drift) && (r.ppm == 0 || slow(r.ppm, drift)):
			ppm = 0 // the first reading may have been of any age
		case fast(ppm, drift) && gained <= lease/2+wire.TickCap:
			return
		}
		r.ppm = ppm
	}
	r.millis, r.at = now.millis, c.now
	switch {
	case slow(r.ppm, drift):
	case now.millis == 0 || now.maxAge > lease/2:
		r.ppm = 0
	case r.ppm == 0:
		r.ppm = million
	}
}

// odd says whether the clock is near the drift bound or past it.
func (r *rateMeter) odd(drift int64) bool { return slow(r.ppm, drift) || fast(r.ppm, drift) }

func slow(ppm uint64, drift int64) bool { return ppm != 0 && int64(ppm) <= million-oddFrom(drift) }
func fast(ppm uint64, drift int64) bool { return int64(ppm) >= million+oddFrom(drift) }

func oddFrom(drift int64) int64 {
	const noise = 20_000 // from the size of ticks and the network's delay
	return max(drift*8/10, noise)
}
