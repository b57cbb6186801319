package nodesim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
)

// Each story here has one fault of the network beside a sound majority, and demands progress while the fault lasts.

// tellOfLinks runs a story on 3 servers with TLS, whose handshakes need large packets, and on 5 without.
func tellOfLinks(t *testing.T, story func(w *world, d dice)) {
	if run, isChild := childSeed(t); isChild {
		s := setup{Servers: 3 + 2*int(run), TLS: run == 0, Keys: run == 0, Gateways: 1, NamedZones: true, Latency: time.Millisecond, Sync: time.Millisecond,
			SocketBytes: 4 << 20, WindowBytes: 1 << 20, FanIn: 4, Cores: 1, SnapshotBytes: 1 << 20, SegmentBytes: 64 << 10, ApplyBytes: 4 << 20, Lease: 10 * time.Second}
		report(t, simulate(run, s, t.TempDir(), os.Stdout, func(w *world) {
			w.stormy, w.loaded, w.net.largest = ended(), context.Background(), map[[2]*host]int{}
			w.cluster = w.found("server", s.Servers, s.Gateways, nil)
			go w.cluster.monitor(w.loaded)
			w.leader()
			story(w, newDice(run, "story"))
		}))
		return
	}
	t.Parallel()
	for run := range uint64(2) {
		if output, err := child(t.Name(), run).CombinedOutput(); err != nil {
			t.Errorf("run %d: %s\n%s", run, verdict(string(output), err), output)
		}
	}
}

func (w *world) theGateway() *node { return w.cluster.nodes[w.setup.Servers] }

// loseLargePackets is a wrong MTU between two groups of hosts, in one direction.
func (w *world) loseLargePackets(from, to []*host) {
	w.notef("large packets from %v to %v are lost", from, to)
	w.locked(func() {
		for _, a := range from {
			for _, b := range to {
				w.net.largest[[2]*host{a, b}] = 1400
			}
		}
	})
}

func (w *world) wrongMTU(some, others []*host) {
	w.loseLargePackets(some, others)
	w.loseLargePackets(others, some)
}

// hostsBut returns those of all nodes, but for some.
func (w *world) hostsBut(some ...*host) (others []*host) {
	for _, n := range w.cluster.nodes {
		if !slices.Contains(some, n.host) {
			others = append(others, n.host)
		}
	}
	return others
}

func (w *world) makeLeader(n *node) {
	admin := w.cluster.connectTo(n)
	w.must(admin.Admin().TransferLeadership(context.Background(), n.id), "moving the leadership")
	w.must(admin.Close(), "closing")
	w.leader()
}

// A steadyWorker keeps to one door, where it appends events of several packets and reads them.
type steadyWorker struct {
	w              *world
	lease          *driftproof.Lease
	appends, reads atomic.Int64
}

func (w *world) workAt(door *node) *steadyWorker {
	const shard, pause = "steady", 200 * time.Millisecond
	ctx, c := context.Background(), w.cluster.connectTo(door)
	lease, err := c.Acquire(ctx, shard)
	w.must(err, "acquiring")
	s := &steadyWorker{w: w, lease: lease}
	go func() {
		for d := newDice(0, shard); ; w.sleep(pause) {
			event := make([]byte, 3000)
			for i := range event {
				event[i] = byte(d.IntN(256))
			}
			_, err := lease.Append(nil, event)
			w.must(err, "appending")
			s.appends.Add(1)
		}
	}()
	go func() {
		for ; ; w.sleep(pause) {
			stored := s.appends.Load()
			for e, err := range c.Read(ctx, shard, driftproof.ReadOptions{Last: 1}) {
				w.assert(err == nil, "reading: %v", err)
				w.assert(int64(e.Seq) >= stored, "the last event is %d, after %d appends", e.Seq, stored)
				s.reads.Add(1)
			}
		}
	}()
	w.sleep(2 * time.Second)
	return s
}

// goesOn demands that the worker's appends and reads regain their pace in time.
func (s *steadyWorker) goesOn(within time.Duration, fault string) {
	for w, began := s.w, s.w.now(); ; {
		appends, reads := s.appends.Load(), s.reads.Load()
		w.sleep(time.Second)
		if appends, reads = s.appends.Load()-appends, s.reads.Load()-reads; min(appends, reads) >= 3 {
			return
		}
		w.assert(w.now()-began <= within, "%v after %s, there are %d appends and %d reads a second. The status: %s", within, fault, appends, reads, w.cluster.lastStatus())
	}
}

