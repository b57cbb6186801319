package storage

import (
	"io"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/plan"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// large has no group that is small enough to be merged at once.
var large = Options{FanIn: 2, SegmentBytes: small.SegmentBytes, SmallGroup: 1}

// addWindows seals windows of the same size.
func (v *voter) addWindows(count, bytes int) {
	for v.history.windowWeight = 1 << 30; count > 0; count-- {
		noise := make([]byte, bytes)
		_, _ = rand.NewChaCha8([32]byte{byte(v.history.cuts)}).Read(noise)
		v.history.bundle(1, func() (wire.ShardID, [][]byte) { return 0, slices.Collect(slices.Chunk(noise, bytes/20)) })
		v.history.cut()
	}
	v.seal()
}

func levelsOf(runs catalog.Runs) (levels string) {
	for _, r := range runs {
		levels += string('0' + r.Level)
	}
	return levels
}

func TestALongHistoryIsMergedOnce(t *testing.T) {
	t.Parallel()
	nodes := three(t, newHistory(1, 1), large)
	n := nodes[0]
	n.addWindows(8, 3000)
	n.addWindows(10, 2000)
	n.until("the later groups are merged", func() bool {
		done := true
		for _, n := range nodes {
			must(t, n.tidy(Trims{}))
			done = done && levelsOf(n.runs()) == "000000002200"
		}
		return done
	})
	for _, n := range nodes {
		n.check()
	}

	// A backup that ends inside a merged run gets the parts that two merges would have made, or the run itself.
	merged := n.runs()[8]
	h, err := n.catalog.Hold(merged)
	must(t, err)
	defer h.Release()
	for overlaps, want := range map[bool]string{false: "01200", true: "2200"} {
		var got catalog.Runs
		must(t, n.remote.Set(0).Export(t.Context(), Tip{h.Cuts()[0].Index, overlaps}, n.latest(), n.history.first, func(write func(io.Writer) (run.Info, error)) error {
			info, err := write(io.Discard)
			got = append(got, catalog.Run{Info: info})
			return err
		}))
		if levelsOf(got) != want {
			t.Errorf("with Overlaps %v, the export has the levels %s", overlaps, levelsOf(got))
		}
	}
}

func TestWindowsAreNotSavedUpForAMergeThatHasNoRoom(t *testing.T) {
	t.Parallel()
	fs := crowdedFS{newMem(1), new(atomic.Uint64)}
	fs.free.Store(1 << 40)
	n := newNode(t, newHistory(1, 1), fs, large)
	n.addWindows(8, 3000)
	n.addWindows(14, 2000)
	if saved := n.stock().SavedUp(n.runs()); !slices.Equal(saved, n.runs()[8:16]) {
		t.Errorf("it saves up %v", saved)
	}
	fs.free.Store(100 << 10)
	if must(t, n.tidy(Trims{})); len(n.stock().SavedUp(n.runs())) > 0 || len(n.runs()) < 22 {
		t.Errorf("without room it saves up %d runs, and has the levels %s", len(n.stock().SavedUp(n.runs())), levelsOf(n.runs()))
	}
	fs.free.Store(1 << 40)
	n.until("they are merged", func() bool { return n.tidy(Trims{}) == nil && levelsOf(n.runs()) == "0000000022200" })
}

func TestSmallRunsAreMergedOnADiskWithLittleRoom(t *testing.T) {
	t.Parallel()
	fs := crowdedFS{newMem(1), new(atomic.Uint64)}
	fs.free.Store(Reserve)
	n := newNode(t, newHistory(1, 1), fs, small)
	n.addWindows(small.FanIn, 100)
	if must(t, n.tidy(Trims{})); levelsOf(n.runs()) != "1" {
		t.Errorf("the runs have the levels %s", levelsOf(n.runs()))
	}
}

func TestABurstDoesNotKeepLaterRunsFromBeingMerged(t *testing.T) {
	t.Parallel()
	n := newNode(t, newHistory(1, 1), newMem(1), Options{FanIn: 2, SegmentBytes: small.SegmentBytes, SmallGroup: 20_000})
	n.addWindows(2, 20_000)
	n.addWindows(plan.MaxUnmerged/2, 20)
	n.until("only the burst waits", func() bool {
		must(t, n.tidy(Trims{}))
		return levelsOf(n.runs()) == "00"+strings.Repeat("1", plan.MaxUnmerged/4)
	})
	n.addWindows(plan.MaxUnmerged/2+4, 20)
	n.until("all but the burst's group are merged twice", func() bool {
		must(t, n.tidy(Trims{}))
		return levelsOf(n.runs()) == "11"+strings.Repeat("2", plan.MaxUnmerged/4)+"1"
	})
	n.check()
}

// heldCreates is a disk on which new runs wait to be begun.
type heldCreates struct {
	disk.FS
	hold    sync.RWMutex
	waiting atomic.Int32
}

func (d *heldCreates) Create(name string) (disk.File, error) {
	if path.Dir(name) == catalog.Dir {
		d.waiting.Add(1)
		d.hold.RLock()
		defer d.hold.RUnlock()
		d.waiting.Add(-1)
	}
	return d.FS.Create(name)
}

func TestWindowsThatHoldUpTheArchiveAreMergedInAHurryAndSideBySide(t *testing.T) {
	t.Parallel()
	fs := &heldCreates{FS: newMem(1)}
	n := newNode(t, newHistory(1, 1), fs, Options{FanIn: 2, SmallGroup: 1, KeepLocal: time.Hour,
		Bucket: archive.Folder{FS: newMem(9), Dir: "cluster"}})
	must(t, n.tryAttach())
	n.addWindows(2*plan.BusyGroups, plan.TinyGroup/2+100)
	if n.noteLateness(); n.late.Load() {
		t.Fatal("upkeep is late before anything is due")
	}
	n.later += 2 * time.Hour
	n.until("upkeep is late", func() bool { n.poll(); return n.late.Load() })

	fs.hold.Lock()
	release := sync.OnceFunc(fs.hold.Unlock)
	defer release()
	tidied := make(chan error, 1)
	go func() { tidied <- n.tidy(Trims{}, JobMergeWindows) }()
	eventually(t, "all merges have begun", func() bool { return fs.waiting.Load() == plan.BusyGroups })
	release()
	must(t, <-tidied)
	n.settle()
	n.until("upkeep is in time", func() bool { return !n.late.Load() })
	if n.check(); levelsOf(n.runs()) != "111" {
		t.Errorf("the runs have the levels %s", levelsOf(n.runs()))
	}
}
