package storage

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// shares are the folders at each address.
type shares map[string]*disk.Mem

func (s shares) open(address string, folder uint32) (archive.Bucket, error) {
	return archive.Folder{FS: s[address], Dir: archive.FolderName("c", folder)}, nil
}

// setAt starts a node for each setting, and archives their runs in the first one's.
func setAt(t *testing.T, h *history, r *record, open func(string, uint32) (archive.Bucket, error), settings ...string) []*node {
	v := newVoter(t, h)
	for i, setting := range settings {
		o := small
		o.Archive, o.OpenBucket = setting, open
		if setting != "" {
			o.Bucket, _ = open(setting, 0)
		}
		v.add(newMem(uint64(i+1)), o)
	}
	h.grow(400)
	v.settle()
	must(t, v.nodes[0].tryClaim(archiver.Offer{Address: settings[0], BySetting: true, MayMakeFolder: true}))
	must(t, v.nodes[0].tryArchive(r, true))
	return v.nodes
}

func (n *node) moveTo(address string) {
	n.t.Helper()
	folder, copies, err := n.node.archive.TakeOver(n.t.Context(), n.places, nil, address)
	must(n.t, err)
	must(n.t, n.tryClaim(archiver.Offer{Address: address, Folder: folder, MayMakeFolder: true}))
	n.commit(copies...)
}

// tryEmpty empties the places that the archive has left, and calls step before each object.
func (n *node) tryEmpty(step func()) (failure error) {
	for _, p := range sets.LeftPlaces(n.places) {
		err := n.node.archive.Empty(n.t.Context(), p, sets.CurrentPlace(n.places), func() []string { return archiver.CommittedObjects(n.voter.id, n.archived) }, func(int) { step() })
		if failure = errors.Join(failure, err); err == nil {
			n.commit(&pb.ArchivePlace{Address: p.GetAddress(), Folder: p.GetFolder(), Claim: p.GetClaim(), Emptied: true})
		}
	}
	return failure
}

func emptyFolder(t *testing.T, share *disk.Mem, folder string, of func(name string) bool) {
	names, err := share.List(folder)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !of(name) }) {
		err = errors.Join(err, share.Remove(path.Join(folder, name)))
	}
	must(t, err)
}

func eventsAt(share *disk.Mem, folder string) []string {
	return slices.DeleteFunc(objectsIn(share), func(name string) bool { return path.Dir(name) != folder })
}

func TestAMoveLeavesEveryEventReadableAtEachStepAndEmptiesTheOldPlace(t *testing.T) {
	t.Parallel()
	h, r, at := newHistory(1, 40), new(record), shares{"a": newMem(8), "b": newMem(9)}
	n := setAt(t, h, r, at.open, "a")[0]
	before := objectsIn(at["a"])
	n.moveTo("b")
	h.grow(200)
	n.settle()
	if must(t, n.tryArchive(r, true)); !slices.Equal(objectsIn(at["a"]), before) || len(objectsIn(at["b"])) == 0 {
		t.Fatalf("the new runs have left %v in the old place and %v in the new", objectsIn(at["a"]), objectsIn(at["b"]))
	}
	must(t, n.tryEmpty(func() {
		cut := shares{"a": at["a"].Clone(), "b": at["b"].Clone()}
		cut["b"].Crash()
		for _, name := range r.runs {
			if !slices.Contains(cut["a"].Files(), "c/"+name+".run") && !slices.Contains(cut["b"].Files(), "c.1/"+name+".run") {
				t.Fatalf("a power cut would lose %s", name)
			}
		}
		n.node.archive.Forget()
		n.check()
	}))
	if at["a"].Crash(); len(objectsIn(at["a"])) > 0 || len(objectsIn(at["b"])) != len(r.runs) {
		t.Errorf("the old place has %v, and the new one %v", objectsIn(at["a"]), objectsIn(at["b"]))
	}
	n.check()
}

