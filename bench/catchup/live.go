package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof"
)

// Each second has so many appends, and as many reads of a stream's last few events.
const liveRate, liveStreams, liveEvents = 500, 500, 10

// live is the work that goes on beside the readers of history. Its waits count from when a call was due.
type live struct {
	stop func()

	mu             sync.Mutex
	appends, reads []time.Duration
}

type liveStream struct {
	sync.Mutex // held for an append
	*driftproof.Lease
	confirmed atomic.Uint64
}

func startLive(ctx context.Context, c *cluster, h *history) *live {
	l, writer, streams, name := new(live), c.dial(ctx, 0), make([]liveStream, liveStreams), time.Now().UnixMilli()
	add := func(i int) {
		s := &streams[i]
		s.Lock()
		defer s.Unlock()
		must(s.Append(nil, h.AppendPayload(nil, uint32(i), s.confirmed.Load())))
		s.confirmed.Add(1)
	}
	sideBySide(liveStreams, func(i int) {
		streams[i].Lease = must(writer.Acquire(ctx, fmt.Sprintf("live-%d/%d", name, i)))
		for range liveEvents {
			add(i)
		}
	})
	var readers []*driftproof.Client
	for i := range c.Servers {
		readers = append(readers, c.dial(ctx, i))
	}
	read := func(i int) {
		last := streams[i].confirmed.Load()
		next := last - liveEvents + 1
		for e, err := range readers[i%len(readers)].Read(ctx, streams[i].Shard(), driftproof.ReadOptions{From: driftproof.Seq(next)}) {
			if check(err); uint64(e.Seq) != next || !bytes.Equal(e.Data, h.AppendPayload(nil, uint32(i), next-1)) {
				check(fmt.Errorf("a read of %s gave a wrong event for number %d", e.Shard, next))
			}
			next++
		}
		if next <= last {
			check(fmt.Errorf("a read of %s ended before number %d", streams[i].Shard(), next))
		}
	}
	running, cancel := context.WithCancel(ctx)
	var calls sync.WaitGroup
	calls.Go(func() {
		for due := time.Now(); running.Err() == nil; due = due.Add(time.Second / liveRate) {
			time.Sleep(time.Until(due))
			calls.Go(func() { l.time(&l.appends, due, add) })
			calls.Go(func() { l.time(&l.reads, due, read) })
		}
	})
	l.stop = func() {
		cancel()
		calls.Wait()
		for _, client := range append(readers, writer) {
			check(client.Close())
		}
	}
	return l
}

func (l *live) time(waits *[]time.Duration, due time.Time, call func(stream int)) {
	call(rand.N(liveStreams))
	l.mu.Lock()
	defer l.mu.Unlock()
	*waits = append(*waits, time.Since(due))
}

// report describes the waits since the last one.
func (l *live) report() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	describe := func(waits []time.Duration) string {
		slices.Sort(waits)
		ms := func(percent int) float64 { return 1000 * waits[(len(waits)-1)*percent/100].Seconds() }
		return fmt.Sprintf("p50 %.1f, p99 %.1f, max %.1f ms", ms(50), ms(99), ms(100))
	}
	text := fmt.Sprintf("short reads %s; appends %s", describe(l.reads), describe(l.appends))
	l.appends, l.reads = nil, nil
	return text
}