func (w *world) statusNames(cause string) {
	for began := w.now(); ; {
		status := w.statusAfter(300 * time.Millisecond)
		if status.Health != driftproof.Healthy && strings.Contains(fmt.Sprint(status.Reasons), cause) {
			return
		}
		w.assert(w.now()-began < 4*time.Second, "the status is %v for %q, and not for %q", status.Health, status.Reasons, cause)
	}
}

// dialled returns the connections that one node has made to another.
func (w *world) dialled(from, to *node) (conns []*conn) {
	w.locked(func() {
		conns = slices.DeleteFunc(slices.Clone(from.process.conns), func(c *conn) bool { return c.remote.String() != to.addr(peerPort) })
	})
	return conns
}

// oneOfEachKind returns the gateway, the leader, a follower and a storage node. The leader answers the gateway's reads.
func (w *world) oneOfEachKind() []*node {
	servers := w.cluster.serversNow()
	near := slices.IndexFunc(servers, func(n *node) bool { return n.zone == w.theGateway().zone })
	w.makeLeader(servers[near])
	return []*node{w.theGateway(), servers[near], servers[(near+1)%len(servers)], w.cluster.nodesOf(w.cluster.sets[0])[0]}
}

func TestWorkGoesOnAfterAnyOneConnectionDies(t *testing.T) {
	tellOfLinks(t, func(w *world, d dice) {
		w.withASet(d)
		nodes, worker := w.oneOfEachKind(), w.workAt(w.theGateway())
		for _, from := range nodes {
			for _, to := range nodes {
				// A connection that is made again comes last. So this order meets each, whether they are made alone or together.
				for i := len(w.dialled(from, to)) - 1; i >= 0; i-- {
					conns := w.dialled(from, to)
					c, fault := conns[i%len(conns)], fmt.Sprintf("the death of connection %d from %v to %v", i, from, to)
					w.notef("%s", fault)
					w.locked(func() { c.silent = true })
					worker.goesOn(5*time.Second, fault)
					w.within("a new connection after "+fault, func() {
						for inUse := true; inUse; w.sleep(200 * time.Millisecond) {
							w.locked(func() { inUse = !c.closed && c.unread > 0 })
						}
					})
					w.locked(func() { c.abort(); c.peer.abort() }) // or idle ones would add up to many faults
					w.sleep(time.Second)
				}
			}
		}
		w.leader()
	})
}

func TestWorkGoesOnWhileAnyOneLinkLosesLargePackets(t *testing.T) {
	tellOfLinks(t, func(w *world, d dice) {
		w.withASet(d)
		nodes, worker := w.oneOfEachKind(), w.workAt(w.theGateway())
		for _, from := range nodes {
			for _, to := range slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n == from }) {
				w.loseLargePackets([]*host{from.host}, []*host{to.host})
				for range 4 {
					worker.goesOn(7*time.Second, fmt.Sprintf("the loss of large packets from %v to %v", from, to))
				}
				w.locked(func() { clear(w.net.largest) })
				if w.leader() != nodes[1] {
					w.sleep(4 * time.Second)
					w.makeLeader(nodes[1])
				}
			}
		}
	})
}

func TestALeaderThatNoGatewayReachesGivesWay(t *testing.T) {
	tellOfLinks(t, func(w *world, _ dice) {
		worker, leader := w.workAt(w.theGateway()), w.leader()
		w.must(w.cluster.connectTo(leader).Admin().PreferZones(context.Background(), leader.zoneName()), "preferring a zone")
		w.cutBothWays(leader.host, []*host{w.theGateway().host})
		worker.goesOn(6*time.Second, "the cut")
		before, after := w.statusAfter(time.Second), w.statusAfter(15*time.Second)
		w.assert(after.Term == before.Term, "the term went on from %d to %d", before.Term, after.Term)
	})
}

func TestALeaderThatNoBundleReachesGivesWay(t *testing.T) {
	tellOfLinks(t, func(w *world, _ dice) {
		worker, leader := w.workAt(w.theGateway()), w.leader().host
		w.wrongMTU([]*host{leader}, w.hostsBut(leader))
		worker.goesOn(6*time.Second, "the wrong MTU")
	})
}

func TestTheLeadLeavesTwoServersWhoseEntriesReachOnlyEachOther(t *testing.T) {
	tellOfLinks(t, func(w *world, _ dice) {
		servers := w.cluster.serversNow()
		w.makeLeader(servers[0])
		worker, minority, majority := w.workAt(w.theGateway()), []*host{}, []*host{}
		for i, n := range servers {
			if i < len(servers)/2 {
				minority = append(minority, n.host)
			} else {
				majority = append(majority, n.host)
			}
		}
		w.wrongMTU(minority, majority)
		worker.goesOn(5*time.Second, "the wrong MTU")
	})
}

