package nodesim

import (
	"context"
	"testing"
	"time"
)

func TestAShortLeaseOutlastsItsGatewaysCutFromTheLeader(t *testing.T) {
	tellOfLinks(t, func(w *world, _ dice) {
		lease := w.acquire(w.cluster.connectTo(w.theGateway()), probeShard, 2*time.Second)
		w.sleep(2 * time.Second)
		w.cutBothWays(w.leader().host, []*host{w.theGateway().host})
		w.sleep(15 * time.Second)
		if err := lease.Err(); err != nil {
			t.Error(err)
		}
	})
}

func TestAHandoverTakesOneElectionOnceTheRoundTripHasGrown(t *testing.T) {
	tellOfLinks(t, func(w *world, _ dice) {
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
		err := w.cluster.connectTo(servers[0]).Admin().TransferLeadership(ctx, servers[len(servers)-1].id)
		if terms := w.statusAfter(4*time.Second).Term - before.Term; err != nil || terms > 1 {
			t.Errorf("it took %d elections: %v", terms, err)
		}
	})
}
