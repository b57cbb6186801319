package conformance

import "strings"

// Another cluster may have taken the address, and its first answer would be the same. The name is never looked up.
func aClientBeyondLoopbackSaysWhichClusterItMeans(w *world) {
	d := w.driver(longLease, "DRIFTPROOF_ADDR="+w.cluster.Servers()[0]+",doors.invalid:7400", "DRIFTPROOF_EXPECT_CLUSTER=")
	r := d.start(command{Op: "acquire", Shard: "dock"}).outcome()
	w.equal("the error of a client with no key, CA or id", r.Error, "invalid")
	w.equal("it says what to set", strings.Contains(r.Message, "DRIFTPROOF_EXPECT_CLUSTER"), true)
}
