package storage

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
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

func TestANodeThatHasLeftASetKeepsItsBundlesUntilItHasReadTheirObject(t *testing.T) {
	t.Parallel()
	h, objects := newHistory(4, 40), newMem(9)
	v := newVoter(t, h)
	v.id = 1
	member := v.add(newMem(1), withBucket(archive.Folder{FS: objects}))
	h.grow(400)
	v.settle()
	must(t, member.tryAttach())
	first := member.catalog.Runs()[0]
	must(t, member.tryArchive(new(record), true))
	object := "set1-" + first.File()
	sound, err := disk.ReadIfPresent(objects, object)
	must(t, errors.Join(err, objects.Corrupt(object, 10, 1)))

	left := v.add(newMem(2), withBucket(archive.Folder{FS: objects}))
	left.shut()
	left.fs, v.members = newMem(3), v.members[:1]
	log, err := bundlelog.Open(bundlelog.Config{FS: folderOf(left.fs, v.id), SegmentBytes: 4 << 10, Written: func() {}, Writing: func() {}, Synced: func(error) {}})
	must(t, err)
	early := h.entries(first.After, first.Through)
	e, stored := early[slices.IndexFunc(early, func(e entry) bool { return e.stored != nil })], make(chan error, 1)
	log.Append(nameOf(e.verdict), e.verdict.GetSum(), e.stored, func(err error) { stored <- err })
	must(t, <-stored)
	log.Close()
	left.open()
	left.node.shown.Store(&shownAt{incarnation: left.node.incarnation.Load()}) // as if another set listed it

	v.beginErasure()
	tell := func() {
		state := v.setState()
		state.AsOf = v.applied.Load()
		left.node.UpdateLedger(&pb.LedgerUpdate{Set: 1, State: state, After: v.sealed, Through: v.sealed})
	}
	ended := func() bool { return left.report().GetErased() == v.erasure.Index }
	v.until("it waits or has ended", func() bool { tell(); return strings.Contains(left.problem(), "only copy") || ended() })
	if kept, _ := left.log.Has(nameOf(e.verdict), e.verdict.GetSum()); !kept {
		t.Fatal("the last sound copy is gone")
	}
	must(t, disk.WriteFile(objects, object, sound))
	v.until("it has ended", func() bool { tell(); return ended() })
}