func TestALeaderThatCanOpenNoConnectionGivesWay(t *testing.T) {
	tellOfLinks(t, func(w *world, d dice) {
		w.withASet(d)
		worker, next := w.workAt(w.theGateway()), w.cluster.serversNow()[int(w.leader().id)%w.setup.Servers]
		w.sleep(3 * time.Second)
		w.locked(func() { next.noTCP = true })
		w.must(w.cluster.connectTo(next).Admin().TransferLeadership(context.Background(), next.id), "moving the leadership")
		w.sleep(2 * time.Second)
		worker.goesOn(5*time.Second, "the firewall")
	})
}

func TestALeaderWhoseLedgerReachesNoNodeGivesWay(t *testing.T) {
	tellOfLinks(t, func(w *world, d dice) {
		w.withASet(d)
		nodes := w.oneOfEachKind()
		w.makeLeader(nodes[2]) // which answers no reads
		worker := w.workAt(w.theGateway())
		w.withholdLedgers(nodes[2])
		worker.goesOn(8*time.Second, "the loss of the ledger")
	})
}

// withholdLedgers leaves a server the connections for its polls, and no other to the nodes of a set.
func (w *world) withholdLedgers(leader *node) {
	var conns []*conn
	for _, n := range w.cluster.nodesOf(w.cluster.sets[0]) {
		conns = append(conns, w.dialled(leader, n)...)
		w.locked(func() { w.net.largest[[2]*host{leader.host, n.host}] = 0 })
	}
	w.sleep(500 * time.Millisecond)
	w.locked(func() {
		clear(w.net.largest)
		leader.noTCP = true
		for _, c := range conns {
			c.silent = len(c.flying) > 3 // a poll waits for its answer, and the ledger does not
		}
	})
}

func TestALeaderThatCannotReachADrainedSetGivesWay(t *testing.T) {
	tellOfLinks(t, func(w *world, d dice) {
		admin := operator{w: w, p: w.observer, c: w.cluster.connectTo(w.leader()), dice: d}
		admin.addSet(3)
		admin.drain(1)
		leader, set := w.leader(), w.hostsBut()[w.setup.Servers+1:]
		w.cutBothWays(leader.host, set)
		before := w.statusAfter(8 * time.Second)
		w.assert(before.Leader != leader.id, "it still leads")
		for _, n := range w.cluster.serversNow() {
			w.cutBothWays(n.host, set)
		}
		after := w.statusAfter(15 * time.Second)
		w.assert(after.Term == before.Term, "with the set out of everyone's reach, the term went from %d to %d", before.Term, after.Term)
	})
}

func TestNeitherReadsNorTheLeadGoToAServerThatCannotReachASet(t *testing.T) {
	tellOfLinks(t, func(w *world, d dice) {
		set := w.withASet(d)
		nodes := w.oneOfEachKind()
		near := nodes[1]
		w.makeLeader(nodes[2])
		worker := w.workAt(w.theGateway())
		w.cutBothWays(near.host, set)
		worker.goesOn(3*time.Second, "the cut")
		w.statusNames(fmt.Sprintf("server %d: no node of set 1 answers its reads", near.id))

		before := w.statusAfter(0)
		w.must(w.cluster.connectTo(nodes[2]).Admin().PreferZones(context.Background(), near.zoneName()), "preferring a zone")
		after := w.statusAfter(10 * time.Second)
		w.assert(after.Term == before.Term, "the term went from %d to %d", before.Term, after.Term)
		worker.goesOn(0, "a long cut")
	})
}

func TestTheStatusNamesALinkThatNoMoveOfTheLeadCanMend(t *testing.T) {
	tellOfLinks(t, func(w *world, d dice) {
		set, leader := w.withASet(d), w.leader()
		w.workAt(leader)
		for _, n := range w.cluster.serversNow() {
			if n != leader {
				w.cutBothWays(n.host, set)
			}
		}
		w.sleep(3 * time.Second)
		w.cutBothWays(leader.host, []*host{w.theGateway().host})
		w.sleep(3 * time.Second)
		w.statusNames("reaches another server, but not the leader")
		w.withholdLedgers(leader)
		w.sleep(3 * time.Second)
		w.statusNames("does not hear from the leader which appends were accepted")
	})
}

func TestASetDoesNotCountAsStoppedOnceItsRoundTripGrows(t *testing.T) { tellOfResets(t, 2*time.Second) }

