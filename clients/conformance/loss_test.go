package conformance

import (
	"os"
	"strings"
)

// The lone server goes back with its witness and its record. That loses what a vouch for an old disk would, and the service sees no sign of it.
func aLeaseEndsIfItsConfirmedAppendsAreGone(w *world) {
	cluster := w.oneSet()
	server := cluster.Servers[0]
	folders := map[string]string{server.Dir: w.TempDir(), server.WitnessDir: w.TempDir(), cluster.RecordDir(): w.TempDir()}
	d := w.driver(longLease, "DRIFTPROOF_ADDR="+strings.Join(cluster.Addrs(), ","))
	for _, shard := range []string{"dock", "saves", "whole"} {
		d.acquire(shard)
		d.append(shard, "c1", "kept").succeeds()
	}
	server.Kill()
	for folder, old := range folders {
		w.must(os.CopyFS(old, os.DirFS(folder)))
	}
	w.must(server.Start(w.ctx))
	d.append("dock", "c2", "lost").succeeds()
	d.append("saves", "c2", "lost").succeeds()
	server.Kill()
	for folder, old := range folders {
		w.must(os.RemoveAll(folder))
		w.must(os.CopyFS(folder, os.DirFS(old)))
	}
	w.must(server.Start(w.ctx))

	d.append("dock", "c3", "out of order").fails("lost not_stored")
	d.append("saves", "c3").fails("lost not_stored")
	w.equal("held", []bool{d.holds("dock"), d.holds("saves"), d.holds("whole")}, "[false false true]")
	w.equal("the number under a lease that lost nothing", d.append("whole", "c2", "next").succeeds().Seq, 2)
	next := d.do(command{Op: "acquire", Shard: "dock", Wait: true})
	w.equal("the next grant", []any{next.Next, next.Cursor, w.text("dock")}, "[2 c1 [kept]]")
}
