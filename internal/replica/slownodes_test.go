package replica

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestReadersLeaveASlowNode(t *testing.T) {
	pause := new(sync.RWMutex)
	r := startWithPausableSet(t, pause)
	r.nodes.mu.Lock()
	slow := r.nodes.remote[11]
	r.nodes.mu.Unlock()
	ctx, stop := context.WithCancel(r.ctx)
	var slowing sync.WaitGroup
	defer slowing.Wait()
	defer stop()
	slowing.Go(func() {
		for ctx.Err() == nil { // the waiting writes pass between two pauses
			pause.Lock()
			time.Sleep(250 * time.Millisecond)
			pause.Unlock()
		}
	})
	r.until("the node says that it is slow", func() bool {
		r.call(read("far"))
		return slow.speed.said.Load()
	})
	if names := r.describeSlow(r.standing.Load().View); !slices.Equal(names, []string{"storage node 11"}) {
		t.Errorf("the slow nodes are %q", names)
	}
	var asked atomic.Int32
	r.bent.Store(&bentHistory{beforeRead: func(ctx context.Context, _ wire.Seq) error {
		if host := ctx.Value(hostKey{}).(storage.Host); host == slow.impatient.(bentHost).Host {
			asked.Add(1)
		}
		return nil
	}})
	for range 12 {
		r.call(read("far"))
	}
	if asked.Load() > 0 {
		t.Errorf("%d reads went to the slow node", asked.Load())
	}
}
