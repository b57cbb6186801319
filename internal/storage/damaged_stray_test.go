package storage

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

func TestAnErasureGetsPastADamagedObjectThatWasNeverCommitted(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		parts int // of the node's runs, that the object holds
		trims bool
	}{"a run that is not due": {1, true}, "a merge": {2, true}, "a merge with nothing to erase": {2, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h, objects, r := newHistory(1, 40), newMem(9), new(record)
			options := withBucket(archive.Folder{FS: objects})
			options.KeepLocal = time.Hour
			n := newNode(t, h, newMem(1), options)
			h.grow(400)
			n.settle()
			must(t, n.tryAttach())
			parts := n.runs()[:c.parts]
			spoiled := n.archiver.ObjectName(run.Info{Extent: parts.Joined(uint8(c.parts)), Events: uint64(parts.Events()), Bytes: 900})
			must(t, disk.Replace(objects, spoiled, func(io.Writer) error { return nil }))
			if c.trims {
				h.trim(0, h.streams[0].next())
				h.trimSome()
			}
			n.eraseDiskFirst()
			for round := 0; n.report().GetArchiveErased() == 0; round++ {
				if n.later += time.Minute; round == 10 {
					t.Fatalf("the erasure waits: %s", n.problem())
				}
				n.eraseOnce(true)
				_ = n.tryArchive(r, true) // which names the object
			}
			if c.trims && slices.Contains(objects.Files(), spoiled) {
				t.Error("the object has outlasted the erasure")
			}
			n.check()
		})
	}
}

func TestAnErasureOfAllEventsGetsPastAnUploadWithAWrongByte(t *testing.T) {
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
	for range 5 {
		n.later += time.Minute // for which the collector spares an object
		n.eraseOnce(true)
		_ = n.tryArchive(r, true) // which names the object
	}
	if n.report().GetArchiveErased() == 0 {
		t.Fatalf("the erasure waits: %s", n.problem())
	}
	if slices.Contains(objects.Files(), spoiled) {
		t.Error("the object has outlasted the erasure")
	}
}
