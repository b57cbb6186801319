package fleet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/lab/past"
	"github.com/driftproof/driftproof/internal/testing/lab/record"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
	"github.com/driftproof/driftproof/internal/testing/lab/source"
)

const (
	readersPerConnection = 100
	// A group has a consumer, with a connection of its own, for each share, up to this many.
	mostConsumers = 32
	// tailNoteGap is how often a tail records where it is, for comparison with the final stream.
	tailNoteGap = 5 * time.Second

	// In every run, each of the first few doors is asked for the busiest stream's last event again
	// and again. That is where a stale read shows.
	freshDoors    = 8
	freshGap      = 25 * time.Millisecond
	freshPatience = 500 * time.Millisecond
)

// RunReaders runs the scenario's readers and the probes until ctx ends.
func RunReaders(ctx context.Context, cfg Config) error {
	return runProcess(ctx, cfg, record.Readers, func(ctx context.Context, p *process) {
		r := &readers{process: p}
		defer runtime.KeepAlive(make([]byte, readersBallast))
		for i, block := range p.Scenario.Readers {
			if block.Kind == scenario.Group || p.Index == 0 {
				r.start(ctx, i, block)
			}
		}
		if p.Index == 0 {
			r.startChores(ctx)
		}
		for sleep(ctx, 100*time.Millisecond) {
			r.flush()
		}
		r.running.Wait()
		r.flush()
	})
}

func (r *readers) startChores(ctx context.Context) {
	if r.Scenario.History.TrimEvery.Duration > 0 {
		r.spawn(ctx, driftproof.Config{Worker: "trimmer"}, r.trimSteadily)
	}
	if r.Scenario.History.EraseAt.Duration > 0 {
		r.spawn(ctx, driftproof.Config{}, r.erase)
	}
	for _, addr := range r.Addrs[:min(len(r.Addrs), freshDoors)] {
		r.spawn(ctx, driftproof.Config{Addrs: []string{addr}, NoDiscovery: true}, r.fresh)
	}
	for range probes {
		r.spawn(ctx, driftproof.Config{Lease: probeLease, Worker: "probe"}, r.probe)
	}
}

type readers struct {
	*process
	running sync.WaitGroup
	tails   atomic.Int64 // streams whose last events a tail or a group has not reached, and an erasure or lookups under way

	mu        sync.Mutex
	durations [record.Metrics]record.Histogram
}

type reader func(context.Context, *driftproof.Client)

// spawn runs readers on one connection.
func (r *readers) spawn(ctx context.Context, cfg driftproof.Config, all ...reader) {
	r.running.Go(func() {
		client := r.connect(ctx, cfg)
		if client == nil {
			return
		}
		defer disconnect(client)
		var running sync.WaitGroup
		for _, read := range all {
			running.Go(func() { read(ctx, client) })
		}
		running.Wait()
	})
}

func (r *readers) start(ctx context.Context, number int, block scenario.Reader) {
	if block.Kind == scenario.Group {
		g := r.newGroup(fmt.Sprintf("group-%d", number), block)
		for i := r.Index; i < min(block.Count, mostConsumers); i += max(r.ReaderProcesses, 1) {
			r.spawn(ctx, driftproof.Config{Lease: r.Scenario.Fleet.Lease.Duration, Worker: "consumer"}, g.consume)
		}
		return
	}
	random := rand.New(rand.NewPCG(r.Scenario.Seed, uint64(number)))
	all, perConnection := make([]reader, block.Count), readersPerConnection
	schedule := &schedule{block: block, source: r.source, random: random}
	if block.Kind == scenario.Subject {
		schedule.past = past.New(r.Scenario)
	}
	var streams []reading // a feed's shares never touch the same stream
	if block.Kind == scenario.Feed {
		streams, perConnection = make([]reading, r.source.Shards()), 1
	}
	for i := range all {
		switch block.Kind {
		case scenario.Tail:
			shard := r.source.Pick(block.Pick, random.Float64(), 0)
			r.tails.Add(1)
			all[i] = func(ctx context.Context, c *driftproof.Client) { r.tail(ctx, c, shard) }
		case scenario.History:
			all[i] = func(ctx context.Context, c *driftproof.Client) { r.history(ctx, c, schedule) }
		case scenario.Subject:
			all[i] = func(ctx context.Context, c *driftproof.Client) { r.lookUpSubjects(ctx, c, schedule) }
		case scenario.Feed:
			all[i] = func(ctx context.Context, c *driftproof.Client) { r.feed(ctx, c, i, block, streams) }
		case scenario.Prefix:
			all[i] = func(ctx context.Context, c *driftproof.Client) {
				r.feedPrefix(ctx, c, fmt.Sprintf("late-%d-%d/", number, i), block)
			}
		}
	}
	for some := range slices.Chunk(all, perConnection) {
		r.spawn(ctx, driftproof.Config{}, some...)
	}
}

