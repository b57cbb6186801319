package server_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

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
