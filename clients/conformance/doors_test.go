package conformance

import (
	"strings"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

func aSilentDoorIsLeft(w *world) {
	d := w.driver(longLease)
	d.acquire("dock")
	for _, silent := range [][]int{{0, 1}, {1, 2}, {0, 2}} {
		d.hold(everything, silent...)
		d.append("dock", "", "a").succeeds()
	}
	w.equal("the stream", d.do(command{Op: "read", Shard: "dock"}).Events, "[a a a]")
}

func anotherClusterIsNeverUsed(w *world) {
	stranger, own := driftprooftest.New(w.T, single).Leader(), w.cluster.Servers()
	const unpinned = "DRIFTPROOF_EXPECT_CLUSTER="
	at := func(addrs ...string) string { return "DRIFTPROOF_ADDR=" + strings.Join(addrs, ",") }
	w.driver(longLease, at(append([]string{stranger}, own...)...), unpinned).acquire("by-majority")
	w.driver(longLease, at(stranger, own[0])).acquire("by-name")
	w.equal("held in the right cluster", w.describe("by-majority").Held && w.describe("by-name").Held, true)
	w.driver(longLease, at(stranger, own[0]), unpinned).start(command{Op: "acquire", Shard: "tie"}).fails("wrong_cluster")
	w.driver(longLease, at(stranger)).start(command{Op: "acquire", Shard: "stranger"}).fails("wrong_cluster")
}

func keysAreSentOverTLS(w *world) {
	d := w.driver(longLease)
	d.acquire("dock")
	d.append("dock", "", "a").succeeds()
	w.driver(longLease, "DRIFTPROOF_KEY=wrong").start(command{Op: "read", Shard: "dock"}).fails("unauthenticated")

	_, secret, err := w.client.Admin().CreateKey(w.ctx, driftproof.Key{Name: "reader", Role: "read"})
	w.must(err)
	reader := w.driver(longLease, "DRIFTPROOF_KEY="+secret)
	w.equal("a reader's read", reader.do(command{Op: "read", Shard: "dock"}).Events, "[a]")
	reader.start(command{Op: "acquire", Shard: "yard"}).fails("denied")
}
