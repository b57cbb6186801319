package main

import (
	"context"
	"errors"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof/internal/testing/lab/record"
)

// A run is one sequence of events. In an open loop, event i is due at i/rate, and its wait counts
// from then however late it is sent. In a closed loop, it is due once all but a window of the
// earlier ones are acknowledged.
//
// A few generators share the connections. Each draws the whole sequence, which costs nanoseconds an
// event, and keeps the events of its own connections. So they hand nothing to each other, every
// system gets the same events, and a slow shard cannot change the mix.

const (
	// Generators wake this often. A shorter pace would spend the servers' cores on waking threads.
	openPace, closedPace = 250 * time.Microsecond, time.Millisecond
	// generatorRate is the load of one generator, in events a second. It leaves room to catch up.
	generatorRate = 150_000
	// With more than fewConns, each event meets a cold connection, and a generator takes only coldGeneratorRate.
	fewConns, coldGeneratorRate = 64, 25_000
	// maxDraws bounds a generator's pass, so that it sends as it catches up.
	maxDraws = 16384
	// An open loop gives up when the system is this far behind.
	maxBehind = time.Second
)

// tallies count acknowledgements. Thousands of connections share a few, so that they are quick to add up.
type tallies [fewConns]tally

func (all *tallies) acknowledge(conn int, due, at time.Duration) {
	t := &all[conn%len(all)]
	t.mu.Lock()
	defer t.mu.Unlock()
	if due >= t.timedFrom {
		t.waits.Add(at - due)
	}
	t.acked.Add(1)
}

type tally struct {
	acked atomic.Int64
	mu    sync.Mutex
	// The driver touches these only while every event is acknowledged.
	timedFrom time.Duration
	waits     record.Histogram
	_         cpu.CacheLinePad
}

type driver struct {
	*site
	cluster          cluster
	warmup, duration time.Duration
	seqs             [][]uint32 // each shard's last number, by place
	offered          atomic.Int64
}

func newDriver(s *site, c cluster, warmup, duration time.Duration) *driver {
	d := &driver{site: s, cluster: c, warmup: warmup, duration: duration}
	for conn := range s.conns {
		d.seqs = append(d.seqs, make([]uint32, s.owned(conn)))
	}
	return d
}

func (d *driver) acked() (sum int64) {
	for i := range min(d.conns, len(d.tallies)) {
		sum += d.tallies[i].acked.Load()
	}
	return sum
}

// load has either a rate, for an open loop, or a window, for a closed one.
type load struct{ rate, window int }

type run struct {
	*driver
	load
	generators         int
	start, from, until time.Duration // timing begins at from
	ackedBefore        int64
	overloaded         atomic.Bool
}

// measure offers a load, and returns once all of it is acknowledged.
func (d *driver) measure(ctx context.Context, l load) (point, error) {
	runtime.GC() // the driver's own garbage should not fall in the timed part
	r := &run{driver: d, load: l, generators: runtime.GOMAXPROCS(0) / 2, start: now(), ackedBefore: d.acked()}
	if l.rate > 0 && d.conns > fewConns {
		r.generators = min(r.generators, 1+l.rate/coldGeneratorRate)
	} else if l.rate > 0 {
		r.generators = min(r.generators, 1+l.rate/generatorRate)
	}
	r.generators = max(1, min(r.generators, d.conns))
	r.from = r.start + d.warmup
	r.until = r.from + d.duration
	for i := range d.tallies {
		d.tallies[i].timedFrom, d.tallies[i].waits = r.from, record.Histogram{}
	}
	ctx, cancel := context.WithTimeoutCause(ctx, r.until-r.start+patience, errors.New("some events were never acknowledged"))
	defer cancel()

	lags := make([]record.Histogram, r.generators)
	var wg sync.WaitGroup
	for id := range lags {
		wg.Go(func() { lags[id] = r.generate(ctx, id) })
	}
	first := r.sampleAt(ctx, r.from)
	last := r.sampleAt(ctx, r.until)
	wg.Wait()
	for d.acked() < d.offered.Load() && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	if ctx.Err() != nil {
		return point{}, context.Cause(ctx)
	}
	if r.overloaded.Load() {
		return point{Offered: l.rate, Overloaded: true}, nil
	}

	var waits, lag record.Histogram
	for i := range d.tallies {
		waits.Merge(&d.tallies[i].waits)
	}
	for i := range lags {
		lag.Merge(&lags[i])
	}
	seconds := (last.at - first.at).Seconds()
	return point{
		Offered: l.rate, Window: l.window, Achieved: int(float64(last.acked-first.acked) / seconds),
		P50: millis(waits.Quantile(0.5)), P99: millis(waits.Quantile(0.99)), P999: millis(waits.Quantile(0.999)),
		SendLagP99:  millis(lag.Quantile(0.99)),
		ServerCores: (last.servers.cpuSeconds - first.servers.cpuSeconds) / seconds,
		DriverCores: (last.driver.cpuSeconds - first.driver.cpuSeconds) / seconds,
		ServerGiB:   float64(last.servers.residentBytes) / (1 << 30),
		StolenCores: (last.stolen - first.stolen) / seconds,
	}, nil
}

func millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

type sample struct {
	at              time.Duration
	acked           int64
	servers, driver usage
	stolen          float64 // seconds
}

func (r *run) sampleAt(ctx context.Context, at time.Duration) sample {
	for now() < at && ctx.Err() == nil && !r.overloaded.Load() {
		time.Sleep(min(at-now(), 50*time.Millisecond))
	}
	return sample{at: now(), acked: r.acked(), servers: usageOf(r.pids...), driver: usageOf(os.Getpid()), stolen: stolenSeconds()}
}

// dueBy returns how many events are due at a time, and whether more will be.
func (r *run) dueBy(at time.Duration) (due int64, more bool) {
	acked := r.acked() - r.ackedBefore
	if r.rate == 0 {
		if at >= r.until {
			return 0, false
		}
		return acked + int64(r.window), true
	}
	due = int64((min(at, r.until) - r.start).Seconds() * float64(r.rate))
	if float64(due-acked) > maxBehind.Seconds()*float64(r.rate) {
		r.overloaded.Store(true)
	}
	if r.overloaded.Load() {
		return 0, false
	}
	return due, at < r.until
}

// generate offers one generator's share of the run, and returns how late it sent the events.
func (r *run) generate(ctx context.Context, id int) (lag record.Histogram) {
	pace, gap := closedPace, 0.0
	if r.rate > 0 {
		pace, gap = openPace, float64(time.Second)/float64(r.rate)
	}
	mine := make([]bool, r.conns)
	for conn := id; conn < r.conns; conn += r.generators {
		mine[conn] = true
	}
	backlogs := make([][]event, r.conns)
	var waiting []int // the connections that have one
	picker := r.picker(uint64(r.rate))
	for drawn := int64(0); ctx.Err() == nil; {
		at := now()
		due, more := r.dueBy(at)
		for stop := min(due, drawn+maxDraws); drawn < stop; {
			drawn++
			e := event{shard: picker.next(), due: at}
			if conn, index := r.place(e.shard); mine[conn] {
				if r.rate > 0 {
					e.due = r.start + time.Duration(float64(drawn)*gap)
				}
				r.seqs[conn][index]++
				e.seq = r.seqs[conn][index]
				if backlogs[conn] = append(backlogs[conn], e); len(backlogs[conn]) == 1 {
					waiting = append(waiting, int(conn))
				}
			}
		}
		waiting = slices.DeleteFunc(waiting, func(conn int) bool {
			backlogs[conn] = r.send(conn, backlogs[conn], &lag)
			return len(backlogs[conn]) == 0
		})
		if drawn >= due {
			if !more && len(waiting) == 0 {
				break
			}
			nap(at + pace - now())
		}
	}
	return lag
}

// send offers a connection's backlog, and returns what is left of it.
func (r *run) send(conn int, backlog []event, lag *record.Histogram) []event {
	taken := r.cluster.offer(conn, backlog)
	r.offered.Add(int64(taken))
	at := now()
	for _, e := range backlog[:taken] {
		if e.due >= r.from {
			lag.Add(at - e.due)
		}
	}
	if taken == len(backlog) {
		return backlog[:0]
	}
	return backlog[taken:]
}

// nap sleeps in the kernel, since an idle Go process serves its own timers only once a millisecond.
func nap(d time.Duration) {
	if d > 0 {
		timeout := unix.NsecToTimespec(int64(d))
		_ = unix.Nanosleep(&timeout, nil) // an interrupted nap is only a short one
	}
}
