package conformance

import (
	"os"
	"slices"
	"strings"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

// copyFolders returns a function that stops a server, and starts it again on the folders as they are now. It must be stopped.
func (w *world) copyFolders(server *local.Node, folders ...string) (goBack func()) {
	copies := map[string]string{}
	for _, folder := range folders {
		copies[folder] = w.TempDir()
		w.must(os.CopyFS(copies[folder], os.DirFS(folder)))
	}
	return func() {
		server.Kill()
		for folder, old := range copies {
			w.must(os.RemoveAll(folder))
			w.must(os.CopyFS(folder, os.DirFS(old)))
		}
		w.must(server.Start(w.ctx))
	}
}

// The lone server's disk goes back, and is vouched for. The clients run all the while, and so does their gateway.
func aRecoveryEndsLeasesAndTellsReaders(w *world) {
	cluster, _ := w.processes(1)
	server := cluster.Servers[0]
	var err error
	w.client, err = driftproof.Dial(w.ctx, driftproof.Config{Addrs: []string{server.Door}, NoDiscovery: true})
	w.must(err)
	w.Cleanup(func() { _ = w.client.Close() })
	proxied := newNetwork(w.T, []string{cluster.Gateways[0].Door})
	d := w.driver(shortLease, "DRIFTPROOF_ADDR="+proxied.addrs[0])
	w.pool(1, 1)
	w.must(w.client.Admin().PutPool(w.ctx, driftproof.Pool{Name: "blocks", Shards: 2, Partitions: 1}))
	w.must(w.client.Admin().PutGroup(w.ctx, driftproof.Group{Name: "billing", Prefix: "dock", Shares: 1}))
	d.start(command{Op: "work", Pool: "scans", Items: 1})
	d.start(command{Op: "work_blocks", Pool: "blocks", Items: 1})
	d.start(command{Op: "consume", Pool: "billing"})
	write := func(shard string, events ...string) {
		d.acquire(shard)
		d.append(shard, "", events...).succeeds()
		d.do(command{Op: "release", Shard: shard})
	}
	about := func(subject, data string) {
		lease, err := w.client.Acquire(w.ctx, "depot")
		w.must(err)
		_, err = lease.AppendMessages(nil, driftproof.Message{Subject: subject, Data: []byte(data)})
		w.must(err)
		w.must(lease.Release(w.ctx))
	}
	about("parcel", "kept")
	write("dock", "kept")
	write("whole", "kept")
	d.acquire("long")
	d.do(command{Op: "flood", Shard: "long", Items: 1, Size: driftproof.MaxEventBytes}) // it fills a page
	d.do(command{Op: "release", Shard: "long"})
	w.await("the group has the event", func() bool { return slices.Contains(d.consumed(), "dock 1 kept") })
	early := d.do(command{Op: "read", Shard: "dock"}).Mark
	server.Kill()
	goBack := w.copyFolders(server, server.Dir)
	w.must(server.Start(w.ctx))

	write("long", "lost")
	halfway := d.start(command{Op: "slow_read", Shard: "long"})
	w.await("the read has begun", func() bool {
		return slices.ContainsFunc(d.confirmations(), func(r reply) bool { return r.Stored == "long" })
	})
	write("dock", "lost")
	late := d.do(command{Op: "read", Shard: "dock"}).Mark
	past := d.do(command{Op: "feed", Prefix: "dock"}).Position
	follower, unharmed := d.start(command{Op: "follow", Shard: "dock", Items: 3}), d.start(command{Op: "follow", Shard: "whole", Items: 2})
	w.await("the follower has the event", func() bool {
		return slices.ContainsFunc(d.confirmations(), func(r reply) bool { return r.Stored == "dock" && r.Seq == 2 })
	})
	about("other", "lost")
	passedOver := d.start(command{Op: "follow", Shard: "depot", Subject: "parcel", Items: 2})
	hadIt := d.start(command{Op: "follow", Shard: "depot", Subject: "other", Items: 2})
	for seq := range driftproof.Seq(2) {
		w.await("a subject's follower has its event", func() bool {
			return slices.ContainsFunc(d.confirmations(), func(r reply) bool { return r.Stored == "depot" && r.Seq == seq+1 })
		})
	}
	fromATime := d.start(command{Op: "follow", Shard: "depot", Subject: "parcel", SinceMs: 1, Items: 2}) // its first page has all subjects
	w.await("the follower from a time has its event", func() bool {
		return len(slices.DeleteFunc(slices.Clone(d.confirmations()), func(r reply) bool { return r.Stored != "depot" || r.Seq != 1 })) == 2
	})
	dealt := map[string]driftproof.Token{"scans/0": 0, "blocks/block/0": 0, "billing/0": 0}
	for shard := range dealt {
		dealt[shard] = w.describe(shard).Token
	}
	d.acquire("new")
	d.append("new", "", "lost").succeeds()
	proxied.hold(replies)
	unheard := d.append("new", "", "lost too")
	w.await("the append is stored", func() bool { return w.describe("new").Next == 3 })

	goBack()
	w.await("the vouch is taken", func() bool {
		return w.client.Admin().VouchWith(w.ctx, server.ID, driftproof.VouchOptions{Above: 1}) == nil
	})
	// Another shard gets the lost one's id, and stores the same numbers, before the holder can ask.
	other, err := w.client.Acquire(w.ctx, "other")
	w.must(err)
	_, err = other.Append(nil, []byte("1"), []byte("2"))
	w.must(err)
	proxied.reset()
	unheard.fails("lost not_stored")
	w.equal("held", d.holds("new"), false)
	write("dock", "second", "third")
	write("whole", "second")
	about("parcel", "second")

	w.equal("the follower's first lost number", follower.fails("wrong_cluster").Seq, 2)
	w.equal("the follower who lost nothing", unharmed.succeeds().Events, "[kept second]")
	w.equal("the follower who only passed over a lost event", passedOver.succeeds().Events, "[kept second]")
	w.equal("such a follower from a time", fromATime.succeeds().Events, "[kept second]")
	w.equal("the first lost number of a subject's follower", hadIt.fails("wrong_cluster").Seq, 2)
	w.equal("the first lost number", d.start(command{Op: "read", Shard: "dock", From: 3, Mark: late}).fails("wrong_cluster").Seq, 2)
	for _, mark := range []string{early, late} { // the later page had the first event too
		w.equal("the rest", d.do(command{Op: "read", Shard: "dock", From: 2, Mark: mark}).Events, "[second third]")
	}
	d.start(command{Op: "feed", Prefix: "dock", Position: past}).fails("wrong_cluster")
	for shard, token := range dealt {
		w.await(shard+" is dealt again", func() bool { info := w.describe(shard); return info.Held && info.Token > token })
	}
	w.await("the group goes on", func() bool { return slices.Contains(d.consumed(), "dock 2 second") })
	d.do(command{Op: "stop"})
	halfway.succeeds() // and does not wait for the stream to reach its old end

	_, err = w.client.Admin().TrimWithMark(w.ctx, "dock", 3, "any")
	w.must(err)
	w.driver(longLease, "DRIFTPROOF_ADDR="+proxied.addrs[0]).start(command{Op: "read", Shard: "dock", From: 3}).fails("wrong_cluster")
}

// The server begins again from its folder as it was founded, so it has the same id and nothing else in common.
func aClusterThatIsFoundedAgainIsNotUsed(w *world) {
	cluster, err := local.Open(local.Config{Dir: w.TempDir(), Servers: 1})
	w.must(err)
	w.Cleanup(func() { _ = cluster.Close() })
	server := cluster.Servers[0]
	w.must(os.MkdirAll(server.WitnessDir, 0o700))
	foundAgain := w.copyFolders(server, server.Dir, server.WitnessDir)
	w.must(cluster.Start(w.ctx))
	addr, id := "DRIFTPROOF_ADDR="+strings.Join(cluster.Addrs(), ","), "DRIFTPROOF_EXPECT_CLUSTER="+cluster.ID
	d := w.driver(longLease, addr, id)
	d.acquire("dock")
	d.append("dock", "", "first").succeeds()
	server.Env = []string{"DRIFTPROOF_RECORD_DIR=" + w.TempDir()} // as on a new machine
	foundAgain()
	w.equal("the next number for a new client", w.driver(longLease, addr, id).acquire("dock").Next, 1)
	d.start(command{Op: "acquire", Shard: "other"}).fails("wrong_cluster")
}
