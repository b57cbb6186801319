package lanes

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// slowLog commits entries in order, at a rate and after a delay, while doors keep the lane of appends full.
type slowLog struct {
	bytesPerSecond, bundle int
	delay                  time.Duration
}

// run returns the shares of real time that ticks counted, and of the log's rate that appends used.
func (s slowLog) run(lease time.Duration) (counted, used float64) {
	const length = time.Minute
	type entry struct {
		data []byte
		due  clock.Instant
	}
	var l Lanes
	var log []entry
	var freeAt clock.Instant
	l.Lead(1)
	l.ShortestLease = lease
	bundle := append(wire.BeginEntry(nil, wire.KindAppends, 0), make([]byte, s.bundle)...)
	for now := clock.Instant(0); now < clock.Instant(length); now = now.Add(5 * time.Millisecond) {
		for ; len(log) > 0 && log[0].due <= now; log = log[1:] {
			e, _ := wire.ParseEntry(log[0].data)
			if l.Applied(1, e.Kind, len(log[0].data)); e.Kind == wire.KindTick {
				d, _ := wire.ParseTick(e.Body)
				counted += d.Seconds() / length.Seconds()
			} else {
				used += float64(s.bundle) / float64(s.bytesPerSecond) / length.Seconds()
			}
		}
		for l.queued < 2*mostDepth {
			l.Add(wire.KindAppends, bundle)
		}
		for _, data := range l.Next(now, false) {
			freeAt = max(freeAt, now).Add(time.Duration(len(data)) * time.Second / time.Duration(s.bytesPerSecond))
			log = append(log, entry{data, freeAt.Add(s.delay)})
		}
	}
	return counted, used
}

func TestAFullLogNeitherSlowsServiceTimeNorIdles(t *testing.T) {
	for name, c := range map[string]struct {
		slowLog
		lease time.Duration
	}{
		"a slow link":                  {slowLog{6 << 20, 256 << 10, time.Millisecond}, 8 * time.Second},
		"a slow link and short leases": {slowLog{6 << 20, 256 << 10, time.Millisecond}, time.Second},
		"a very slow link":             {slowLog{1 << 20, 256 << 10, time.Millisecond}, 8 * time.Second},
		"large appends":                {slowLog{6 << 20, 4 << 20, time.Millisecond}, 8 * time.Second},
		"a fast log":                   {slowLog{500 << 20, 256 << 10, 5 * time.Millisecond}, 8 * time.Second},
		"distant followers":            {slowLog{50 << 20, 256 << 10, 150 * time.Millisecond}, 8 * time.Second},
		"slow syncs":                   {slowLog{20 << 20, 256 << 10, 400 * time.Millisecond}, 8 * time.Second},
	} {
		if counted, used := c.run(c.lease); counted < 0.85 || counted > 1 || used < 0.85 {
			t.Errorf("%s: service time ran at %.2f of real time, and the log at %.2f of its rate", name, counted, used)
		}
	}
}

// The first is what the lease's margin rests on. The second keeps a stall from ending sessions.
func TestTicksCountOnlyTimeThatPassedAndLittleOfItInAStall(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, lease := range []time.Duration{0, time.Second, 8 * time.Second, time.Hour} {
		var l Lanes
		var now clock.Instant
		var passed, lead time.Duration // on the clock since the last tick, and in the unapplied ticks
		var unapplied []time.Duration
		l.Lead(1)
		l.ShortestLease = lease
		l.Next(now, false)
		for range 100_000 {
			step := time.Duration(random.Int64N(int64(100 * time.Millisecond)))
			if random.IntN(100) == 0 {
				step = (step - 50*time.Millisecond) * 1000 // a jump, either way
			}
			now, passed = now.Add(step), passed+max(step, 0)
			for _, data := range l.Next(now, false) {
				d, _ := wire.ParseTick(data[wire.EntryHeader:])
				if lead += d; d > passed || lead > max(min(lease/leadShare, longestLead), wire.TickCap) {
					t.Fatalf("with leases of %v: a tick of %v after %v, and %v are unapplied", lease, d, passed, lead)
				}
				passed, unapplied = 0, append(unapplied, d)
			}
			if len(unapplied) > 0 && random.IntN(4) == 0 {
				l.Applied(1, wire.KindTick, 0)
				lead, unapplied = lead-unapplied[0], unapplied[1:]
			}
		}
	}
}
