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

// tellInZones is tell with nodes that know their zones, which lie so far apart.
func tellInZones(t *testing.T, roundTrip time.Duration, story func(w *world, d dice)) {
	tellWith(t, func(s *setup) { s.RoundTrip, s.NamedZones = roundTrip, true }, story)
}

func TestTheStatusSaysWhereEachNodeIs(t *testing.T) {
	tellInZones(t, 2*time.Millisecond, func(w *world, d dice) {
		operator{w: w, p: w.observer, c: w.cluster.connectTo(w.leader()), dice: d}.addSet(3)
		leader := w.leader()
		for i, n := range w.cluster.nodesOf(w.cluster.sets[0]) {
			w.assert(w.cluster.status.Sets[1].Nodes[i].Zone == n.zoneName(), "%v is not in its zone: %s", n, w.cluster.lastStatus())
		}
		w.locked(func() { leader.keptDown = true; leader.kill(true) })
		w.sleep(5 * time.Second)
		for _, n := range w.cluster.nodes[:w.setup.Servers+1] {
			s := w.cluster.status
			w.assert(s.DoorZones[n.addr(doorPort)] == n.zoneName() && (n.id == 0 || s.Members[n.id-1].Zone == n.zoneName()), "%v is not in its zone: %+v", n, s)
		}
	})
}
