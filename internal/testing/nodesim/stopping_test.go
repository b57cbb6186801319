package nodesim

import (
	"context"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
)

func TestAStoppingWorkerHandsOnTheShardOfAStuckHandler(t *testing.T) {
	tell(t, func(w *world, _ dice) {
		ctx := context.Background()
		connect := func(name string, lease time.Duration) *driftproof.Client {
			p, _ := w.newClient(name)
			return w.cluster.connect(ctx, p, driftproof.Config{Lease: lease})
		}
		a, b := connect("stopping", time.Second), connect("next", 0)
		w.must(a.Admin().PutPool(ctx, driftproof.Pool{Name: "scans", Shards: 1}), "making a pool")
		granted, unstick, returned := make(chan *driftproof.Lease, 8), make(chan struct{}), make(chan error, 1)
		working, stop := context.WithCancel(ctx)
		go func() {
			returned <- a.Work(working, "scans", func(l *driftproof.Lease) error { granted <- l; <-unstick; return nil })
		}()
		var stuck, next *driftproof.Lease
		w.within("the first grant", func() { stuck = <-granted })
		stop()
		go func() {
			w.must(b.Work(ctx, "scans", func(l *driftproof.Lease) error { granted <- l; <-l.Draining().Done(); return nil }), "working")
		}()
		w.within("the next grant", func() { next = <-granted })
		w.assert(!stuck.Held() && next.Token() > stuck.Token() && len(returned) == 0,
			"token %d follows %d, whose Held is %v; Work has returned: %v", next.Token(), stuck.Token(), stuck.Held(), len(returned) > 0)
		close(unstick)
		w.within("Work to return", func() { w.must(<-returned, "stopping") })
	})
}
