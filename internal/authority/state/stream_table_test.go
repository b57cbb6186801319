package state

import (
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestAStreamTableTakesNoMemoryForUnusedIDs(t *testing.T) {
	const ids = 100*chunkSize + 7
	row := func(id wire.ShardID) (wire.Token, wire.Seq) {
		switch id {
		case 3, ids - 1:
			return 5, 9
		case ids:
			return 0, 0
		}
		return 0, 1
	}
	var table StreamTable
	for id := range wire.ShardID(ids) {
		table.Add(row(id))
	}
	for id := range wire.ShardID(ids + 1) {
		token, first := table.Of(id)
		if wantToken, wantFirst := row(id); token != wantToken || first != wantFirst {
			t.Fatalf("shard %d has token %d, and begins at %d", id, token, first)
		}
	}
	if used := slices.DeleteFunc(table.chunks, func(c *[chunkSize]streamRow) bool { return c == nil }); len(used) != 2 {
		t.Errorf("two shards take %d chunks", len(used))
	}
}
