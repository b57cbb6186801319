package conformance

import (
	"fmt"
	"strings"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sets"
)

// twoSets starts another cluster, which has a set beside the servers' own, and points the world's client at it.
func (w *world) twoSets() *local.Cluster {
	cluster, err := local.Open(local.Config{Dir: w.TempDir(), Servers: 1, StorageSets: 1})
	w.must(err)
	w.Cleanup(func() { _ = cluster.Close() })
	w.must(cluster.Start(w.ctx))
	w.client, err = driftproof.Dial(w.ctx, driftproof.Config{Addrs: cluster.Addrs()})
	w.must(err)
	w.Cleanup(func() { _ = w.client.Close() })
	admin := w.client.Admin()
	var nodes []driftproof.StorageNode
	for _, n := range cluster.Storage {
		nodes = append(nodes, driftproof.StorageNode{ID: n.ID, PeerAddr: n.Peer})
	}
	w.await("the set is added", func() bool { _, err := admin.AddSet(w.ctx, nodes...); return err == nil })
	return cluster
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