// measure counts the time since something was due, if that was in the timed part.
func (r *readers) measure(m record.Metric, due time.Duration, now record.Time) {
	if r.source.Timed(due) {
		r.mu.Lock()
		r.durations[m].Add(r.elapsed(now) - due)
		r.mu.Unlock()
	}
}

func (r *readers) merge(m record.Metric, h *record.Histogram) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.durations[m].Merge(h)
}

// startOf returns the time of the source's at which a block of readers starts.
func (r *readers) startOf(block scenario.Reader) time.Duration {
	if block.At.Duration == 0 {
		return 0
	}
	return r.Scenario.Warmup.Duration + block.At.Duration
}

func (r *readers) flush() {
	now := record.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	for m := range record.Metrics {
		if d := r.durations[m].Drain(m); d != nil {
			r.record.Note(now, record.Note{Durations: d})
		}
	}
	r.record.SetStatus(now, 0, 0, r.tails.Load())
}

// reading is a reader's place in one stream.
type reading struct {
	source.Stream
	token driftproof.Token // of the last event, or 0 if there was none
}

// accept checks that an event is the stream's next, moves on, and returns when the event was due.
// If it is not, the reader must stop.
func (r *readers) accept(at *reading, e driftproof.Event, scratch *[]byte) (due time.Duration, ok bool) {
	*scratch = r.source.AppendPayload((*scratch)[:0], at.Shard, at.N)
	switch {
	case uint64(e.Seq) != at.N+1:
		r.record.Violation("promise 2: a reader of %s got number %d after %d", e.Shard, e.Seq, at.N)
	case e.Token < at.token:
		r.record.Violation("promise 3: a reader of %s got token %d at number %d, after token %d", e.Shard, e.Token, e.Seq, at.token)
	case at.Due == source.Never || !bytes.Equal(e.Data, *scratch):
		r.record.Violation("promise 2: a reader of %s got bytes at number %d that were not sent there: %.60q", e.Shard, e.Seq, e.Data)
	default:
		due, at.token = at.Due, e.Token
		r.source.Advance(&at.Stream)
		return due, true
	}
	return 0, false
}

func (r *readers) shardOf(e driftproof.Event) (shard uint32, ok bool) {
	if shard, ok = source.Index(e.Shard); !ok || shard >= r.source.Shards() {
		r.record.Violation("promise 2: the feed delivered an event of %q, which is not in the pool", e.Shard)
		return 0, false
	}
	return shard, true
}

// note records a reader's place. If began is not 0, the stream must have had no more by then.
func (r *readers) note(at *reading, began record.Time) {
	r.record.Note(record.Now(), record.Note{Read: &record.Read{Shard: at.Shard, Began: began, Last: at.N, Token: uint64(at.token)}})
}

// read passes the rest of a stream to got, until it returns false, and tries again after errors.
// It returns true if it reached the end.
func (r *readers) read(ctx context.Context, c *driftproof.Client, at *reading, follow bool, got func(due time.Duration) bool) bool {
	var scratch []byte
again:
	for {
		for e, err := range c.Read(ctx, source.Name(at.Shard), driftproof.ReadOptions{From: driftproof.Seq(at.N + 1), Follow: follow}) {
			if trimmed, ok := errors.AsType[*driftproof.TrimmedError](err); ok && r.Scenario.CheckAge() > 0 {
				for at.N+1 < uint64(trimmed.First) && at.Due != source.Never {
					r.source.Advance(&at.Stream)
				}
				continue again
			} else if err != nil && retry(ctx, "read", err) {
				continue again
			} else if err != nil {
				return false
			}
			if due, ok := r.accept(at, e, &scratch); !ok || !got(due) {
				return false
			}
		}
		return true
	}
}

// tail follows a stream. Its lag runs from when an event was due, so it includes the append's wait.
func (r *readers) tail(ctx context.Context, c *driftproof.Client, shard uint32) {
	at := reading{Stream: r.source.Stream(shard)}
	unfinished := int64(1)
	var noted record.Time
	progress := func(now record.Time) {
		if at.Due == source.Never {
			r.tails.Add(-unfinished)
			unfinished = 0
		}
		if at.Due == source.Never || now.Sub(noted) > tailNoteGap {
			noted = now
			r.note(&at, 0)
		}
	}
	progress(record.Now())
	r.read(ctx, c, &at, true, func(due time.Duration) bool {
		now := record.Now()
		r.measure(record.TailLag, due, now)
		progress(now)
		return true
	})
}

// schedule is the Poisson process of a block of history or subject readers. They take the reads in
// turn, and each read's time runs from when it was due.
type schedule struct {
	block  scenario.Reader
	source *source.Source
	past   *past.Past // if set, the reads are of its parcels, and not of shards

	mu     sync.Mutex
	random *rand.Rand
	due    time.Duration
}

func (s *schedule) next() (shard uint32, due time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.due += time.Duration(s.random.ExpFloat64() / s.block.Rate * float64(time.Second))
	if s.past != nil {
		return uint32(s.random.IntN(s.past.Parcels())), s.due
	}
	return s.source.Pick(s.block.Pick, s.random.Float64(), s.due), s.due
}