// The second reset strikes the connections that the first has made necessary, before they have carried an answer.
func TestASetDoesNotCountAsStoppedWhenNewConnectionsAreReset(t *testing.T) {
	tellOfResets(t, 2*time.Second, 750*time.Millisecond)
}

// Each try of some status is reset during its handshake, whenever that status began.
func TestASetDoesNotCountAsStoppedWhenEveryTryOfAStatusIsReset(t *testing.T) {
	tellOfResets(t, 2*time.Second, 500*time.Millisecond, 500*time.Millisecond, 500*time.Millisecond, 500*time.Millisecond, 500*time.Millisecond)
}

func TestASetThatResetsEveryConnectionCountsAsStopped(t *testing.T) {
	tellOfLinks(t, func(w *world, d dice) {
		w.resetFarSet(w.withASet(d), append([]time.Duration{2 * time.Second}, slices.Repeat([]time.Duration{500 * time.Millisecond}, 16)...))
		status := w.statusAfter(0)
		w.assert(status.Health == driftproof.Down, "the status is %v: %q", status.Health, status.Reasons)
	})
}

func tellOfResets(t *testing.T, pauses ...time.Duration) {
	tellOfLinks(t, func(w *world, d dice) {
		set, before := w.withASet(d), w.statusAfter(time.Second)
		w.resetFarSet(set, pauses)
		for range 40 {
			status := w.statusAfter(300 * time.Millisecond)
			w.assert(status.Health != driftproof.Down && status.Term == before.Term, "in term %d, the status is %v: %q", status.Term, status.Health, status.Reasons)
		}
	})
}

// resetFarSet moves a set far away, and resets all its connections after each pause.
func (w *world) resetFarSet(set []*host, pauses []time.Duration) {
	w.locked(func() {
		w.setup.RoundTrip = 300 * time.Millisecond
		for _, h := range w.net.hosts {
			if h.zone = 0; slices.Contains(set, h) {
				h.zone = 1
			}
		}
	})
	for _, pause := range pauses {
		w.sleep(pause)
		w.locked(func() { // so that each poll needs a new connection
			for _, h := range set {
				for _, c := range h.process.conns {
					c.abort()
					c.peer.abort()
				}
			}
		})
	}
}

func TestADoorThatIsCutFromAQuietSetIsSoonLeft(t *testing.T) {
	tellOfLinks(t, func(w *world, d dice) {
		set, h := w.withASet(d), w.nextHolder(time.Minute, 1)
		w.sleep(2 * time.Second)
		w.store(d, h.Lease)
		w.cutBothWays(w.theGateway().host, set)
		began := w.now()
		w.store(d, h.Lease)
		// The leader calls the door slow after 1.4 s, and its clients spread their moves over a second.
		w.assert(w.now()-began < 3*time.Second, "an append through the gateway took %v", w.now()-began)
	})
}

func TestTheLeadDoesNotFollowAGatewayIntoAZoneWithAWrongMTU(t *testing.T) {
	tellOfLinks(t, func(w *world, _ dice) {
		ctx, servers, gateway := context.Background(), w.cluster.serversNow(), w.theGateway()
		w.makeLeader(servers[2])
		lease, err := w.cluster.connectTo(gateway).Acquire(ctx, "stuck")
		w.must(err, "acquiring")
		w.sleep(4 * time.Second)
		zone, event := []*host{servers[0].host, gateway.host}, make([]byte, 3000)
		w.wrongMTU(zone, w.hostsBut(zone...))
		_, _ = rand.NewChaCha8([32]byte{}).Read(event)
		w.must(lease.Send(ctx, nil, event), "sending")
		for range 30 {
			w.assert(w.statusAfter(300*time.Millisecond).Leader != servers[0].id, "the zone's server leads")
		}
	})
}

func TestRestartsNeitherMoveTheLeadNorHaveTheNetworkBlamed(t *testing.T) {
	tellOfLinks(t, func(w *world, d dice) {
		w.withASet(d)
		nodes := w.oneOfEachKind()
		w.makeLeader(nodes[2]) // far from the gateway
		before := w.statusAfter(time.Second)
		w.locked(func() { w.setup.RoundTrip = 100 * time.Millisecond })
		for _, n := range []*node{nodes[0], nodes[3]} {
			w.locked(func() { n.keptDown = true; n.kill(false) })
			w.sleep(5 * time.Second)
			w.locked(func() { n.keptDown = false })
			for range 30 {
				status := w.statusAfter(200 * time.Millisecond)
				w.assert(status.Term == before.Term && !strings.Contains(fmt.Sprint(status.Reasons), "network"), "in term %d, the status says %q", status.Term, status.Reasons)
			}
			w.leader()
		}
	})
}
