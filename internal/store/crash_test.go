package store

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/disk"
	"github.com/driftproof/driftproof/internal/store/archive"
	"github.com/driftproof/driftproof/internal/store/catalog"
)

// tiny merges fully after four windows, which keeps the number of steps small.
var tiny = Options{WindowBytes: 4 << 10, FanIn: 2}

// crashStory is some work on a store, to be cut short at each step.
type crashStory struct {
	// prepare runs before the disk is armed.
	prepare func(n *node, r *record)
	// work goes as far as the disk lets it.
	work func(n *node, r *record, stopped func() bool)
}

// crashAtEveryStep stops the disk after 0, 1, 2... changes, until the work needs no more. Each time it
// cuts the power, or only kills the process, and demands all the history back with no peer's help.
func crashAtEveryStep(t *testing.T, story crashStory) {
	for step, finished := 0, false; !finished; step++ {
		for variant := range 3 {
			t.Run(fmt.Sprint(step, "/", variant), func(t *testing.T) {
				h, r, options := newHistory(1, 12), new(record), tiny
				fs, objects := newMem(uint64(3*step+variant)), newMem(uint64(step))
				options.Bucket = archive.Folder{FS: objects}
				n := newNode(t, h, fs, options)
				story.prepare(n, r)
				stopped := func() bool { return strings.Contains(n.Stats().Problem, disk.ErrStopped.Error()) }
				fs.StopAfter(step)
				story.work(n, r, stopped)
				// A snapshot is saved as soon as its index is sealed, and the log before it is gone.
				sealed := n.sealed.index.Load()
				must(t, n.Close())
				finished = !errors.Is(fs.SyncDir("."), disk.ErrStopped)
				if fs.Restart(); variant > 0 {
					fs.Crash()
					objects.Crash()
				}
				n.snapshot = sealed
				n.open()
				if reach := n.catalog.Runs().Reach(catalog.Origin); reach < sealed {
					t.Fatalf("the log was sealed through %d, and the runs reach %d", sealed, reach)
				}
				n.apply()
				n.check()
				h.grow(15)
				n.settle()
				n.reclaim(true)
				must(t, n.tryArchive(r, true))
				n.check()
				if files := fs.Files(); len(files) != len(n.catalog.Runs()) {
					t.Errorf("the files are %v, for the runs %v", files, n.catalog.Runs())
				}
			})
			if t.Failed() {
				return
			}
		}
	}
}

func TestCrashWhileSealingAndMerging(t *testing.T) {
	crashAtEveryStep(t, crashStory{
		prepare: func(n *node, _ *record) { n.history.grow(55) },
		work: func(n *node, _ *record, stopped func() bool) {
			n.send()
			eventually(n.t, "the work ends", func() bool { return stopped() || n.sealed.index.Load() >= n.cut && n.merged() })
			if !stopped() && n.catalog.Runs()[0].Level < topLevel {
				n.t.Error("the story is too short to reach a full merge")
			}
		},
	})
}

func settled(n *node, _ *record) {
	n.history.grow(70)
	n.settle()
}

func TestCrashWhileReclaiming(t *testing.T) {
	crashAtEveryStep(t, crashStory{
		prepare: func(n *node, r *record) {
			settled(n, r)
			n.history.trimSome()
			n.settle()
		},
		work: func(n *node, _ *record, _ func() bool) { _ = n.Reclaim(n.t.Context(), true) },
	})
}

func TestCrashWhileArchiving(t *testing.T) {
	crashAtEveryStep(t, crashStory{prepare: settled, work: func(n *node, r *record, _ func() bool) { _ = n.tryArchive(r, true) }})
}

func TestCrashWhileReclaimingArchivedRuns(t *testing.T) {
	crashAtEveryStep(t, crashStory{
		prepare: func(n *node, r *record) {
			settled(n, r)
			must(n.t, n.tryArchive(r, true))
			n.history.trimSome()
			n.settle()
		},
		work: func(n *node, r *record, _ func() bool) {
			_ = n.Reclaim(n.t.Context(), true)
			_ = n.tryArchive(r, true)
		},
	})
}

func TestCrashOfTheBucketAtEveryStepOfAnUpload(t *testing.T) {
	for step, err := 0, disk.ErrStopped; err != nil; step++ {
		h, r, objects, options := newHistory(1, 12), new(record), newMem(uint64(step)), tiny
		options.Bucket = archive.Folder{FS: objects}
		n := newNode(t, h, newMem(1), options)
		settled(n, r)
		objects.StopAfter(step)
		err = n.tryArchive(r, true)
		objects.Crash()
		n.archive.Forget()
		n.check()
		must(t, n.tryArchive(r, true))
		n.check()
		if len(objects.Files()) != len(r.runs) {
			t.Fatalf("step %d: the bucket has %v for the runs %v", step, objects.Files(), r.runs)
		}
	}
}
