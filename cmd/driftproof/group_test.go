package main

import (
	"context"
	"flag"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

var groupRounds = flag.Int("group-rounds", 4, "how many nodes TestAGroupNeitherSkipsNorRepeatsWhileNodesFail strikes")

// billing checks that each stream's events come once and in order, from since on.
type billing struct {
	t     *testing.T
	mu    sync.Mutex
	last  map[string]driftproof.Seq
	since time.Time
	// all counts the events, and byMilli those with each time label.
	all     int
	byMilli map[int64]int
}

func (b *billing) handle(s *driftproof.Share) error {
	for page, err := range s.Pages(driftproof.PageOptions{}) {
		if err != nil {
			return err
		}
		b.mu.Lock()
		for _, e := range page.Events {
			if last, known := b.last[e.Shard]; (known || b.since.IsZero()) && e.Seq != last+1 || e.Time.Before(b.since) {
				b.t.Errorf("%s gave event %d of %v after event %d", e.Shard, e.Seq, e.Time, last)
			}
			b.last[e.Shard] = e.Seq
			b.byMilli[e.Time.UnixMilli()]++
		}
		b.all += len(page.Events)
		b.mu.Unlock()
	}
	return nil
}

func (b *billing) await(events int) {
	b.t.Helper()
	eventually(b.t, "the group has every event", func() bool {
		b.mu.Lock()
		defer b.mu.Unlock()
		return b.all == events
	})
}

// No consumer fails, and the leases outlast every fault, so each handover must be exact.
func TestAGroupNeitherSkipsNorRepeatsWhileNodesFail(t *testing.T) {
	const shards, partitions, batch = 4096, 4, 500
	s, c := openCluster(t, local.Config{Servers: 3, StorageSets: 1})
	dial := func() *driftproof.Client {
		client := must(driftproof.Dial(t.Context(), driftproof.Config{Addrs: c.Addrs(), Lease: patience}))
		t.Cleanup(func() { _ = client.Close() })
		return client
	}
	admin := dial().Admin()
	must(admin.AddSet(t.Context(), storageNode(c.Storage[0]), storageNode(c.Storage[1]), storageNode(c.Storage[2])))
	s.ok("pool", "create", "scans", "--shards", "4096", "--partitions", "4", "--paused")
	must(0, admin.PutGroup(t.Context(), driftproof.Group{Name: "g", Prefix: "scans/", Shares: 8, RebalanceDelay: time.Millisecond}))

	writing, stopWriting := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	var batches [partitions]int
	for i := range partitions {
		block := must(dial().AcquireBlock(t.Context(), "scans", i))
		writers.Go(func() {
			for items := make([]driftproof.Item, batch); writing.Err() == nil; time.Sleep(20 * time.Millisecond) {
				for k := range items {
					items[k] = driftproof.Item{Shard: block.First() + (batches[i]*37+k*k)%(shards/partitions), Data: []byte("Rotterdam")}
				}
				must(0, block.Append([]byte("cursor"), items...))
				batches[i]++
			}
		})
	}
	join := func(b *billing) (leave func()) {
		ctx, stop := context.WithCancel(t.Context())
		client, done := dial(), make(chan error, 1)
		go func() { done <- client.Consume(ctx, "g", b.handle) }()
		return func() { stop(); must(0, <-done) }
	}
	newBilling := func(since time.Time) *billing {
		return &billing{t: t, since: since, last: map[string]driftproof.Seq{}, byMilli: map[int64]int{}}
	}

	live := newBilling(time.Time{})
	leave, nodes := join(live), c.Nodes()
	var middle time.Time
	for round := range *groupRounds {
		if round == *groupRounds/2 {
			middle = time.Now().Truncate(time.Millisecond)
		}
		n, next := nodes[round*5%len(nodes)], join(live)
		if time.Sleep(300 * time.Millisecond); round/3%2 == 0 {
			n.Kill()
			leave()
			must(0, n.Start(t.Context()))
		} else {
			must(0, n.Signal(syscall.SIGSTOP))
			time.AfterFunc(time.Second, func() { _ = n.Signal(syscall.SIGCONT) })
			leave()
		}
		leave = next
		s.healthy()
	}
	stopWriting()
	writers.Wait()
	written := 0
	for _, n := range batches {
		written += n * batch
	}
	live.await(written)
	leave()

	later := 0
	for milli, n := range live.byMilli {
		if milli >= middle.UnixMilli() {
			later += n
		}
	}
	must(0, admin.Seek(t.Context(), "g", driftproof.SeekOptions{Since: middle}))
	again := newBilling(middle)
	leave = join(again)
	c.Servers[0].Kill()
	again.await(later)
	leave()
	t.Logf("%d events came once, and %d again after the seek", written, later)
}
