package nodesim

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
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

// blackOut cuts the power of a zone's nodes until restore is called.
func (w *world) blackOut(zone int) (restore func()) {
	keepDown := func(down bool) {
		w.locked(func() {
			for _, n := range w.cluster.nodesThat(func(n *node) bool { return n.zone == zone }) {
				if n.keptDown = down; down {
					n.kill(true)
				}
			}
		})
	}
	keepDown(true)
	return func() { keepDown(false) }
}

// homes is a cluster whose leader has moved to the first of two preferred zones.
type homes struct {
	w                   *world
	admin               driftproof.Admin
	home, second, third *node
	term                uint64
}

func (w *world) preferOtherZones() *homes {
	first, ctx := w.leader(), context.Background()
	others := slices.DeleteFunc(w.cluster.serversNow()[:zones], func(n *node) bool { return n.zone == first.zone })
	h := &homes{w, w.cluster.connectTo(first).Admin(), others[0], others[1], first, w.cluster.status.Term}
	w.assert(errors.Is(h.admin.PreferZones(ctx, "mistyped"), driftproof.ErrNotFound), "a zone with no server was taken")
	w.must(h.admin.PreferZones(ctx, h.home.zoneName(), h.second.zoneName()), "preferring")
	h.movesOnceTo(h.home, 6*time.Second)
	return h
}

func (h *homes) movesTo(n *node, within time.Duration) {
	h.w.sleep(within)
	s, err := h.admin.Status(context.Background())
	h.w.assert(err == nil && s.Leader != 0 && s.Members[s.Leader-1].Zone == n.zoneName() && len(s.Slow) == 0, "zone %s does not lead: %+v, %v", n.zoneName(), s, err)
	h.term = s.Term
}

func (h *homes) movesOnceTo(n *node, within time.Duration) {
	before := h.term
	h.movesTo(n, within)
	h.w.assert(h.term == before+1, "the move to zone %s took %d elections", n.zoneName(), h.term-before)
}

func (h *homes) serversIn(zone int) []*host {
	return hostsOf(slices.DeleteFunc(h.w.cluster.serversNow(), func(n *node) bool { return n.zone != zone }))
}

func TestTheLeadGoesHomeAndReturnsThere(t *testing.T) {
	tellInZones(t, 80*time.Millisecond, func(w *world, _ dice) {
		// A power cut loses what is on its way. That must arrive first, or a longer log could decide the election.
		const onItsWay = 50 * time.Millisecond
		h := w.preferOtherZones()
		dying := h.serversIn(h.home.zone)
		w.locked(func() {
			for _, server := range dying {
				server.process.pauses++
			}
		})
		w.sleep(onItsWay)
		restore := w.blackOut(h.home.zone)
		h.movesOnceTo(h.second, 3*time.Second-onItsWay)
		restore()
		w.leader()
		h.movesOnceTo(h.home, 15*time.Second)
	})
}

func TestTheLeadGoesOnToTheSecondZoneIfTheThirdHasTheLongestLog(t *testing.T) {
	tellInZones(t, 80*time.Millisecond, func(w *world, _ dice) {
		h := w.preferOtherZones()
		w.sleep(8 * time.Second) // the documented pause between two moves
		for _, server := range h.serversIn(h.home.zone) {
			w.sever(server, h.serversIn(h.second.zone)...)
		}
		w.must(h.admin.PutPool(context.Background(), driftproof.Pool{Name: pool, Shards: 1}), "committing an entry")
		w.blackOut(h.home.zone)
		h.movesTo(h.third, 3*time.Second) // whose two servers may split the vote
		h.movesOnceTo(h.second, 3*time.Second)
	})
}

