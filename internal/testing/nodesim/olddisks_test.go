package nodesim

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const halted = "has seen a commit"

func (w *world) awaitStatus(words string) {
	w.within("a status that says: "+words, func() {
		for !strings.Contains(w.cluster.lastStatus(), words) {
			w.sleep(100 * time.Millisecond)
		}
	})
}

// imageServers copies the servers' disks. putBack reboots them from the copies, and needs world.mu.
func (w *world) imageServers(withRecords bool) (putBack func()) {
	return w.imageOf(w.cluster.serversNow(), withRecords)
}

func (w *world) imageOf(servers []*node, withRecords bool) (putBack func()) {
	var steps []func()
	w.locked(func() {
		for _, n := range servers {
			data, record := n.data.Clone(), n.record.Clone()
			steps = append(steps, func() {
				n.kill(true)
				if n.data = (&drive{Mem: data}); withRecords {
					n.record = &drive{Mem: record}
				}
			})
		}
	})
	return all(steps...)
}

// powerOff cuts some nodes' power, and needs world.mu.
func (w *world) powerOff(nodes ...*node) (start func()) {
	for _, n := range nodes {
		n.keptDown = true
		n.kill(true)
	}
	return func() {
		for _, n := range nodes {
			w.locked(func() { n.keptDown = false })
		}
	}
}

func (w *world) putPool(name string) error {
	return w.cluster.connectTo(w.cluster.serversNow()[0]).Admin().PutPool(context.Background(), driftproof.Pool{Name: name, Shards: 1})
}

func (w *world) expectNoCommit() {
	go func() { w.assert(w.putPool("on-old-disks") != nil, "a command was committed on the old disks") }()
}

func (w *world) withAnIdleSet(d dice) []*node {
	operator{w: w, p: w.observer, c: w.cluster.connectTo(w.leader()), dice: d}.addSet(3)
	w.leader()
	return w.cluster.nodesOf(w.cluster.sets[0])
}

func (w *world) gateway() *node { return w.cluster.nodes[w.setup.Servers] }

func TestOnlyTheRecordsKnowThatAllDisksWentBack(t *testing.T) {
	tell(t, func(w *world, _ dice) {
		putBack := w.imageServers(false)
		w.must(w.putPool("lost"), "making a pool")
		w.sleep(200 * time.Millisecond)
		w.locked(func() { w.powerOff(w.gateway()); putBack() })
		w.expectNoCommit()
		w.awaitStatus("vouch for the disks that went back")
		w.sleep(5 * time.Second)
	})
}

func TestTheRecordsKnowOfACommitAsSoonAsItIsConfirmed(t *testing.T) {
	tellWith(t, func(s *setup) { s.Gateways = 0 }, func(w *world, _ dice) {
		admin := w.cluster.connectTo(w.leader()).Admin()
		w.must(admin.PutPool(context.Background(), driftproof.Pool{Name: "kept", Shards: 1}), "making a pool")
		w.sleep(10 * time.Millisecond)
		putBack := w.imageServers(false)
		w.must(admin.PutPool(context.Background(), driftproof.Pool{Name: "lost", Shards: 1}), "making a pool")
		w.locked(putBack)
		ctx, cancel := clock.WithTimeout(context.Background(), w.observer, 20*time.Second)
		defer cancel()
		if pools, err := admin.Pools(ctx); err == nil { // the records can make up for one write
			w.assert(len(pools) == 2, "the cluster goes on with the pools %v", pools)
		} else {
			w.expectNoCommit()
			w.awaitStatus(lostWrites)
			w.sleep(5 * time.Second)
		}
	})
}

func TestTheStatusNamesARecordThatHangs(t *testing.T) {
	tell(t, func(w *world, _ dice) {
		n := w.leader()
		w.locked(func() { n.record.syncDelay = 8 * time.Second })
		w.must(w.putPool("new"), "making a pool")
		w.awaitStatus("cannot write its record")
		w.locked(func() { n.record.syncDelay = 0 })
		w.leader()
	})
}

