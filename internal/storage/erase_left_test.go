package storage

import (
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

func TestANodeThatHasLeftASetKeepsItsRunsUntilItHasReadAnotherCopy(t *testing.T) {
	t.Parallel()
	for _, archived := range []bool{false, true} {
		h, objects, r := newHistory(4, 40), newMem(9), new(record)
		nodes := setWith(t, h, archive.Folder{FS: objects}, archive.Folder{FS: objects})
		left, member, v := nodes[0], nodes[1], nodes[0].voter
		v.beginErasure()
		runs, e := left.catalog.Runs(), v.erasure
		v.members = nodes[1:]
		place, name := member.fs.(*disk.Mem), catalog.Dir+"/"+runs[0].File()
		if archived {
			must(t, member.tryArchive(r, true))
			place, name = objects, runs[0].File()
		}
		must(t, place.Corrupt(name, 10, 1))
		v.until("it waits or has ended", func() bool {
			state := v.setState()
			state.AsOf = v.applied.Load()
			left.node.UpdateLedger(&pb.LedgerUpdate{State: state, After: v.sealed, Through: v.sealed})
			return strings.Contains(left.problem(), "only copy") || left.report().GetErased() == e.Index
		})
		if !left.catalog.Has(runs[0]) {
			t.Errorf("archived: %v, the last sound copy is gone", archived)
		}
	}
}
