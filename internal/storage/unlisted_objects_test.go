package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

// oldVersion is a bucket that keeps an old version of the set's first object, once that is deleted.
type oldVersion struct {
	*fakeS3
	name string
	kept atomic.Bool
	// of, if set, is the version's own name.
	of atomic.Pointer[string]
}

func leaveBucket(t *testing.T) (*node, *oldVersion) {
	n, store := withOldVersion(t, new(record))
	n.moveTo("b")
	return n, store
}

func withOldVersion(t *testing.T, r *record) (*node, *oldVersion) {
	store := &oldVersion{fakeS3: newFakeS3()}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch body, _ := io.ReadAll(r.Body); {
		case r.URL.Query().Has("versions") && store.kept.Load():
			fmt.Fprintf(w, "<ListVersionsResult><Version><Key>c/%s</Key><VersionId>1</VersionId></Version></ListVersionsResult>", *cmp.Or(store.of.Load(), &store.name))
		case r.URL.Query().Has("versionId"):
			store.kept.Store(false)
		default:
			store.serve(w, r, body)
		}
	}))
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	at := shares{"b": newMem(9)}
	n := setAt(t, newHistory(1, 40), r, func(address string, folder uint32) (archive.Bucket, error) {
		if address == "a" {
			return archive.OpenBucket("s3://bucket?region=test&endpoint="+server.URL, "c")
		}
		return at.open(address, folder)
	}, "a")[0]
	store.name = r.runs[0] + ".run"
	return n, store
}

func TestAMoveKeepsTheOldVersionOfAMissingObject(t *testing.T) {
	n, store := leaveBucket(t)
	store.mu.Lock()
	object := store.objects[store.name]
	delete(store.objects, store.name)
	store.mu.Unlock()
	store.kept.Store(true)
	if err := n.tryEmpty(func() {}); err == nil || !store.kept.Load() {
		t.Fatalf("the move gave %v, and the version is kept: %v", err, store.kept.Load())
	}
	store.mu.Lock()
	store.objects[store.name] = object
	store.mu.Unlock()
	if must(t, n.tryEmpty(func() {})); store.kept.Load() {
		t.Error("the version has outlasted the move")
	}
	n.check()
}

func TestAMoveTakesACommittedObjectThatNoListingShows(t *testing.T) {
	n, store := leaveBucket(t)
	store.mu.Lock()
	store.missed[store.name] = -1000
	store.mu.Unlock()
	must(t, n.tryEmpty(func() {}))
	n.node.archive.Forget()
	n.check()
}

func TestAPlaceThatStillGivesAnUnmovedObjectIsNotOutOfReach(t *testing.T) {
	n, _ := leaveBucket(t)
	left, current := sets.LeftPlaces(n.places)[0], sets.CurrentPlace(n.places)
	committed := archiver.CommittedObjects(0, n.archived)
	if n.node.archive.CheckOutOfReach(t.Context(), left, current, nil) == nil {
		t.Error("it could be forgotten with objects whose commits the log has lost")
	}
	if n.node.archive.CheckOutOfReach(t.Context(), left, current, committed) == nil {
		t.Error("it could be forgotten with its objects")
	}
	must(t, n.tryEmpty(func() {}))
	must(t, n.node.archive.CheckOutOfReach(t.Context(), left, current, committed))
}

func TestADamagedObjectHoldsItsPlaceOnlyUntilItIsRewritten(t *testing.T) {
	n, store := leaveBucket(t)
	left, current := sets.LeftPlaces(n.places)[0], sets.CurrentPlace(n.places)
	store.mu.Lock()
	store.objects[store.name][len(store.objects[store.name])/4] ^= 1
	store.mu.Unlock()
	if n.tryEmpty(func() {}) == nil {
		t.Fatal("the damaged object has moved")
	}
	committed := archiver.CommittedObjects(0, n.archived)
	if n.node.archive.CheckOutOfReach(t.Context(), left, current, committed) == nil {
		t.Error("it could be forgotten with the object's sound events")
	}
	at := slices.Index(committed, store.name)
	if n.node.archive.CheckOutOfReach(t.Context(), left, current, slices.Delete(slices.Clone(committed), at, at+1)) == nil {
		t.Error("it could be forgotten with the sound events of an object whose commit the log has lost")
	}
	standIn, _ := run.ParseName(strings.TrimSuffix(store.name, ".run"))
	standIn.Events = 0
	committed[at] = standIn.Name() + ".run"
	must(t, n.node.archive.CheckOutOfReach(t.Context(), left, current, committed))
}

func TestAnObjectWithADamagedIndexHoldsItsPlace(t *testing.T) {
	n, store := leaveBucket(t)
	store.mu.Lock()
	store.objects[store.name][len(store.objects[store.name])-1] ^= 1
	store.mu.Unlock()
	if n.tryEmpty(func() {}) == nil {
		t.Fatal("the damaged object has moved")
	}
	if n.node.archive.CheckOutOfReach(t.Context(), sets.LeftPlaces(n.places)[0], sets.CurrentPlace(n.places), archiver.CountingObjects(0, n.archived)) == nil {
		t.Error("it could be forgotten with the object's sound events")
	}
}

func TestAFolderOfAnotherFoundingIsNotTakenOver(t *testing.T) {
	t.Parallel()
	r, at := new(record), shares{"a": newMem(8), "b": newMem(9)}
	setAt(t, newHistory(2, 40), new(record), at.open, "b")
	n := setAt(t, newHistory(1, 40), r, at.open, "a")[0]
	if _, _, err := n.node.archive.TakeOver(t.Context(), n.places, []*pb.ArchivedRun{{Name: r.runs[0]}}, "b"); err == nil || !strings.Contains(err.Error(), "another cluster") {
		t.Errorf("the move gave %v", err)
	}
}

