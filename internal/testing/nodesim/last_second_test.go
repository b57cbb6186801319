package nodesim

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

// TestAnIdleSetBootsLateAndTheRightDisksReturn has the same faults, but gives the storage nodes time.
func TestKnownBugStorageNodesThatCrashForgetTheLastCommits(t *testing.T) {
	var lost atomic.Bool
	tellWith(t, func(s *setup) { s.Gateways = 0 }, func(w *world, d dice) {
		nodes, admin := w.withAnIdleSet(d), w.cluster.connectTo(w.leader()).Admin()
		w.sleep(2500 * time.Millisecond)
		for _, n := range nodes { // or else a save may just happen to come between the commit and the power cut
			w.locked(func() { n.data.syncDelay = 50 * time.Millisecond })
		}
		putBack := w.imageServers(true)
		w.must(admin.PutPool(context.Background(), driftproof.Pool{Name: "lost", Shards: 1}), "making a pool")
		var start func()
		w.locked(func() { start = w.powerOff(nodes...); putBack() })
		start()
		ctx, cancel := clock.WithTimeout(context.Background(), w.observer, 20*time.Second)
		defer cancel()
		pools, err := admin.Pools(ctx)
		lost.Store(err == nil && len(pools) == 0)
	})
	if _, isChild := childSeed(t); !isChild {
		t.Skip("each run failed as expected")
	}
	knownbug.Expect(t, lost.Load(), "a confirmed command is lost, though the storage nodes' disks did not go back")
}
