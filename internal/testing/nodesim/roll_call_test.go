package nodesim

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

func twoGateways(s *setup) { s.Gateways = 2 }

func (w *world) secondGateway() *node { return w.cluster.nodes[w.setup.Servers+1] }

func TestAppendsResumeSoonAfterARebootOnceEveryGatewayHasAnswered(t *testing.T) {
	tellWith(t, twoGateways, func(w *world, d dice) {
		w.withAnIdleSet(d)
		l := w.acquire(w.cluster.connectTo(w.gateway()), probeShard, time.Minute)
		w.store(d, l)
		w.sleep(time.Second)
		var start func()
		w.locked(func() { start = w.powerOff(w.cluster.servers()...) })
		w.sleep(10 * time.Second)
		start()
		began := w.observer.Now()
		w.must(w.appendSome(d, l), "appending")
		took := w.observer.Now().Sub(began)
		w.assert(took < 2*time.Second, "the first append took %v", took)
	})
}

// The first gateway has seen nothing that the old disks lack, and answers at once.
func tellOfALateGateway(t *testing.T, beforeImage func(w *world) (afterCut func())) {
	tellWith(t, twoGateways, func(w *world, _ dice) {
		w.nextHolder(time.Minute, 1)
		afterCut := beforeImage(w)
		healFirst := w.deafen(w.gateway().host)
		w.sleep(200 * time.Millisecond)
		putBack := w.imageServers(true)
		afterCut()
		w.must(w.putPool("lost"), "making a pool")
		w.sleep(5 * time.Second)
		healSecond := w.mute(w.secondGateway().host)
		w.locked(putBack)
		healFirst()
		w.expectNoCommit()
		w.sleep(4 * time.Second)
		healSecond()
		w.awaitStatus(halted)
	})
}

func TestTheLeaderWaitsForAGatewayThatAnotherOneNames(t *testing.T) {
	tellOfALateGateway(t, func(w *world) func() {
		w.sleep(time.Second)
		return func() {}
	})
}

func TestAGatewayThatKnowsOnlyAnEarlierLeaderEndsNoWait(t *testing.T) {
	tellOfALateGateway(t, func(w *world) func() {
		var start func()
		w.locked(func() { start = w.powerOff(w.secondGateway()) })
		w.sleep(5 * time.Second)
		leader := w.leader()
		heal := w.deafen(w.gateway().host)
		w.locked(func() { leader.kill(false) })
		w.sleep(5 * time.Second)
		w.must(w.putPool("kept"), "making a pool")
		return func() {
			heal()
			start()
			w.sleep(3 * time.Second)
		}
	})
}

// The second gateway comes only after the first has been cut off, so no mark that the first shows can name it. It is late too.
func TestKnownBugAGatewayThatNoOtherNamesIsNotWaitedFor(t *testing.T) {
	var committed atomic.Bool
	tellWith(t, twoGateways, func(w *world, _ dice) {
		var start func()
		w.locked(func() { start = w.powerOff(w.secondGateway()) })
		w.nextHolder(time.Minute, 1)
		w.sleep(5 * time.Second)
		healFirst := w.deafen(w.gateway().host)
		w.sleep(200 * time.Millisecond)
		putBack := w.imageServers(true)
		start()
		w.sleep(3 * time.Second)
		w.must(w.putPool("lost"), "making a pool")
		w.sleep(5 * time.Second)
		healSecond := w.mute(w.secondGateway().host)
		w.locked(putBack)
		healFirst()
		go func() { committed.Store(w.putPool("on-old-disks") == nil) }()
		w.sleep(5 * time.Second)
		healSecond()
		w.awaitStatus(halted)
	})
	if _, isChild := childSeed(t); !isChild {
		t.Skip("each run failed as expected")
	}
	knownbug.Expect(t, committed.Load(), "servers on old disks commit before they hear a gateway that no other names")
}
