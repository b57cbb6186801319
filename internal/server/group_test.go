package server_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
)

// A stream that changed its share when it changed its set would come out of order.
func TestAGroupSplitsEverySetAlike(t *testing.T) {
	const shards, partitions = 2048, 8
	c := startSetsCluster(t)
	admin := c.client.Admin()
	c.check(admin.PutPool(c.ctx, driftproof.Pool{Name: "p", Shards: shards, Partitions: partitions, StartPaused: true}))
	c.check(admin.PutGroup(c.ctx, driftproof.Group{Name: "g", Prefix: "p/", Shares: 2}))
	scan := func() {
		for i := range partitions {
			b, err := c.client.AcquireBlock(c.ctx, "p", i)
			c.check(err)
			var items []driftproof.Item
			for k := range b.Len() {
				items = append(items, driftproof.Item{Shard: b.First() + k})
			}
			c.check(b.Append([]byte("cursor"), items...))
			c.check(b.Release(c.ctx))
		}
	}
	scan()
	c.startStorage(11, 12, 13)
	c.addSet()
	c.healthy()
	scan()

	var mu sync.Mutex
	got, left := map[string]string{}, 2*shards
	ctx, stop := context.WithCancel(c.ctx)
	defer stop()
	c.check(c.client.Consume(ctx, "g", func(s *driftproof.Share) error {
		for page, err := range s.Pages(driftproof.PageOptions{}) {
			mu.Lock()
			for _, e := range page.Events {
				got[e.Shard] += fmt.Sprintf("%d in %d, ", e.Seq, s.Index())
			}
			if left -= len(page.Events); left == 0 || err != nil {
				stop()
			}
			mu.Unlock()
		}
		return nil
	}))
	for i := range shards {
		if events := got[fmt.Sprint("p/", i)]; events != "1 in 0, 2 in 0, " && events != "1 in 1, 2 in 1, " {
			t.Fatalf("shard %d gave %q", i, events)
		}
	}
}

// The shares have their slots in a set that is down. Set 0 takes their saves, however many, though it is drained.
func TestAStoppedSetHoldsUpNoGroupsSaves(t *testing.T) {
	const shares = 256
	c := startSetsCluster(t)
	admin := c.client.Admin()
	c.startStorage(11, 12, 13)
	c.addSet()
	c.healthy()
	c.check(admin.DrainSet(c.ctx, 0))
	c.check(admin.PutGroup(c.ctx, driftproof.Group{Name: "g", Prefix: "p/", Shares: shares}))
	c.stopStorage(11, 12, 13)
	ctx, stop := context.WithCancel(c.ctx)
	var consumer sync.WaitGroup
	defer consumer.Wait()
	defer c.client.Close() // a save that is held up would keep the consumer from stopping
	defer stop()
	consumer.Go(func() {
		_ = c.client.Consume(ctx, "g", func(s *driftproof.Share) error {
			for _, err := range s.Pages(driftproof.PageOptions{}) {
				if err != nil {
					return err
				}
			}
			return nil
		})
	})
	for share := range shares {
		c.until(fmt.Sprint("share ", share, " saves"), func() bool {
			info, err := c.client.Describe(c.ctx, fmt.Sprint("g/", share))
			return err == nil && info.Cursor != nil
		})
	}
}

// A storage node cannot tell which streams have the prefix, so the server ends its pages at the limit.
func TestAShareSeeksAndTakesSmallPagesFromAnotherNode(t *testing.T) {
	c := startSetsCluster(t)
	admin := c.client.Admin()
	c.startStorage(11, 12, 13)
	c.addSet()
	c.healthy()
	c.check(admin.PutGroup(c.ctx, driftproof.Group{Name: "g", Prefix: "p/", Shares: 1}))
	var leases []*driftproof.Lease
	for i := range 16 {
		l, err := c.client.Acquire(c.ctx, fmt.Sprint([]string{"p/", "q/"}[i%2], i))
		c.check(err)
		leases = append(leases, l)
	}
	round := func() {
		for _, l := range leases {
			_, err := l.Append(nil, make([][]byte, 5)...)
			c.check(err)
		}
	}
	round()
	time.Sleep(2 * time.Millisecond) // labels count milliseconds
	since := time.Now()
	round()
	round()
	c.check(admin.Seek(c.ctx, "g", driftproof.SeekOptions{Since: since}))

	got := map[string][]driftproof.Seq{}
	ctx, stop := context.WithCancel(c.ctx)
	defer stop()
	c.check(c.client.Consume(ctx, "g", func(s *driftproof.Share) error {
		for page, err := range s.Pages(driftproof.PageOptions{MaxEvents: 3}) {
			if err != nil || len(page.Events) > 3 {
				t.Errorf("a page has %d events and the error %v", len(page.Events), err)
			}
			for _, e := range page.Events {
				got[e.Shard] = append(got[e.Shard], e.Seq)
			}
			if page.CaughtUp {
				stop()
			}
		}
		return nil
	}))
	for i := 0; i < len(leases); i += 2 {
		if events := fmt.Sprint(got[leases[i].Shard()]); events != "[6 7 8 9 10 11 12 13 14 15]" || len(got) != len(leases)/2 {
			t.Errorf("%s gave %s, among %d streams", leases[i].Shard(), events, len(got))
		}
	}
}
