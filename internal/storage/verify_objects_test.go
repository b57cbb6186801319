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

func TestAVerificationReadsEachArchivedObjectThroughOnOneNode(t *testing.T) {
	t.Parallel()
	objects, r := newMem(9), new(record)
	nodes := setWith(t, newHistory(1, 40), archive.Folder{FS: objects}, archive.Folder{FS: objects}, archive.Folder{FS: objects})
	for i, n := range nodes {
		must(t, n.tryArchive(r, i == 0))
	}
	must(t, objects.Corrupt(objectsIn(objects)[1], 10, 1))
	failures := 0
	for _, n := range nodes {
		if _, err := n.digestOf(t.Context(), Checkpoint{Index: n.sealed, Archived: r.runs, Stream: func(wire.ShardID) (wire.Token, wire.Seq) { return 1, 1 }}); err != nil {
			failures++
		}
	}
	if failures != 1 {
		t.Errorf("%d nodes found the damage", failures)
	}
}
