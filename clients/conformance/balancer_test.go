package conformance

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/sys/fault"
)

// reconnectPast has a holder lose its connections, and its address lead elsewhere for a while, as a load balancer's may.
// It returns how long the next append took.
func (d *driver) reconnectPast(elsewhere string) time.Duration {
	d.acquire("dock")
	d.append("dock", "", "a").succeeds()
	began := time.Now()
	d.moved.Store(&[]string{elsewhere})
	d.reset()
	appending := d.append("dock", "", "b")
	time.Sleep(1200 * time.Millisecond)
	d.moved.Store(nil)
	appending.succeeds()
	return time.Since(began)
}

func aStrangerBehindABalancerEndsNoLease(w *world) {
	w.driver(longLease).reconnectPast(driftprooftest.New(w.T, single).Leader())
}

func aHungDoorBehindABalancerIsPassedOver(w *world) {
	hung, _ := listenToBoth(w.T)
	w.equal("it was quicker than the limit on a handshake", w.driver(longLease).reconnectPast(hung.Addr().String()) < 10*time.Second, true)
}

// A client that has a second connection for events makes it at its first append.
func aHungDoorThatHasOnlyTheAppendsIsLeft(w *world) {
	doors := newNetwork(w.T, w.cluster.Servers())
	balancer := newNetwork(w.T, doors.addrs[:1])
	d := w.driver(longLease, "DRIFTPROOF_ADDR="+balancer.addrs[0])
	d.acquire("dock")
	balancer.moved.Store(&[]string{doors.addrs[1]})
	d.append("dock", "", "a").succeeds()
	balancer.moved.Store(nil)
	doors.hold(everything, 1)
	began := time.Now()
	d.append("dock", "", "b").succeeds()
	w.equal("it was quicker than a keepalive", time.Since(began) < 9*time.Second, true)
	w.part("CutOff", aCutOffDoorThatHasOnlyTheAppendsIsLeft)
}

// A roundRobin balancer leads to one door. Once that has a hung peer, it gives its connections to each in turn.
type roundRobin struct {
	addr    string
	hasPeer atomic.Bool
	turns   atomic.Int64 // the odd ones are the peer's
}

func (w *world) roundRobin(door string) *roundRobin {
	hung, _ := listenToBoth(w.T)
	l, _ := listenToBoth(w.T)
	b := &roundRobin{addr: l.Addr().String()}
	w.serve(l, func(conn net.Conn) {
		if b.hasPeer.Load() && b.turns.Add(1)%2 == 1 {
			relayTo(conn, hung.Addr().String())
		} else {
			relayTo(conn, door)
		}
	})
	return b
}

// After a revocation, a Python client makes a handshake of its own before each connection.
func aHungHandshakeForEventsIsOutrun(w *world) {
	for _, shard := range []string{"before", "after"} {
		if shard == "after" {
			w.revokeAStranger()
		}
		b := w.roundRobin(w.cluster.Servers()[0])
		d := w.driver(longLease, "DRIFTPROOF_ADDR="+b.addr)
		d.acquire(shard)
		b.hasPeer.Store(true)
		began := time.Now()
		d.append(shard, "", "a").succeeds()
		w.equal("it was quicker than the limit on a handshake", time.Since(began) < 19*time.Second, true)
		w.equal("the events", w.text(shard), "[a]")
	}
}

func aBalancerThatAlternatesWithAHungDoorCostsNoLease(w *world) {
	w.revokeAStranger()
	b := w.roundRobin(w.cluster.Servers()[0])
	path := newNetwork(w.T, []string{b.addr})
	d := w.driver(longLease, "DRIFTPROOF_ADDR="+path.addrs[0])
	d.acquire("dock")
	b.hasPeer.Store(true)
	began := time.Now()
	path.reset()
	d.acquire("yard")
	w.equal("it was quicker than the limit on a handshake", time.Since(began) < 19*time.Second, true)
	d.append("dock", "", "a").succeeds()
}

func aReplacedClusterIsNoticedWithOneAddressGone(w *world) {
	d := w.driver(shortLease)
	d.acquire("dock")
	stranger := driftprooftest.New(w.T, single).Leader()
	d.moved.Store(&[]string{stranger, stranger, ""})
	d.reset()
	d.start(command{Op: "read", Shard: "dock"}).fails("wrong_cluster")
}

// What the client sends after a page is lost, including any ping. gRPC sends no other until that one is answered.
func aForgottenConnectionIsNoticed(w *world) {
	lease, err := w.client.Acquire(w.ctx, "dock")
	w.must(err)
	d := w.driver(longLease)
	following := d.start(command{Op: "follow", Shard: "dock", Items: 3})
	var began time.Time
	for count := 1; count <= 3; count++ {
		began = time.Now()
		d.forgetting.Store(count == 2)
		_, err = lease.Append(nil, []byte(noise(1000)))
		w.must(err)
		if count < 3 {
			w.await("the event has come", func() bool { return len(d.confirmations()) == count })
			time.Sleep(time.Second)
		}
	}
	following.succeeds()
	w.Logf("the last event took %v", time.Since(began))
	w.equal("it was quicker than the limit on a ping", time.Since(began) < 15*time.Second, true)
}

// The door answers probes, and holds each append for 10 s in the hope of a leader.
func aCutOffDoorThatHasOnlyTheAppendsIsLeft(w *world) {
	cluster, controls := w.processes(2)
	balancer := newNetwork(w.T, []string{cluster.Gateways[0].Door})
	d := w.driver(longLease, "DRIVER_NO_UDP=1", "DRIFTPROOF_EXPECT_CLUSTER=", "DRIFTPROOF_ADDR="+balancer.addrs[0])
	d.acquire("dock")
	balancer.moved.Store(&[]string{cluster.Gateways[1].Door})
	d.append("dock", "", "a").succeeds()
	balancer.moved.Store(nil)
	controls[1].SetNetwork(fault.Network{CutOut: fault.Servers, CutIn: fault.Servers})
	began := time.Now()
	d.append("dock", "", "b").succeeds()
	w.Logf("the append took %v", time.Since(began))
	w.equal("it was quicker than the door's own limit", time.Since(began) < 9*time.Second, true)
}