func TestAMoveToAnotherNameOfTheSamePlaceLosesNothing(t *testing.T) {
	t.Parallel()
	share, r := newMem(8), new(record)
	n := setAt(t, newHistory(1, 40), r, shares{"a": share, "same": share}.open, "a")[0]
	n.moveTo("same")
	if must(t, n.tryEmpty(func() {})); len(eventsAt(share, "c")) > 0 || len(eventsAt(share, "c.1")) != len(r.runs) {
		t.Errorf("the share has %v", share.Files())
	}
	n.node.archive.Forget()
	n.check()
}

func TestAMoveTakesOverACopyThatWasMadeByHand(t *testing.T) {
	t.Parallel()
	r, at := new(record), shares{"a": newMem(8)}
	n := setAt(t, newHistory(1, 40), r, at.open, "a")[0]
	at["b"] = at["a"].Clone()
	emptyFolder(t, at["a"], "c", func(string) bool { return true })
	n.moveTo("b")
	n.node.archive.Forget()
	n.check()
	if err := n.tryEmpty(func() {}); err == nil || len(sets.LeftPlaces(n.places)) != 1 {
		t.Errorf("a place with no claim has passed for an empty one: %v", err)
	}
	if len(eventsAt(at["b"], "c")) > 0 || len(eventsAt(at["b"], "c.1")) != len(r.runs) {
		t.Errorf("the new place has %v", at["b"].Files())
	}
}

func TestAMoveDeletesNoObjectThatItCannotCopy(t *testing.T) {
	t.Parallel()
	r, at := new(record), shares{"a": newMem(8)}
	target := &volume{mem: newMem(9), spoilNext: true}
	n := setAt(t, newHistory(1, 40), r, func(address string, folder uint32) (archive.Bucket, error) {
		if address == "b" {
			return target, nil
		}
		return at.open(address, folder)
	}, "a")[0]
	before := objectsIn(at["a"])
	must(t, n.tryClaim(archiver.Offer{Address: "b", Folder: 1, MayMakeFolder: true}))
	if err := n.tryEmpty(func() {}); err == nil || !slices.Equal(objectsIn(at["a"]), before) {
		t.Fatalf("after a spoiled upload the old place has %v (%v)", objectsIn(at["a"]), err)
	}
	must(t, at["a"].Corrupt(before[1], 10, 1))
	if err := n.tryEmpty(func() {}); err == nil || !slices.Equal(objectsIn(at["a"]), before[1:2]) {
		t.Fatalf("with one damaged object the old place has %v (%v)", objectsIn(at["a"]), err)
	}
	// Once its events are given up, the collector deletes it there.
	n.history.trimAll()
	n.settle()
	n.reclaim(true)
	must(t, n.tryArchive(r, true))
	must(t, n.tryEmpty(func() {}))
}

func TestAnErasureWaitsForAMoveAndLeavesNothingInEitherPlace(t *testing.T) {
	t.Parallel()
	r, at := new(record), shares{"a": newMem(8), "b": newMem(9)}
	n := setAt(t, newHistory(1, 40), r, at.open, "a")[0]
	n.moveTo("b")
	n.history.trimAll()
	n.eraseDiskFirst()
	for range 4 {
		n.eraseOnce(true)
		must(t, n.tryArchive(r, true))
	}
	if n.report().GetArchiveErased() != 0 {
		t.Fatal("the erasure has ended during the move")
	}
	must(t, n.tryEmpty(func() {}))
	n.eraseArchive(r)
	if left := slices.Concat(at["a"].Files(), at["b"].Files()); slices.ContainsFunc(left, objectHasEvents) {
		t.Errorf("the two places have %v", left)
	}
}

