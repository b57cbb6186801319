package nodesim

import (
	"testing"
	"time"
)

func twoGateways(s *setup) { s.Gateways = 2 }

func (w *world) secondGateway() *node { return w.cluster.nodes[w.setup.Servers+1] }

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
		w.sleep(5 * time.Second)
		healSecond()
		w.awaitStatus(halted)
	})
}

func TestTheLeaderWaitsForAGatewayThatCallsLate(t *testing.T) {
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

// The second gateway comes only after the first has been cut off, so the first cannot know of it. It is late too.
func TestTheLeaderWaitsForAGatewayThatNoOtherKnowsOf(t *testing.T) {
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
		w.expectNoCommit()
		w.sleep(5 * time.Second)
		healSecond()
		w.awaitStatus(halted)
	})
}
