package conformance

import "time"

// The client's other connections still work, so the door passes every probe that takes one of those.
func eachConnectionIsJudgedByItsOwnProgress(w *world) {
	w.part("Connecting", aConnectThatHangsIsOutrun)
	w.part("Connected", aConnectionThatFallsSilentIsReplaced)
}

func aConnectionThatFallsSilentIsReplaced(w *world) {
	const size = 8 << 10
	d := w.driver(longLease)
	d.acquire("yard")
	d.append("yard", "", "a").succeeds()
	d.freezeAbove.Store(size / 4)
	began := time.Now()
	d.append("yard", "", noise(size)).succeeds()
	w.equal("a connection was frozen", d.freezeAbove.Load(), 0)
	w.equal("it was replaced long before the limit on a ping", time.Since(began) < 30*time.Second, true)
	w.equal("the events", len(w.events("yard")), 2)
}
