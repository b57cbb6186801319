package client_test

import (
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

func TestTheHookHearsOfEachStoredEventOnce(t *testing.T) {
	ctx, cluster := start(t, driftprooftest.Options{})
	var mu sync.Mutex
	heard, began := map[string]int{}, time.Now()
	c := cluster.Client(longLease, func(c *driftproof.Config) {
		c.OnWait = func(w driftproof.Wait) {
			mu.Lock()
			defer mu.Unlock()
			if heard[w.Name] += w.Events; w.Took <= 0 || w.Took > time.Since(began) {
				t.Errorf("the hook got %+v", w)
			}
		}
	})
	check(t, c.Admin().PutInbox(ctx, driftproof.Inbox{Name: "in", Partitions: 2}))
	check(t, c.Admin().PutPool(ctx, driftproof.Pool{Name: "pool", Shards: 2, Partitions: 1, StartPaused: true}))
	lease, block := must(c.Acquire(ctx, "dock"))(t), must(c.AcquireBlock(ctx, "pool", 0))(t)
	producer := must(c.NewProducer(ctx, "in", driftproof.ProducerOptions{}))(t)
	for n := range 100 {
		check(t, lease.Send(ctx, nil, event(n), event(n)))
		check(t, block.Send(ctx, event(n), driftproof.Item{Shard: n % 2, Data: event(n)}))
		check(t, producer.Send(ctx, driftproof.Message{Data: event(n)}, driftproof.Message{}, driftproof.Message{}))
	}
	eventually(t, "the hook has heard of all", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return maps.Equal(heard, map[string]int{"dock": 200, "pool/block/0": 100, "in": 300})
	})
}