func TestOnlyAGatewayThatDialsLateKnowsThatAllDisksWentBack(t *testing.T) {
	tell(t, func(w *world, _ dice) {
		putBack := w.imageServers(true)
		w.sleep(time.Second)
		heal := w.mute(w.gateway().host)
		w.locked(putBack)
		w.expectNoCommit()
		w.sleep(time.Second)
		heal()
		w.awaitStatus(halted)
	})
}

func TestOnlyASetThatTheOldDisksLackKnowsThatTheyWentBack(t *testing.T) {
	tell(t, func(w *world, d dice) {
		putBack := w.imageServers(true)
		w.withAnIdleSet(d)
		w.locked(func() { w.powerOff(w.gateway()); putBack() })
		w.expectNoCommit()
		w.awaitStatus(halted)
	})
}

// hideTheNextReboot keeps the other nodes' connections to the servers from being reset, and sets the clocks at the edges of the drift
// bound. So those nodes are as late as they can be in calling again. It needs world.mu.
func (w *world) hideTheNextReboot() {
	for _, n := range w.cluster.nodes {
		if !n.isServer() {
			n.process.setClock(0, 0.9)
			continue
		}
		n.process.conns = slices.DeleteFunc(n.process.conns, func(c *conn) bool {
			c.silent = c.peer.process != w.observer
			return c.silent
		})
	}
	w.keepServersAt(1.1)
}

func TestOnlyAGatewayWhoseLinksMustTimeOutKnowsThatAllDisksWentBack(t *testing.T) {
	tell(t, func(w *world, _ dice) {
		putBack := w.imageServers(true)
		w.must(w.putPool("lost"), "making a pool")
		w.sleep(time.Second)
		w.locked(func() { w.hideTheNextReboot(); putBack() })
		w.expectNoCommit()
		w.awaitStatus(halted)
	})
}

func TestOnlyAnUnlistedSetWhoseCallsMustTimeOutKnowsThatAllDisksWentBack(t *testing.T) {
	tell(t, func(w *world, d dice) {
		putBack := w.imageServers(true)
		w.withAnIdleSet(d)
		w.sleep(2*time.Second + d.upTo(time.Second))
		w.locked(func() { w.powerOff(w.gateway()); w.hideTheNextReboot(); putBack() })
		w.expectNoCommit()
		w.awaitStatus(halted)
	})
}

func TestOnlyANodeThatIsSlowToAnswerKnowsThatAllDisksWentBack(t *testing.T) {
	tell(t, func(w *world, d dice) {
		nodes := w.withAnIdleSet(d)
		var start func()
		w.locked(func() { w.powerOff(w.gateway()); start = w.powerOff(nodes[1:]...) })
		w.sleep(time.Second)
		putBack := w.imageServers(true)
		w.must(w.putPool("lost"), "making a pool")
		w.sleep(2 * time.Second)
		heal := w.mute(nodes[0].host)
		w.locked(putBack)
		start()
		w.expectNoCommit()
		w.sleep(15 * time.Second)
		heal()
		w.awaitStatus(halted)
	})
}

// One server misses the last commits, and keeps its witness. It has the freshest log once the others have gone back.
func tellOfALeaderThatDidNotReboot(t *testing.T, isolate func(w *world, n *node) (end func()), whoKnows func(w *world, d dice) (late func() (end func()))) {
	tellWith(t, func(s *setup) { s.Servers = 3 }, func(w *world, d dice) {
		late := whoKnows(w, d)
		stays, servers := w.leader(), w.cluster.serversNow()
		others := slices.DeleteFunc(slices.Clone(servers), func(n *node) bool { return n == stays })
		putBack := w.imageOf(others, true)
		w.must(w.putPool("kept"), "making a pool")
		rejoin := isolate(w, stays)
		w.sleep(2 * time.Second)
		w.must(w.cluster.connectTo(others[0]).Admin().PutPool(context.Background(), driftproof.Pool{Name: "lost", Shards: 1}), "making a pool")
		w.sleep(3 * time.Second)
		end := late()
		watch := w.watchLeaders()
		w.locked(putBack)
		rejoin()
		w.within("the election of the server that did not reboot", func() {
			for elected := uint64(0); elected != stays.id && !strings.Contains(w.cluster.lastStatus(), halted); w.sleep(100 * time.Millisecond) {
				if elected = uint64(watch.leader.Swap(0)); elected != 0 && elected != stays.id {
					w.sleep(50 * time.Millisecond) // so that the logs are equal again
					start := stopProcess(w, servers[elected-1])
					w.sleep(time.Second)
					start()
				}
			}
		})
		w.expectNoCommit()
		end()
		w.awaitStatus(halted)
	})
}

