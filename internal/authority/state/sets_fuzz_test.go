package state

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// FuzzSetEntries applies two entries to a cluster with two sets. The state must go on to seal, and survive a snapshot.
func FuzzSetEntries(f *testing.F) {
	start := startFleet(f, 2, 16)
	start.report(nodes(1, 2, 3), nodes(1, 2, 3))
	start.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_ADD, Set: 1, Members: nodes(4, 5, 6)})
	start.report(nodes(1, 2, 3), nodes(1, 2, 3, 4, 5, 6))
	snapshot := snapshotOf(start.m)

	var b wire.BundleBuilder
	for id := range wire.ShardID(4) {
		a, save := start.nextAppend(id), wire.Save{Number: 1, Next: 2, Cursor: []byte("c")}.Head(nil, make([]wire.Item, id/2))
		save.Secret, save.Shard, save.Token = a.Secret, a.Shard, a.Token
		b.Add(&a, nil)
		b.Add(&save, nil)
	}
	heads := (&wire.Heads{Receipts: sets.Receipts(nodes(1, 2)), Bundle: b.AppendHeads(nil)}).AppendEntry(nil, 0)
	reached := []*pb.SetSteps_Reached{{Set: 1, Index: start.index + 1, Nodes: nodes(4, 5, 7)}}
	for _, requests := range [][]*pb.Request{
		{request(&pb.CutRequest{}), request(&pb.SetSteps{Voters: nodes(1, 2, 8), Sealed: reached, Copied: reached, Restarts: []*pb.SetSteps_Restart{{Node: 1, Old: 10, New: 11}}})},
		{request(&pb.SetRequest{Action: pb.SetRequest_ACTION_REPLACE, Set: 1, Members: nodes(4, 5, 7)}), request(&pb.SetSteps{Copied: reached})},
		{request(&pb.SetRequest{Action: pb.SetRequest_ACTION_DRAIN, Set: 1}), request(&pb.SetRequest{Action: pb.SetRequest_ACTION_REMOVE, Set: 1})},
		{request(&pb.StampRequest{}), request(&pb.EraseRequest{}), request(&pb.PoolSpec{Name: "g", Shards: 3, Group: &pb.GroupSpec{}})},
	} {
		commands := wire.CommandsEntry(wire.KindCommands, 0, requests...)
		f.Add(heads, commands)
		f.Add(commands, heads)
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		r := &rig{tb: t, m: reload(t, snapshot), index: start.index}
		for _, entry := range [][]byte{first, second} {
			if r.index++; r.m.Apply(r.index, entry, &r.out) != nil || r.m.Shards() > 10_000 {
				return
			}
		}
		r.twin = reload(t, snapshotOf(r.m))
		r.apply(heads)
		r.sealAll()
		wire.AppendMessage(nil, r.m.Layout())
		for id := range wire.ShardID(r.m.Shards()) {
			if holders := r.m.Holders(id); holders[0] != r.m.setOf(id) {
				t.Fatalf("set %d takes the appends of shard %d, and reads ask %v", r.m.setOf(id), id, holders)
			}
		}
		reload(t, snapshotOf(r.m))
	})
}