func TestANodeThatHasNotHeardOfAMoveLeavesNoEventsInTheOldPlace(t *testing.T) {
	for pauseAt, paused := int64(1), true; paused; pauseAt++ {
		var requests atomic.Int64
		var armed atomic.Bool
		old, h, r := newFakeS3(), newHistory(1, 40), new(record)
		pause, wake, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
		first := bucketBehind(t, func(*http.Request) *fakeS3 {
			if armed.Load() && requests.Add(1) == pauseAt {
				armed.Store(false)
				close(pause)
				<-wake
			}
			return old
		})
		second := archive.Folder{FS: newMem(9)}
		nodes := setAt(t, h, r, func(address string, _ uint32) (archive.Bucket, error) {
			return map[string]archive.Bucket{"a": first, "b": second}[address], nil
		}, "a", "a", "a")
		leader, deaf := nodes[0], nodes[2]
		h.grow(100)
		leader.settle()
		due := deaf.runs()[slices.IndexFunc(deaf.runs(), func(run catalog.Run) bool { return isDue(run) && !slices.Contains(r.runs, run.Name()) })]
		leader.members = nodes[:2]
		armed.Store(true)
		go func() { ended <- deaf.archiver.Put(t.Context(), due) }()
		select {
		case <-pause:
		case err := <-ended:
			paused, ended = false, nil
			must(t, err)
		}
		armed.Store(false)
		leader.moveTo("b")
		err := leader.tryEmpty(func() {})
		if close(wake); paused {
			t.Log(<-ended)
		}
		if must(t, err); len(old.withEvents()) > 0 {
			t.Fatalf("an upload that was paused at request %d has left %v", pauseAt, old.withEvents())
		}
	}
}

func TestANodeRemembersAMoveThatTheLogHasLost(t *testing.T) {
	t.Parallel()
	r, at := new(record), shares{"a": newMem(8), "b": newMem(9)}
	n := setAt(t, newHistory(1, 40), r, at.open, "a")[0]
	before := n.places
	n.moveTo("b")
	must(t, n.tryEmpty(func() {}))
	after := n.places
	eventually(t, "it is on the disk", func() bool {
		places, err := archiver.NewPlaces(archiver.PlacesConfig{FS: n.fs})
		must(t, err)
		saved := places.Known()
		return proto.Equal(saved, after)
	})
	n.shut()
	n.places = before
	n.open()
	n.apply()
	n.check()
	if report, err := n.node.Report(t.Context()); err != nil || !proto.Equal(report.GetArchive(), after) {
		t.Errorf("it reports %v (%v)", report.GetArchive(), err)
	}
}

func TestANodeWhoseSettingDiffersSendsNothingThereAndSaysSo(t *testing.T) {
	t.Parallel()
	h, r, share := newHistory(1, 40), new(record), newMem(8)
	at := shares{"a": share, "mounted elsewhere": share}
	leader := setAt(t, h, r, at.open, "a", "a", "")[0]
	at["copy"] = share.Clone()
	copied := at["copy"].Files()
	others := map[string]*node{}
	for _, setting := range []string{"copy", "mounted elsewhere"} {
		o := leader.options
		o.Archive = setting
		o.Bucket, _ = at.open(setting, 0)
		others[setting] = leader.voter.add(newMem(5), o)
	}
	h.grow(200)
	leader.settle()
	finders := map[uint64]archiver.Finder{4: others["copy"].remote, 5: others["mounted elsewhere"].remote}
	leader.commit(leader.claimer.Aliases(t.Context(), sets.CurrentPlace(leader.places), finders))
	if aliases := sets.CurrentPlace(leader.places).GetAliases(); !slices.Equal(aliases, []string{"mounted elsewhere"}) {
		t.Fatalf("the aliases are %q", aliases)
	}
	odd := others["copy"]
	if err := odd.tryArchive(r, true); err == nil || !strings.Contains(odd.problem(), `its --archive is "copy"`) || odd.countRuns(isDue) > 0 {
		t.Errorf("the node has %v, and the problem %q", odd.runs(), odd.problem())
	}
	if !slices.Equal(at["copy"].Files(), copied) || len(share.Files()) != len(r.runs) {
		t.Errorf("the copy has %v, and the archive %v", at["copy"].Files(), share.Files())
	}
	for _, n := range []*node{leader.nodes[2], others["mounted elsewhere"]} {
		must(t, n.tryArchive(r, false))
		n.check()
	}
}

