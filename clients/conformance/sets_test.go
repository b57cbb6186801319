package conformance

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sets"
)

// twoSets starts another cluster, which has a set beside the servers' own, and points the world's client at it.
func (w *world) twoSets() *local.Cluster {
	cluster := w.oneSet()
	w.addSet(cluster)
	return cluster
}

// oneSet is twoSets before the second set is added.
func (w *world) oneSet() *local.Cluster {
	cluster, err := local.Open(local.Config{Dir: w.TempDir(), Servers: 1, StorageSets: 1})
	w.must(err)
	w.Cleanup(func() { _ = cluster.Close() })
	w.must(cluster.Start(w.ctx))
	w.client, err = driftproof.Dial(w.ctx, driftproof.Config{Addrs: cluster.Addrs()})
	w.must(err)
	w.Cleanup(func() { _ = w.client.Close() })
	return cluster
}

func (w *world) addSet(cluster *local.Cluster) {
	admin := w.client.Admin()
	var nodes []driftproof.StorageNode
	for _, n := range cluster.Storage {
		nodes = append(nodes, driftproof.StorageNode{ID: n.ID, PeerAddr: n.Peer})
	}
	w.await("the set is added", func() bool { _, err := admin.AddSet(w.ctx, nodes...); return err == nil })
}

// The leases are lost and granted again after storing events, so only their sets can tell where those end.
func aStoppedSetHoldsUpNoOtherSettling(w *world) {
	const shards = 8
	cluster := w.twoSets()
	proxied := newNetwork(w.T, cluster.Addrs())
	d := w.driver(shortLease, "DRIFTPROOF_ADDR="+strings.Join(proxied.addrs, ","))
	name := func(id int) string { return fmt.Sprint("dock-", id) }
	for id := range shards {
		d.acquire(name(id))
		d.append(name(id), "c1").succeeds() // a token with a save always needs the history
	}
	proxied.hold(everything)
	var unheard []call
	for id := range shards {
		unheard = append(unheard, d.append(name(id), "c2", "a"))
	}
	for id := range shards {
		_, err := w.client.Acquire(w.ctx, name(id))
		w.must(err)
	}
	for _, n := range cluster.Storage {
		n.Kill()
	}
	proxied.reset()
	placed := sets.Balance(nil, []wire.SetID{0, 1})[:shards]
	for set := range wire.SetID(2) {
		for id := range shards {
			if placed[id] == set {
				unheard[id].fails("lost not_stored")
			}
		}
		for _, n := range cluster.Storage {
			if set == 0 {
				w.must(n.Start(w.ctx))
			}
		}
	}
}

// The release waits for an append, and that waits for a stopped set.
func aWaiterBehindItsOwnReleaseKeepsItsPlace(w *world) {
	cluster := w.twoSets()
	d := w.driver(longLease, "DRIFTPROOF_ADDR="+strings.Join(cluster.Addrs(), ","))
	var shard string
	var token driftproof.Token
	for id := range slices.Index(sets.Balance(nil, []wire.SetID{0, 1})[:8], 1) + 1 {
		shard = fmt.Sprint("dock-", id)
		token = d.acquire(shard).Token
	}
	for _, n := range cluster.Storage {
		n.Kill()
	}
	d.do(command{Op: "send", Shard: shard, Events: []string{"a"}})
	release := d.start(command{Op: "release", Shard: shard})
	w.await("the release has begun", func() bool { return !d.holds(shard) })
	first := d.start(command{Op: "acquire", Shard: shard, Wait: true})
	waiters := func(n int) func() bool {
		return func() bool {
			status, err := w.client.Describe(w.ctx, shard)
			return err == nil && status.Waiters == n
		}
	}
	w.await("the waiter is queued", waiters(1))
	w.driver(longLease, "DRIFTPROOF_ADDR="+strings.Join(cluster.Addrs(), ",")).start(command{Op: "acquire", Shard: shard, Wait: true})
	w.await("the later waiter is queued", waiters(2))
	for _, n := range cluster.Storage {
		w.must(n.Start(w.ctx))
	}
	release.succeeds()
	w.equal("the next token", first.succeeds().Token, token+1)
}

