package conformance

import (
	"time"

	"github.com/driftproof/driftproof/driftprooftest"
)

// reconnectPast has a holder lose its connections, and meet these addresses before its door. It returns how long its next append took.
func (w *world) reconnectPast(detours ...string) time.Duration {
	d := w.driver(longLease)
	d.acquire("dock")
	d.append("dock", "", "a").succeeds()
	for _, addr := range detours {
		d.detours <- addr
	}
	began := time.Now()
	d.reset()
	w.await("the client has dialled", func() bool { return len(d.detours) < len(detours) })
	d.append("dock", "", "b").succeeds()
	return time.Since(began)
}

func aStrangerBehindABalancerEndsNoLease(w *world) {
	stranger := driftprooftest.New(w.T, single).Leader()
	w.reconnectPast(stranger, stranger)
}

func aHungDoorBehindABalancerIsPassedOver(w *world) {
	hung, _ := listenToBoth(w.T)
	took := w.reconnectPast(hung.Addr().String(), hung.Addr().String())
	w.equal("it was quicker than the limit on a handshake", took < 9*time.Second, true)
}

func aReplacedClusterIsNoticedWithOneAddressGone(w *world) {
	d := w.driver(shortLease)
	d.acquire("dock")
	stranger := driftprooftest.New(w.T, single).Leader()
	d.moved.Store(&[]string{stranger, stranger, ""})
	d.reset()
	d.start(command{Op: "read", Shard: "dock"}).fails("wrong_cluster")
}
