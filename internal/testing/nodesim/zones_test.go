package nodesim

import (
	"testing"
	"time"
)

// No zone has a majority, so each append must cross to another and back.
func TestDistanceCostsARoundTripAndNoElection(t *testing.T) {
	tell(t, func(w *world, d dice) {
		const roundTrip = 80 * time.Millisecond
		leader, term := w.leader(), w.cluster.status.Term
		w.locked(func() { w.setup.RoundTrip = roundTrip })
		l := w.acquire(w.cluster.connectTo(leader), probeShard, time.Minute)
		for range 20 {
			began := w.now()
			w.must(w.appendSome(d, l), "appending")
			w.assert(w.now()-began >= roundTrip, "an append took only %v", w.now()-began)
			w.sleep(500 * time.Millisecond)
		}
		w.assert(w.leader() == leader && w.cluster.status.Term == term, "the lead moved from %v in term %d", leader, term)
	})
}