func stopProcess(w *world, n *node) (start func()) {
	w.locked(func() { n.keptDown = true; n.kill(false) })
	return func() { w.locked(func() { n.keptDown = false }) }
}

func cutFromServers(w *world, n *node) (heal func()) {
	var hosts []*host
	for _, other := range w.cluster.serversNow() {
		if other != n {
			hosts = append(hosts, other.host)
		}
	}
	return w.cutBothWays(n.host, hosts)
}

func aLateSet(w *world, d dice) func() func() {
	nodes := w.withAnIdleSet(d)
	return func() func() {
		var start func()
		w.locked(func() { w.powerOff(w.gateway()); start = w.powerOff(nodes...) })
		return func() { w.sleep(20 * time.Second); start() }
	}
}

func TestALeaderThatOnlyRestartedWaitsForTheSetsIfItsVotersRebooted(t *testing.T) {
	tellOfALeaderThatDidNotReboot(t, stopProcess, aLateSet)
}

func TestALeaderThatWasOnlyCutOffWaitsForTheSetsIfItsVotersRebooted(t *testing.T) {
	tellOfALeaderThatDidNotReboot(t, cutFromServers, aLateSet)
}

func TestALeaderThatWasOnlyCutOffAsksAGatewayThatKeptItsLink(t *testing.T) {
	tellOfALeaderThatDidNotReboot(t, cutFromServers, func(*world, dice) func() func() {
		return func() func() { return func() {} }
	})
}

// The set has never stored an event, and loses power too. The gateway meets only the old disks, through several elections.
func TestAnIdleSetBootsLateAndTheRightDisksReturn(t *testing.T) {
	tell(t, func(w *world, d dice) {
		nodes := w.withAnIdleSet(d)
		w.sleep(2 * time.Second)
		putBack := w.imageServers(true)
		w.sleep(3 * time.Second)
		putRight := w.imageServers(true)
		var start func()
		w.locked(func() { start = w.powerOff(nodes...); w.gateway().kill(true); putBack() })
		for range 3 {
			w.sleep(6 * time.Second)
			w.awaitStatus("started without its witness")
			first := w.cluster.serversNow()[w.statusAfter(0).Leader-1]
			w.locked(func() { first.kill(false) })
		}
		start()
		w.awaitStatus(halted)
		w.sleep(time.Second)
		w.locked(putRight)
		w.sleep(time.Second)
		w.leader()
		w.within("a command through the gateway", func() {
			w.must(w.cluster.connectTo(w.gateway()).Admin().PutPool(context.Background(), driftproof.Pool{Name: "new", Shards: 1}), "making a pool")
		})
	})
}

// The first holder's append never arrives. A second holder gets the same token from the old disks, and stores the same number.
func TestATokenThatWasGrantedTwiceSettlesNoAppendAsStored(t *testing.T) {
	tellWith(t, func(s *setup) { s.Gateways = 0 }, func(w *world, d dice) {
		ctx, nodes := context.Background(), w.withAnIdleSet(d)
		w.must(w.cluster.connectTo(w.leader()).Admin().DrainSet(ctx, 1), "draining")
		var startIgnorant func()
		w.locked(func() { startIgnorant = w.powerOff(nodes[1:]...) })
		putBack := w.imageServers(true)
		p, c := w.newClient("first")
		first, err := c.Acquire(ctx, "twice")
		w.must(err, "the first grant")
		w.sleep(2 * time.Second)
		heal := w.mute(p.host)
		w.must(first.Send(ctx, nil, []byte("mine")), "sending")
		var start func()
		w.sleep(100 * time.Millisecond)
		w.locked(func() { start = w.powerOff(nodes[0]); putBack() })
		startIgnorant()

		w.sleep(time.Minute)
		second, err := w.cluster.connectTo(w.cluster.serversNow()[0]).Acquire(ctx, "twice")
		w.must(err, "the second grant")
		_, err = second.Append(nil, []byte("other"))
		w.assert(err == nil && second.Token() == first.Token(), "the second holder has token %d: %v", second.Token(), err)
		start()
		w.awaitStatus("vouch for a majority")
		w.sleep(time.Second)
		for _, n := range w.cluster.serversNow() {
			w.must(w.vouch(n, w.knowingVouch()), "a vouch")
		}
		heal()
		_, err = first.Flush(ctx)
		w.assert(errors.Is(err, driftproof.ErrOutcomeUnknown), "the first holder's append gave %v", err)
	})
}

