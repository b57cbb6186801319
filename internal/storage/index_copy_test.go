package storage

import (
	"bytes"
	"io"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

func (o *oldSet) restart() {
	o.shut()
	o.open()
	o.apply()
}

func (o *oldSet) indexCopies() []string {
	names, err := o.list(o.t.Context())
	must(o.t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, archiver.IndexCopyExt) })
}

func refuseIndexCopies(name string) error {
	if strings.HasSuffix(name, archiver.IndexCopyExt) {
		return fs.ErrPermission
	}
	return nil
}

func withDamagedEvictedIndexes(t *testing.T) *oldSet {
	o := newOldSet(t, 2, 1000)
	o.awaitLocators()
	o.shut()
	for i, r := range o.runs()[:3] {
		name := catalog.Run{Info: r.Info}.File()
		object, err := disk.ReadFile(o.objects, name)
		must(t, err)
		index, err := run.Open(r.Info, bytes.NewReader(object))
		must(t, err)
		must(t, o.objects.Corrupt(name, []int64{index.IndexOffset(), index.Outline().Top, r.Bytes - 1}[i], 1))
	}
	o.open()
	o.apply()
	return o
}

// No read is tried twice here, so none may fail.
func TestADamagedEvictedIndexIsReadAround(t *testing.T) {
	t.Parallel()
	withDamagedEvictedIndexes(t).checkAll()
}

func TestADamagedEvictedIndexFailsNoExport(t *testing.T) {
	t.Parallel()
	o := withDamagedEvictedIndexes(t)
	o.seal()
	must(t, o.call().Export(t.Context(), Tip{Index: 1}, o.history.at(o.sealed), o.history.first, func(write func(io.Writer) (run.Info, error)) error {
		_, err := write(io.Discard)
		return err
	}))
}

func TestAnIndexStaysOnTheDiskUntilTheArchiveHasItTwice(t *testing.T) {
	t.Parallel()
	o := newOldSet(t, 1000, 1500)
	o.bucket.beforePut.Store(new(refuseIndexCopies))
	for _, name := range o.indexCopies() {
		must(t, o.objects.Remove(name))
	}
	o.shut()
	o.fs = newMem(2)
	o.open()
	o.until("the new disk has the archived runs", func() bool {
		return o.tryArchive(o.record, false) == nil && o.countRuns(isArchived) == len(o.record.runs)
	})
	if time.Sleep(cacheEvery * 3 / 2); o.countRuns(o.isCached) != len(o.record.runs) || len(archiver.Old(o.archiver.Committed())) == 0 {
		t.Fatalf("with no copies, it has %d of %d indexes", o.countRuns(o.isCached), len(o.record.runs))
	}
	o.bucket.beforePut.Store(nil)
	o.until("the indexes are evicted", func() bool { return o.countRuns(o.isCached) == 0 })
	if copies := o.indexCopies(); len(copies) != len(o.record.runs) {
		t.Errorf("%d runs have %d copies", len(o.record.runs), len(copies))
	}
}

func TestAMissingCopyOfAnIndexIsWrittenAgain(t *testing.T) {
	t.Parallel()
	o := newOldSet(t, 1000, 300)
	copies := o.indexCopies()
	must(t, o.objects.Remove(copies[0]))
	o.restart()
	must(t, o.tryArchive(o.record, true))
	o.until("the copy is back", func() bool { return slices.Equal(o.indexCopies(), copies) })
}

func TestTheCopyOfAnIndexGoesWithItsObject(t *testing.T) {
	t.Parallel()
	o := newOldSet(t, 1000, 600)
	before := o.indexCopies()
	for id := range wire.ShardID(len(o.history.streams)) {
		_, next := o.history.bounds(id)
		o.history.trim(id, next)
	}
	o.settle()
	o.reclaim(true)
	o.until("the copies have gone", func() bool {
		must(t, o.tryArchive(o.record, true))
		return len(before) > 0 && len(o.indexCopies()) == 0
	})
}

// A new node takes a lost run by its name alone if all peers give such an answer, and the one that leaves may have the last index.
func TestANodeThatHasAnIndexDoesNotSayThatItHasOnlyTheName(t *testing.T) {
	t.Parallel()
	n, bucket, _ := withManyObjects(t, 2)
	r := n.runs()[0]
	if _, err := n.checkUnindexed(r.Info); err == nil {
		t.Error("it has the index, and says that it has none")
	}
	must(t, bucket.Delete(t.Context(), n.archiver.ObjectName(r.Info)))
	must(t, n.catalog.Evict(r))
	if named, err := n.checkUnindexed(r.Info); len(named) == 0 || err != nil {
		t.Errorf("with an empty file it answers %v (%v)", named, err)
	}
	must(t, n.forgetUnindexed(r))
	if named, err := n.checkUnindexed(r.Info); len(named) > 0 || err != nil {
		t.Errorf("with no file it answers %v (%v)", named, err)
	}
}