// run begins each read when it is due, whether or not earlier ones have ended, so that no read waits in the lab.
func (s *schedule) run(sleepUntil func(time.Duration) bool, read func(shard uint32, due time.Duration)) {
	var running sync.WaitGroup
	defer running.Wait()
	for {
		shard, due := s.next()
		if due >= s.source.End() || !sleepUntil(due) {
			return
		}
		running.Go(func() { read(shard, due) })
	}
}

func (r *readers) history(ctx context.Context, c *driftproof.Client, s *schedule) {
	s.run(func(due time.Duration) bool { return r.sleepUntil(ctx, due) }, func(shard uint32, due time.Duration) {
		r.readWhole(ctx, c, shard, due)
	})
}

// readWhole counts a read that the run's end cuts short with the time that it has reached, or the slowest would be left out.
func (r *readers) readWhole(ctx context.Context, c *driftproof.Client, shard uint32, due time.Duration) {
	at, began := reading{Stream: r.source.Stream(shard)}, record.Now()
	whole := r.read(ctx, c, &at, false, func(time.Duration) bool { return true })
	if r.measure(record.HistoryRead, due, record.Now()); whole {
		r.note(&at, began)
	}
}

// sleepUntil waits for a time of the source's. It returns false once ctx has ended.
func (r *readers) sleepUntil(ctx context.Context, t time.Duration) bool {
	for r.epoch.Load() == 0 {
		if !sleep(ctx, epochPoll) {
			return false
		}
	}
	return sleep(ctx, record.Time(r.epoch.Load()).Add(t).Sub(record.Now()))
}

// feed follows one share of all streams. A page that has caught up counts as a read of the last
// stream in it, so the checker holds it to what had been confirmed before it was asked for.
func (r *readers) feed(ctx context.Context, c *driftproof.Client, share int, block scenario.Reader, streams []reading) {
	options := driftproof.FeedOptions{Prefix: source.Pool + "/", Share: share, Shares: block.Count, Follow: true}
	var scratch []byte
	for r.sleepUntil(ctx, r.startOf(block)) {
		began := record.Now()
		for page, err := range c.Feed(ctx, options) {
			if err != nil {
				retry(ctx, "follow the feed", err)
				break
			}
			var at *reading
			var lags, delays record.Histogram
			now, dues := r.elapsed(record.Now()), make([]time.Duration, 0, len(page.Events))
			for _, e := range page.Events {
				shard, ok := r.shardOf(e)
				if !ok {
					return
				}
				if at = &streams[shard]; at.N == 0 {
					at.Stream = r.source.Stream(shard)
				}
				due, ok := r.accept(at, e, &scratch)
				if !ok {
					return
				}
				if dues = append(dues, due); r.source.Timed(due) {
					lags.Add(now - due)
				}
			}
			for due, stored := range storedAt(page.Events, dues, now) {
				if r.source.Timed(due) {
					delays.Add(now - stored)
				}
			}
			r.merge(record.FeedLag, &lags)
			r.merge(record.FeedDelay, &delays)
			if page.CaughtUp && at != nil {
				r.note(at, began)
			}
			options.Position, began = page.Position, record.Now()
		}
	}
}

// storedAt yields when each of a page's events was due, and when it was stored at the earliest. Their labels are from the leader's false clock,
// which is set by the event that waited least, as if that had not waited at all. One with another leader's label counts from when it was due.
func storedAt(events []driftproof.Event, dues []time.Duration, now time.Duration) iter.Seq2[time.Duration, time.Duration] {
	return func(yield func(due, stored time.Duration) bool) {
		offset := time.Duration(math.MaxInt64)
		for i, due := range dues {
			offset = min(offset, time.Duration(events[i].Time.UnixNano())-due)
		}
		for i, due := range dues {
			stored := time.Duration(events[i].Time.UnixNano()) - offset
			if stored > now {
				stored = due
			}
			if !yield(due, stored) {
				return
			}
		}
	}
}

func (r *readers) fresh(ctx context.Context, c *driftproof.Client) {
	var scratch []byte
	for r.sleepUntil(ctx, 0) && sleep(ctx, freshGap) {
		began := record.Now()
		if r.elapsed(began) >= r.source.End() {
			return
		}
		at := reading{Stream: source.Stream{Shard: r.source.Hot(0, r.elapsed(began))}}
		patience, cancel := context.WithTimeout(ctx, freshPatience)
		answered := true
		for e, err := range c.Read(patience, source.Name(at.Shard), driftproof.ReadOptions{Last: 1}) {
			if answered = err == nil; answered {
				at.N, at.Due = uint64(e.Seq)-1, 0
				_, answered = r.accept(&at, e, &scratch)
			}
		}
		cancel()
		if answered {
			r.note(&at, began)
		}
	}
}
