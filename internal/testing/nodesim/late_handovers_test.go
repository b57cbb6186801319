package nodesim

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

func expectOfLinks(t *testing.T, fault string, shows func(w *world) bool) {
	var shown atomic.Bool
	tellOfLinks(t, func(w *world, _ dice) { shown.Store(shows(w)) })
	if _, isChild := childSeed(t); !isChild {
		t.Skip("each run failed as expected")
	}
	knownbug.Expect(t, shown.Load(), fault)
}

func TestKnownBugAShortLeaseEndsBeforeACutOffLeaderHandsOver(t *testing.T) {
	expectOfLinks(t, "a lease of 2 s is lost if its gateway is cut off from the leader", func(w *world) bool {
		lease := w.acquire(w.cluster.connectTo(w.theGateway()), probeShard, 2*time.Second)
		w.sleep(2 * time.Second)
		w.cutBothWays(w.leader().host, []*host{w.theGateway().host})
		w.sleep(15 * time.Second)
		return lease.Err() != nil
	})
}

func TestKnownBugAHandoverFailsOnceTheRoundTripHasGrown(t *testing.T) {
	expectOfLinks(t, "a transfer takes several elections after the round trip has grown to 300 ms", func(w *world) bool {
		servers := w.cluster.serversNow()
		w.makeLeader(servers[0])
		w.sleep(3 * time.Second)
		w.locked(func() {
			w.setup.RoundTrip = 300 * time.Millisecond
			for i, n := range servers {
				n.zone = i
			}
		})
		before := w.statusAfter(40 * time.Second)
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		_ = w.cluster.connectTo(servers[0]).Admin().TransferLeadership(ctx, servers[len(servers)-1].id) // the terms tell
		return w.statusAfter(4*time.Second).Term > before.Term+1
	})
}