func TestAChangeThatWouldDependOnAZoneIsRefused(t *testing.T) {
	tellInZones(t, 2*time.Millisecond, func(w *world, d dice) {
		ctx, leader := context.Background(), w.leader()
		o := operator{w: w, p: w.observer, c: w.cluster.connectTo(leader), dice: d}
		o.addSet(3)
		w.leader()
		admin, set := o.c.Admin(), w.cluster.sets[0]
		refused := func(err error) {
			w.assert(errors.Is(err, driftproof.ErrRefused) && strings.Contains(err.Error(), "--any-zone"), "the answer was %v", err)
		}
		needs := func(id, zones int) {
			w.within("the status to name the zones", func() {
				o.awaitStatus(func(s driftproof.Status) bool {
					return s.Health == driftproof.Healthy && min(len(s.Sets[id].NeededZones), 1) == zones
				})
			})
		}
		elsewhere := func(among []*node, than *node) uint64 {
			return among[slices.IndexFunc(among, func(n *node) bool { return n.zone != than.zone })].id
		}
		needs(0, 0)
		needs(1, 0)

		spare := w.cluster.newStorageNode(set)
		w.sleep(time.Second)
		old, node := elsewhere(w.cluster.nodesOf(set), spare), spare.asStorageNode()
		_, err := admin.ReplaceStorageNode(ctx, old, node)
		refused(err)
		_, err = admin.AnyZone().ReplaceStorageNode(ctx, old, node)
		w.must(err, "replacing")
		needs(1, 1)

		servers, added := w.cluster.serversNow(), w.cluster.newServer()
		w.locked(func() { added.zone = servers[0].zone })
		added.launch()
		w.sleep(time.Second)
		refused(admin.AddMemberFor(ctx, elsewhere(servers, added), driftproof.Member{ID: added.id, PeerAddr: added.addr(peerPort), DoorAddr: added.addr(doorPort)}))
		refused(admin.RemoveMember(ctx, elsewhere(servers, leader)))
		w.must(admin.AnyZone().RemoveMember(ctx, elsewhere(servers, leader)), "removing")
		needs(0, 1)
	})
}

func TestAFarStorageNodeCatchesUpInAFewRoundTrips(t *testing.T) {
	tellWith(t, func(s *setup) { s.RoundTrip, s.WindowBytes = 160*time.Millisecond, 64<<20 }, func(w *world, d dice) {
		o := operator{w: w, p: w.observer, c: w.cluster.connectTo(w.leader()), dice: d}
		o.addSet(3)
		o.drain(0)
		away, l := w.cluster.nodesOf(w.cluster.sets[0])[0], w.acquire(o.c, probeShard, time.Minute)
		w.leader()
		w.locked(func() { away.keptDown = true; away.kill(false) })
		for range 250 { // bundles at least, which would take 5 s at eight in a round trip
			w.store(d, l)
		}
		w.locked(func() { away.keptDown = false })
		for dead := true; dead; w.sleep(10 * time.Millisecond) {
			w.locked(func() { dead = away.process.dead })
		}
		back := w.now()
		w.leader()
		w.assert(w.now()-back < 5*time.Second && len(w.cluster.status.Slow) == 0, "it took %v, and %v are slow", w.now()-back, w.cluster.status.Slow)
	})
}

// A stale read needs no barrier, so it takes a round trip only if it goes to a server elsewhere.
func TestAGatewayReadsFromTheNearestServer(t *testing.T) {
	const roundTrip = 80 * time.Millisecond
	tellWith(t, func(s *setup) { s.RoundTrip = roundTrip }, func(w *world, d dice) {
		gateway := w.cluster.nodes[w.setup.Servers]
		w.locked(func() { w.observer.host.zone = gateway.zone })
		c := w.cluster.connectTo(gateway)
		w.probe(d, c)
		w.sleep(5 * time.Second)
		for range 10 {
			began, events := w.now(), 0
			for _, err := range c.Read(context.Background(), probeShard, driftproof.ReadOptions{Stale: true}) {
				w.must(err, "reading")
				events++
			}
			w.assert(events > 0 && w.now()-began < roundTrip, "a read of %d events took %v", events, w.now()-began)
		}
	})
}