func TestAWrongBucketThatAnswersAtTheFirstUploadIsNotTheArchive(t *testing.T) {
	t.Parallel()
	r, store := new(record), &volume{mem: newMem(8)}
	nodes := setWith(t, newHistory(1, 40), store, store, store)
	right := store.swap(newMem(9))
	if err := nodes[0].tryArchive(r, true); err == nil || len(r.runs) > 0 || len(store.mem.Files()) > 0 || nodes[0].tryEndErasure() == nil {
		t.Fatalf("the ledger has %v, and the wrong bucket %v (%v)", r.runs, store.mem.Files(), err)
	}
	store.swap(right)
	must(t, nodes[0].tryArchive(r, true))
	checkAll(nodes)
}

// asEarlierRelease makes a set's archive what the release before would have left: with a marker, if it has a number, and no claim.
func asEarlierRelease(t *testing.T, nodes []*node, bucket *disk.Mem, marker uint64) {
	nodes[0].places, nodes[0].earlier = nil, true
	for _, n := range nodes {
		n.shut()
		_ = n.fs.Remove("archive-places") // it may not have been saved yet
		must(t, disk.WriteNumber(n.fs, "archive-marker", marker))
	}
	emptyFolder(t, bucket, ".", isClaim)
	for _, half := range []string{".1", ".2"} {
		if marker != 0 {
			must(t, disk.Replace(bucket, fmt.Sprint("marker.", marker, half), func(io.Writer) error { return nil }))
		}
	}
	for _, n := range nodes {
		n.open()
	}
}

func TestAnUpgradeAttachesOnlyTheBucketThatHasTheMarker(t *testing.T) {
	t.Parallel()
	h, r, right := newHistory(1, 40), new(record), newMem(8)
	store := &volume{mem: right}
	nodes := setWith(t, h, store, store)
	n := nodes[0]
	must(t, n.tryArchive(r, true))
	wrong := right.Clone() // it has a stray copy of every run, and a marker that nobody has seen
	asEarlierRelease(t, nodes, wrong, 5<<60)
	asEarlierRelease(t, nodes, right, 7<<60)
	for _, n.earlier = range []bool{true, false} {
		h.grow(200)
		n.settle()
		store.swap(wrong)
		before, committed := wrong.Files(), slices.Clone(r.runs)
		if err := n.tryArchive(r, true); err == nil || n.places != nil || !slices.Equal(r.runs, committed) || n.tryEndErasure() == nil ||
			!slices.Equal(objectsIn(wrong), slices.DeleteFunc(before, isClaim)) {
			t.Fatalf("the wrong bucket has %v, and the places are %v (%v)", wrong.Files(), n.places, err)
		}
		store.swap(right)
		if must(t, n.tryArchive(r, true)); n.countRuns(isDue) > 0 || (n.places == nil) != n.earlier {
			t.Fatalf("the node is left with %v, and the places are %v", n.runs(), n.places)
		}
		n.check()
	}
}

func TestAFolderGoesOnTakingRunsUntilTheUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	h, r, share := newHistory(1, 40), new(record), newMem(8)
	nodes := setWith(t, h, archive.Folder{FS: share}, archive.Folder{FS: share})
	must(t, nodes[0].tryArchive(r, true))
	asEarlierRelease(t, nodes, share, 0)
	h.grow(200)
	nodes[0].settle()
	for i, n := range nodes {
		if must(t, n.tryArchive(r, i == 0)); n.countRuns(isDue) > 0 {
			t.Errorf("a node is left with %v", n.runs())
		}
	}
	checkAll(nodes)
}