func TestTheMembersChangeWhileAMinoritysRecordsHang(t *testing.T) {
	tellWith(t, func(s *setup) { s.Servers = 5 }, func(w *world, _ dice) {
		leader, servers := w.leader(), w.cluster.serversNow()
		w.locked(func() { servers[(leader.id+1)%5].record.syncDelay = 100 * time.Second })
		w.must(w.putPool("new"), "making a pool")
		w.sleep(10 * time.Second)
		began := w.observer.Now()
		w.must(w.cluster.connectTo(leader).Admin().RemoveMember(context.Background(), leader.id%5+1), "removing a server")
		w.assert(w.observer.Now().Sub(began) < 20*time.Second, "the change waited for the records")
	})
}

// The set is drained, so nothing else makes the cluster down.
func TestTheStatusIsDownWhileTheLeaderWaitsForASet(t *testing.T) {
	tell(t, func(w *world, d dice) {
		nodes := w.withAnIdleSet(d)
		w.must(w.cluster.connectTo(w.leader()).Admin().DrainSet(context.Background(), 1), "draining")
		w.locked(func() { w.powerOff(nodes...) })
		w.locked(w.imageServers(true))
		w.awaitStatus("If every set is gone for good")
		health := w.statusAfter(0).Health
		w.assert(health == driftproof.Down, "the cluster serves nothing, and is %v", health)
	})
}

// One server is paused while the others commit. They go back to images from before that, and only a set that boots late knows.
func tellOfAPausedServer(t *testing.T, leads bool, then func(w *world, paused *node)) {
	tellWith(t, func(s *setup) { s.Servers = 3 }, func(w *world, d dice) {
		late := aLateSet(w, d)
		paused, servers := w.leader(), w.cluster.serversNow()
		if !leads {
			paused = servers[paused.id%3]
		}
		others := slices.DeleteFunc(slices.Clone(servers), func(n *node) bool { return n == paused })
		var putBack func()
		if leads { // it has entries to send them
			putBack = w.imageOf(others, true)
			w.sleep(time.Second)
		}
		p := paused.process
		w.locked(func() { p.pauses++ })
		for _, n := range others { // nothing that they send may wait for it
			w.locked(func() { n.kill(false) })
		}
		rejoin := cutFromServers(w, paused)
		w.sleep(5 * time.Second)
		if !leads { // one of them wins the election
			putBack = w.imageOf(others, true)
		}
		w.must(w.cluster.connectTo(others[0]).Admin().PutPool(context.Background(), driftproof.Pool{Name: "lost", Shards: 1}), "making a pool")
		w.sleep(3 * time.Second)
		end := late()
		w.locked(putBack)
		rejoin()
		w.sleep(2 * time.Second)
		w.locked(func() { p.pauses--; p.resumed.Broadcast() })
		w.sleep(4 * time.Second)
		then(w, paused)
		end()
		w.awaitStatus(halted)
	})
}

func TestAPausedLeadersEntriesProveNothing(t *testing.T) {
	tellOfAPausedServer(t, true, func(w *world, _ *node) { w.expectNoCommit() })
}

func TestAPausedFollowerAnswersNoReadDuringTheInquiry(t *testing.T) {
	tellOfAPausedServer(t, false, func(w *world, paused *node) {
		go func() {
			pools, err := w.cluster.connectTo(paused).Admin().Pools(context.Background())
			w.assert(err != nil, "the old disks gave the pools %v", pools)
		}()
	})
}
