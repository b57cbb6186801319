package state

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

// withBlocks returns a state whose pool has so many blocks, with cursors that are 100 ms old.
func withBlocks(t *testing.T, blocks uint32) *Machine {
	r := newRig(t)
	r.must(&pb.PoolSpec{Name: "p", Shards: blocks, Partitions: blocks})
	r.apply(wire.TickEntry(100 * time.Millisecond))
	r.apply(wire.TickEntry(100 * time.Millisecond))
	return r.m
}

func TestAListOfPoolsCopiesNothingForEachBlock(t *testing.T) {
	allocations := func(m *Machine) float64 {
		return testing.AllocsPerRun(100, func() {
			if age := m.Pools(func(string) bool { return true })[0].GetCursorAgeMs(); age != 100 {
				t.Fatalf("the oldest cursor is %d ms old", age)
			}
		})
	}
	if few, many := allocations(withBlocks(t, 1)), allocations(withBlocks(t, 10_000)); many > few {
		t.Errorf("a list takes %v allocations with one block, and %v with 10,000", few, many)
	}
}

// Appends wait while a snapshot's head is written, which is also how `verify` begins.
func TestKnownBugTheHeadOfASnapshotGrowsWithTheBlocks(t *testing.T) {
	const blocks = 10_000
	head := withBlocks(t, blocks).appendHead(nil)
	knownbug.Expect(t, len(head) > blocks, "a snapshot's head has bytes for each block")
}
