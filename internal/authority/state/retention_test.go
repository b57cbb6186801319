package state

import (
	"bytes"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A feed tells an old trim from one that it missed by this index.
func TestASnapshotKeepsTheIndexOfEachTrim(t *testing.T) {
	r := newRig(t)
	r.m.shardCount = 2
	for id, name := range []string{"a", "b"} {
		r.m.names.add(wire.ShardID(id), name)
		*r.m.editShard(wire.ShardID(id)) = shard{token: 1, last: 10}
	}
	apply := func(version byte, entry []byte) uint64 {
		entry = bytes.Clone(entry)
		entry[0] = version
		r.apply(entry)
		return r.index
	}
	trim := func(id uint32) []byte {
		return wire.CommandsEntry(wire.KindCommands, 0, request(&pb.TrimMany{ShardIds: []uint32{id}, Before: []uint64{5}}))
	}
	apply(1, trim(0))
	lastOld := apply(1, dealEntry)
	r.twin = reload(t, snapshotOf(r.m)) // it has lost the index of that trim
	apply(2, dealEntry)
	trimmed := apply(2, trim(1))
	apply(2, dealEntry)

	snapshot := snapshotOf(r.m)
	if !bytes.Equal(snapshot, snapshotOf(r.twin)) {
		t.Error("two servers at one index wrote different snapshots")
	}
	if m := reload(t, snapshot); m.LastTrimOf(0) != lastOld || m.LastTrimOf(1) != trimmed {
		t.Errorf("the trims are at %d and %d, and should be at %d and %d", m.LastTrimOf(0), m.LastTrimOf(1), lastOld, trimmed)
	}
}
