package nodesim

import (
	"context"
	"testing"
	"time"
)

func TestADoorThatAloneCannotReachASetIsSoonLeft(t *testing.T) {
	tellWith(t, func(s *setup) { s.PathTrouble = 0 }, func(w *world, d dice) {
		set, h := w.withASet(d), w.nextHolder(time.Minute, 1)
		other, done := w.acquire(w.cluster.connectTo(w.leader()), busyShard, time.Minute), make(chan struct{})
		busy, stop := context.WithCancel(context.Background())
		go func() {
			defer close(done)
			for d := newDice(0, "other"); busy.Err() == nil; w.sleep(50 * time.Millisecond) {
				w.must(w.appendSome(d, other), "appending")
			}
		}()
		w.store(d, h.Lease)
		heal, began := w.cutBothWays(w.cluster.nodes[w.setup.Servers].host, set), w.now()
		w.store(d, h.Lease)
		w.assert(w.now()-began < 3*time.Second/2, "an append through the gateway took %v", w.now()-began)
		stop()
		<-done
		heal()
		w.leader()
	})
}
