package storage

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// tiny merges fully after four windows, which keeps the number of steps small.
var tiny = Options{FanIn: 2, SegmentBytes: 2 << 10}

// crashStory is some work on a node, to be cut short at each step.
type crashStory struct {
	archives bool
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
				if h.windowWeight = 4 << 10; story.archives {
					options.Bucket = archive.Folder{FS: objects}
				}
				n := newNode(t, h, fs, options)
				story.prepare(n, r)
				stopped := func() bool { return strings.Contains(n.problem(), disk.ErrStopped.Error()) }
				fs.StopAfter(step)
				story.work(n, r, stopped)
				// The verdicts through a cut are gone as soon as the node says that it has the run.
				n.poll()
				sealed := n.sealed
				n.shut()
				finished = !errors.Is(fs.SyncDir("."), disk.ErrStopped)
				if fs.Restart(); variant > 0 {
					fs.Crash()
					objects.Crash()
				}
				n.open()
				if reach := n.catalog.Runs().Reach(catalog.Origin); reach < sealed {
					t.Fatalf("the log was sealed through %d, and the runs reach %d", sealed, reach)
				}
				n.until("it has what was confirmed", func() bool { return n.sees(n.latest()) })
				must(t, n.readAll())
				n.apply()
				n.check()
				h.grow(15)
				n.settle()
				n.reclaim(true)
				must(t, n.tryArchive(r, true))
				n.check()
				if files := runFiles(fs); len(files) != len(n.catalog.Runs()) {
					t.Errorf("the files are %v, for the runs %v", files, n.catalog.Runs())
				}
			})
			if t.Failed() {
				return
			}
		}
	}
}

func TestCrashWhileStoringSortingAndMerging(t *testing.T) {
	t.Parallel()
	crashAtEveryStep(t, crashStory{
		prepare: func(n *node, _ *record) { n.history.grow(55) },
		work: func(n *node, _ *record, stopped func() bool) {
			// The log refuses a bundle before the node names the problem, and the work so far may be done by then.
			sentAll := n.send()
			// The node names only its first problem, which can change, so the answer is kept.
			cutShort := false
			n.until("the work ends", func() bool {
				_ = n.tryReclaim(true)
				cutShort = stopped()
				return cutShort || sentAll && n.allSealed() && n.merged()
			})
			if !cutShort && n.catalog.Runs()[0].Level < topLevel {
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
	t.Parallel()
	crashAtEveryStep(t, crashStory{
		prepare: func(n *node, r *record) {
			settled(n, r)
			n.history.trimSome()
			n.settle()
		},
		work: func(n *node, _ *record, _ func() bool) { _ = n.tryReclaim(true) },
	})
}

func TestCrashWhileArchiving(t *testing.T) {
	t.Parallel()
	crashAtEveryStep(t, crashStory{archives: true, prepare: settled, work: func(n *node, r *record, _ func() bool) { _ = n.tryArchive(r, true) }})
}

func TestCrashWhileReclaimingArchivedRuns(t *testing.T) {
	t.Parallel()
	crashAtEveryStep(t, crashStory{
		archives: true,
		prepare: func(n *node, r *record) {
			settled(n, r)
			must(n.t, n.tryArchive(r, true))
			n.history.trimSome()
			n.settle()
		},
		work: func(n *node, r *record, _ func() bool) {
			_ = n.tryReclaim(true)
			_ = n.tryArchive(r, true)
		},
	})
}

func TestCrashOfTheBucketAtEveryStepOfAnUpload(t *testing.T) {
	t.Parallel()
	for step, err := 0, disk.ErrStopped; err != nil; step++ {
		h, r, objects, options := newHistory(1, 12), new(record), newMem(uint64(step)), tiny
		options.Bucket, h.windowWeight = archive.Folder{FS: objects}, 4<<10
		n := newNode(t, h, newMem(1), options)
		settled(n, r)
		objects.StopAfter(step)
		err = n.tryArchive(r, true)
		objects.Crash()
		n.node.archive.Forget()
		n.check()
		must(t, n.tryArchive(r, true))
		n.check()
		if len(objects.Files()) != len(r.runs) {
			t.Fatalf("step %d: the bucket has %v for the runs %v", step, objects.Files(), r.runs)
		}
	}
}