func TestAnErasureOfAllArchivedEventsNeedsNoUpload(t *testing.T) {
	t.Parallel()
	objects, r := newMem(9), new(record)
	bucket := &hooked{Bucket: archive.Folder{FS: objects}}
	n := setWith(t, newHistory(1, 40), bucket)[0]
	must(t, n.tryArchive(r, true))
	bucket.before = func(string) error { return fs.ErrPermission }
	n.history.trimAll()
	n.eraseDiskFirst()
	for range 4 {
		n.eraseOnce(true)
		_ = n.tryArchive(r, true) // which fails for the upload
	}
	if n.report().GetArchiveErased() == 0 || slices.ContainsFunc(objects.Files(), objectHasEvents) {
		t.Errorf("the erasure has not ended, or has left some of %v", objects.Files())
	}
}

func TestALossIsRefusedWhileTheBucketKeepsAnOldVersion(t *testing.T) {
	n, store := leaveBucket(t)
	store.mu.Lock()
	delete(store.objects, store.name)
	store.mu.Unlock()
	for _, kept := range []bool{true, false} {
		store.kept.Store(kept)
		if _, err := n.remote.TakeCopies(t.Context(), 0, new(pb.Member)); (pb.CodeOf(err) == pb.Code_CODE_REFUSED) != kept {
			t.Errorf("with an old version: %v, the search gave %v", kept, err)
		}
	}
}

func TestAMoveCopiesEveryObjectOffAStoreThatIsReadOnly(t *testing.T) {
	t.Parallel()
	r := new(record)
	n, at := leaveTroubled(t, r, func(_ context.Context, request, _ string) error {
		if request == "delete" {
			return fs.ErrPermission
		}
		return nil
	})
	if err := n.tryEmpty(func() {}); err == nil || len(objectsIn(at["b"])) != len(r.runs) {
		t.Errorf("the new place has %v (%v)", objectsIn(at["b"]), err)
	}
}

func TestKnownBugARecoveryWaitsForTheArchive(t *testing.T) {
	t.Parallel()
	lost, kept := forked(400)
	bucket, r := &troubled{Bucket: archive.Folder{FS: newMem(9)}}, new(record)
	n := newNode(t, lost, newMem(1), withBucket(bucket))
	n.settle()
	must(t, n.tryArchive(r, true))
	n.shut()
	n.goBack(kept, n.sealed)
	bucket.before.Store(new(func(context.Context, string, string) error { return fs.ErrPermission }))
	n.open()
	knownbug.Expect(t, n.recover() != nil, "a node takes no appends after a recovery until it has listed the archive")
}

func TestAWholeCopyWithOtherBytesTakesTheLostObjectsPlace(t *testing.T) {
	t.Parallel()
	h, objects, r := newHistory(7, 40), newMem(9), new(record)
	nodes := setWith(t, h, archive.Folder{FS: objects}, archive.Folder{FS: objects})
	first, whole := nodes[0], nodes[1]
	h.trim(0, h.streams[0].next())
	first.settle()
	_, err := first.rewrite(t.Context(), first.runs()[:1], first.runs()[0].Level, h.first)
	must(t, errors.Join(err, first.tryArchive(r, true)))
	must(t, objects.Remove(first.archiver.ObjectName(first.runs()[0].Info)))
	for _, n := range nodes {
		n.node.archive.Forget()
	}
	if first.readAll() == nil {
		t.Fatal("no object is lost")
	}
	must(t, errors.Join(whole.tryArchive(r, true), first.tryArchive(r, false)))
	checkAll(nodes)
}

func TestAMoveDoesNotAdviseTakingOutAnObjectThatHasSoundEvents(t *testing.T) {
	t.Parallel()
	n, at := leaveTroubled(t, new(record), func(context.Context, string, string) error { return nil })
	must(t, at["a"].Corrupt(objectsIn(at["a"])[0], 10, 1))
	if err := n.tryEmpty(func() {}); !strings.Contains(fmt.Sprint(err), "leave it there") {
		t.Errorf("the move gave %v", err)
	}
}

func (s *oldVersion) overwrite() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.objects[s.name] = slices.Clone(s.objects[s.name])
	s.objects[s.name][10] ^= 1
	s.kept.Store(true)
}

func TestALossIsRefusedWhileTheBucketKeepsAnOldVersionOfADamagedObject(t *testing.T) {
	n, store := withOldVersion(t, new(record))
	for _, damaged := range []bool{true, false} {
		store.overwrite()
		if _, err := n.remote.TakeCopies(t.Context(), 0, new(pb.Member)); (pb.CodeOf(err) == pb.Code_CODE_REFUSED) != damaged {
			t.Errorf("with damage: %v, the search gave %v", damaged, err)
		}
	}
}

func TestAnErasureKeepsTheOldVersionThatADamagedObjectWasMadeFrom(t *testing.T) {
	r := new(record)
	n, store := withOldVersion(t, r)
	n.eraseDiskFirst()
	n.eraseArchive(r)
	store.of.Store(new(store.name))
	store.name = n.archiver.ObjectName(n.runs()[0].Info)
	for _, damaged := range []bool{true, false} {
		store.overwrite()
		if err := n.archiver.EndErasure(t.Context(), n.voter.erasure.GetIndex(), n.history.first); store.kept.Load() != damaged {
			t.Fatalf("with damage: %v, the erasure gave %v, and the version is kept: %v", damaged, err, store.kept.Load())
		}
	}
}
