package storage

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

// Such an object cannot be committed, and a node that deleted it might delete a later leader's sound upload of the same name.
func TestKnownBugAnErasureWaitsForADamagedObjectThatWasNeverCommitted(t *testing.T) {
	t.Parallel()
	h, objects, r := newHistory(1, 40), newMem(9), new(record)
	options := withBucket(archive.Folder{FS: objects})
	options.KeepLocal = time.Hour
	n := newNode(t, h, newMem(1), options)
	h.grow(400)
	n.settle()
	must(t, n.tryAttach())
	must(t, n.archiver.Put(t.Context(), n.runs()[0]))
	spoiled := objectsIn(objects)[0]
	must(t, objects.Corrupt(spoiled, 10, 1))
	h.trimAll()
	n.eraseDiskFirst()
	ends := func() bool {
		for range 4 {
			n.eraseOnce(true)
			_ = n.tryArchive(r, true) // which names the object
		}
		return n.report().GetArchiveErased() != 0
	}
	waits := !ends()
	if _ = objects.Remove(spoiled); !ends() {
		t.Fatal("the erasure does not end once the operator has deleted it")
	}
	knownbug.Expect(t, waits, "the erasure waits for the operator")
}