// The set pauses again and again, never for long enough to count as stopped. The shards were granted before it was added.
func aSlowSetHoldsUpNoOtherShard(w *world) {
	const shards, pause = 8, 400 * time.Millisecond
	cluster := w.oneSet()
	d := w.driver(longLease, "DRIFTPROOF_ADDR="+strings.Join(cluster.Addrs(), ","))
	name := func(id int) string { return fmt.Sprint("dock-", id) }
	for id := range shards {
		d.acquire(name(id))
	}
	w.addSet(cluster)
	placed := sets.Balance(nil, []wire.SetID{0, 1})[:shards]
	well, slow := name(slices.Index(placed, 0)), name(slices.Index(placed, 1))
	signal := func(s syscall.Signal) {
		for _, n := range cluster.Storage {
			w.must(n.Signal(s))
		}
	}
	w.await("an append is answered while a whole window waits for the other set", func() bool {
		d.append(slow, "", "a").succeeds()
		signal(syscall.SIGSTOP)
		flood := d.start(command{Op: "flood", Shard: slow, Items: 80, Size: 64 << 10})
		time.Sleep(pause / 2)
		other := d.append(well, "", "a")
		time.Sleep(pause / 2)
		overtook := len(other.replied) > 0 && len(flood.replied) == 0
		signal(syscall.SIGCONT)
		other.succeeds()
		flood.succeeds()
		time.Sleep(pause)
		return overtook
	})
}

// Every shard is sent more than a whole window, while some of them have no set to take it.
func aStoppedSetHoldsUpNoOtherShard(w *world) {
	const shards, items, size = 8, 80, 64 << 10
	cluster := w.twoSets()
	d := w.driver(longLease, "DRIFTPROOF_ADDR="+strings.Join(cluster.Addrs(), ","))
	var names []string
	well := 0
	for id, set := range sets.Balance(nil, []wire.SetID{0, 1})[:shards] { // shards get ids, and so slots, in turn
		names = append(names, fmt.Sprint("dock-", id))
		if d.acquire(names[id]); set == 0 {
			well++
		}
	}
	w.equal("each set has several shards", well > 1 && well < shards-1, true)
	for _, n := range cluster.Storage {
		n.Kill()
	}
	var floods []call
	for _, name := range names {
		floods = append(floods, d.start(command{Op: "flood", Shard: name, Items: items, Size: size}))
	}
	w.await("the other set's floods are stored", func() bool {
		done := 0
		for _, flood := range floods {
			done += len(flood.replied)
		}
		return done == well
	})

	for _, n := range cluster.Storage {
		w.must(n.Start(w.ctx))
	}
	for i, flood := range floods {
		w.equal("the flush", flood.succeeds().Next, items+1)
		w.equal("the stream's end", w.describe(names[i]).Next, items+1)
	}
}

// The save is stored, and its answer is lost. So is the run in which its token ends, and with it the only record of the save.
func aSaveWhoseRecordWasLostHasAnUnknownOutcome(w *world) {
	cluster, admin := w.twoSets(), w.client.Admin()
	w.must(admin.DrainSet(w.ctx, 0))
	proxied := newNetwork(w.T, cluster.Addrs())
	d := w.driver(shortLease, "DRIFTPROOF_ADDR="+strings.Join(proxied.addrs, ","))
	token := d.acquire("dock").Token
	d.append("dock", "c1", "a").succeeds()
	w.must(admin.Erase(w.ctx)) // which seals
	runs := func(n *local.Node, pattern string) []string {
		names, err := filepath.Glob(filepath.Join(n.Dir, "sets", "1", "runs", pattern))
		w.must(err)
		return names
	}
	w.await("every node has the event in a run", func() bool {
		return !slices.ContainsFunc(cluster.Storage, func(n *local.Node) bool { return len(runs(n, "*-1e-*")) == 0 })
	})
	sound := runs(cluster.Storage[0], "*")
	proxied.hold(replies)
	save := d.append("dock", "c2")
	w.await("the save is stored", func() bool { return string(w.describe("dock").Cursor) == "c2" })
	proxied.hold(everything)
	w.must(admin.Revoke(w.ctx, "dock", token))
	next, err := w.client.Acquire(w.ctx, "dock")
	w.must(err)
	w.must(admin.Erase(w.ctx))
	for range 2 { // until the lost run's verdicts are gone too
		_, err = next.Append([]byte("c3"), []byte("b"))
		w.must(err)
		w.must(admin.Erase(w.ctx))
	}
	for _, n := range cluster.Storage {
		n.Kill()
	}
	for _, n := range cluster.Storage {
		for _, name := range runs(n, "*-0e-*") {
			if filepath.Base(name) > filepath.Base(slices.Max(sound)) {
				w.must(os.Remove(name))
			}
		}
		w.must(n.Start(w.ctx))
	}
	w.await("the loss is accepted", func() bool {
		_, _ = admin.FindLoss(w.ctx) // or else the next call is refused
		_, err := admin.AcceptLoss(w.ctx)
		status, failed := admin.Status(w.ctx)
		return err == nil && failed == nil && len(status.Reasons) == 0
	})
	proxied.reset()
	save.fails("lost unknown")
	w.equal("the stream", w.text("dock"), "[a b b]")
}
