package storage

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/archive"
)

func TestAVerificationFailsWhileAnArchivedObjectIsMissing(t *testing.T) {
	t.Parallel()
	objects, r := newMem(9), new(record)
	n := setWith(t, newHistory(1, 40), archive.Folder{FS: objects})[0]
	must(t, n.tryArchive(r, true))
	verify := func() error {
		_, err := n.digestOf(t.Context(), Checkpoint{Index: n.sealed, Archived: r.runs, Stream: func(wire.ShardID) (wire.Token, wire.Seq) { return 1, 1 }})
		return err
	}
	must(t, verify())
	if must(t, objects.Remove(objectsIn(objects)[1])); verify() == nil {
		t.Error("it passed without the only copy of some events")
	}
}
