package conformance

import (
	"time"

	"github.com/driftproof/driftproof/driftprooftest"
)

// reconnectPast has a holder lose its connections, and its address lead elsewhere for a while, as a load balancer's may.
// It returns how long the next append took.
func (w *world) reconnectPast(elsewhere string) time.Duration {
	d := w.driver(longLease)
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
	w.reconnectPast(driftprooftest.New(w.T, single).Leader())
}

func aHungDoorBehindABalancerIsPassedOver(w *world) {
	hung, _ := listenToBoth(w.T)
	w.equal("it was quicker than the limit on a handshake", w.reconnectPast(hung.Addr().String()) < 10*time.Second, true)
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
