package main

import (
	"context"
	"errors"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof/internal/testing/lab/record"
)

// A run is one sequence of events, in an open loop: event i is due at i/rate, and its wait counts
// from then however late it is sent.
//
// A few generators share the connections. Each draws the whole sequence, which costs nanoseconds an
// event, and keeps the events of its own connections. So they hand nothing to each other, every
// system gets the same events, and a slow shard cannot change the mix.

const (
	// Generators wake this often. A shorter pace would spend the servers' cores on waking threads.
	pace = 250 * time.Microsecond
	// generatorRate is the load of one generator, in events a second. It leaves room to catch up.
	generatorRate = 150_000
	// With more than fewConns, each event meets a cold connection, and a generator takes only coldGeneratorRate.
	fewConns, coldGeneratorRate = 64, 25_000
	// maxDraws bounds a generator's pass, so that it sends as it catches up.
	maxDraws = 16384
	// A run with no fault gives up when the system is this far behind.
	maxBehind = time.Second
	// targetP99 is the wait under which a rate counts as served well.
	targetP99 = 10 * time.Millisecond
)

// tallies count acknowledgements. Thousands of connections share a few, so that they are quick to add up.
type tallies [fewConns]tally

func (all *tallies) acknowledge(conn int, due, at time.Duration) {
	t := &all[conn%len(all)]
	t.mu.Lock()
	defer t.mu.Unlock()
	if due >= t.timedFrom {
		t.waits.Add(at - due)
		if at-due > targetP99 {
			t.late.Add(1)
		}
	}
	t.acked.Add(1)
}

type tally struct {
	acked atomic.Int64
	late  atomic.Int64 // this run's timed events that waited for over targetP99
	mu    sync.Mutex
	// The driver touches these only while every event is acknowledged.
	timedFrom time.Duration
	waits     record.Histogram
	_         cpu.CacheLinePad
}

type driver struct {
	*site
	cluster cluster
	warmup  time.Duration
	seqs    [][]uint32 // each shard's last number, by place
	offered atomic.Int64
}

func newDriver(s *site, c cluster, warmup time.Duration) *driver {
	d := &driver{site: s, cluster: c, warmup: warmup}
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

type load struct {
	rate     int
	duration time.Duration
	// fault, if set, is called when the timed part begins. The run then goes on however late the system is.
	fault func(context.Context) error
}

type run struct {
	*driver
	load
	generators         int
	start, from, until time.Duration // timing begins at from
	ackedBefore        int64
	givenUp            atomic.Bool
}

// measure offers a load, and returns once all of it is acknowledged.
func (d *driver) measure(ctx context.Context, l load) (point, error) {
	runtime.GC() // the driver's own garbage should not fall in the timed part
	r := &run{driver: d, load: l, start: now(), ackedBefore: d.acked()}
	each := generatorRate
	if d.conns > fewConns {
		each = coldGeneratorRate
	}
	r.generators = max(1, min(1+l.rate/each, runtime.GOMAXPROCS(0)/2, d.conns))
	r.from = r.start + d.warmup
	r.until = r.from + l.duration
	for i := range d.tallies {
		d.tallies[i].timedFrom, d.tallies[i].waits = r.from, record.Histogram{}
		d.tallies[i].late.Store(0)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, r.until-r.start+patience, errors.New("some events were never acknowledged"))
	defer cancel()

	lags := make([]record.Histogram, r.generators)
	var wg sync.WaitGroup
	for id := range lags {
		wg.Go(func() { lags[id] = r.generate(ctx, id) })
	}
	first := r.sampleAt(ctx, r.from)
	if l.fault != nil {
		if err := l.fault(ctx); err != nil {
			d.fail(err)
		}
	}
	last := r.sampleAt(ctx, r.until)
	wg.Wait()
	for d.acked() < d.offered.Load() && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	if ctx.Err() != nil {
		return point{}, context.Cause(ctx)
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
		Rate: l.rate, Seconds: round(seconds), GivenUp: r.givenUp.Load(),
		P50: millis(waits.Quantile(0.5)), P99: millis(waits.Quantile(0.99)), Longest: millis(waits.Max),
		SendLagP99:  millis(lag.Quantile(0.99)),
		ServerCPU:   round(max(0, last.servers-first.servers) * 1e6 / float64(max(1, last.acked-first.acked))),
		DriverCores: round((last.driver - first.driver) / seconds),
		StolenCores: round((last.stolen - first.stolen) / seconds),
	}, nil
}

func round(v float64) float64 { return math.Round(v*100) / 100 }

func millis(d time.Duration) float64 { return round(d.Seconds() * 1000) }

type sample struct {
	at                      time.Duration
	acked                   int64
	servers, driver, stolen float64 // seconds of CPU
}

func (r *run) sampleAt(ctx context.Context, at time.Duration) sample {
	for now() < at && ctx.Err() == nil && !r.givenUp.Load() {
		time.Sleep(min(at-now(), 50*time.Millisecond))
		if r.fault == nil && r.isHopeless() {
			r.givenUp.Store(true)
		}
	}
	return sample{at: now(), acked: r.acked(), driver: ownCPUSeconds(), stolen: stolenSeconds(), servers: cpuSeconds(r.pids)}
}

// isHopeless reports whether the system is far behind, or so many events were late that the whole run would miss the target.
func (r *run) isHopeless() bool {
	var late int64
	for i := range r.tallies {
		late += r.tallies[i].late.Load()
	}
	behind := r.dueBy(now()) - (r.acked() - r.ackedBefore)
	return float64(behind) > maxBehind.Seconds()*float64(r.rate) || float64(late) > r.duration.Seconds()*float64(r.rate)/100
}

func (r *run) dueBy(at time.Duration) int64 {
	return int64((min(at, r.until) - r.start).Seconds() * float64(r.rate))
}

// generate offers one generator's share of the run, and returns how late it sent the events.
func (r *run) generate(ctx context.Context, id int) (lag record.Histogram) {
	gap := float64(time.Second) / float64(r.rate)
	mine := make([]bool, r.conns)
	for conn := id; conn < r.conns; conn += r.generators {
		mine[conn] = true
	}
	backlogs := make([][]event, r.conns)
	var waiting []int // the connections that have one
	picker := r.picker(uint64(r.ackedBefore))
	for drawn := int64(0); ctx.Err() == nil; {
		at := now()
		due, more := r.dueBy(at), at < r.until
		if r.givenUp.Load() {
			due, more = 0, false
		}
		for stop := min(due, drawn+maxDraws); drawn < stop; {
			drawn++
			e := event{shard: picker.next()}
			if conn, index := r.place(e.shard); mine[conn] {
				e.due = r.start + time.Duration(float64(drawn)*gap)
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
