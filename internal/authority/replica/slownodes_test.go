package replica

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestReadersLeaveASlowNode(t *testing.T) {
	pause := new(sync.RWMutex)
	r := startWithPausableSet(t, pause)
	slow := r.remoteNode(11)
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
	r.until("the status names the node", func() bool {
		return slices.Equal(r.describeSlow(r.raft.Load().View), []string{"storage node 11"})
	})
	var asked atomic.Bool
	r.bent.Store(&bentHistory{beforeRead: func(ctx context.Context, _ wire.Seq) error {
		asked.Store(ctx.Value(hostKey{}) == slow.Impatient.(bentHost).Host)
		return nil
	}})
	// On a busy machine all nodes can be slow for a moment, and then none stands out.
	reads := 0
	r.until("twelve reads in a row find the node slow", func() bool {
		before := slow.SaysSlow()
		if r.call(read("far")); !before || !slow.SaysSlow() {
			reads = 0
		} else if reads++; asked.Load() {
			t.Fatal("a read went to the slow node")
		}
		return reads == 12
	})
}
