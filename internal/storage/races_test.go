package storage

import (
	"io"
	"path"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// interrupted calls a function once: at its next sync of the folder of runs, or before its next removal there.
type interrupted struct {
	disk.FS
	atSync, atRemove atomic.Pointer[func()]
}

func interrupt(f *atomic.Pointer[func()], dir string) {
	if dir == catalog.Dir {
		if call := f.Swap(nil); call != nil {
			(*call)()
		}
	}
}

func (i *interrupted) SyncDir(dir string) error {
	interrupt(&i.atSync, dir)
	return i.FS.SyncDir(dir)
}

func (i *interrupted) Remove(name string) error {
	interrupt(&i.atRemove, path.Dir(name))
	return i.FS.Remove(name)
}

func TestAnErasureSweepsAwayNoRunThatAMergeIsInstalling(t *testing.T) {
	t.Parallel()
	h, fs := newHistory(1, 40), &interrupted{FS: newMem(1)}
	n := newNode(t, h, fs, unmerged)
	h.grow(100)
	n.seal()
	var sweeping sync.WaitGroup
	sweep := func() {
		swept := make(chan struct{})
		sweeping.Go(func() {
			defer close(swept)
			if err := n.catalog.Sweep(h.last()); err != nil {
				t.Error(err)
			}
		})
		select { // it must wait for the merge
		case <-swept:
		case <-time.After(100 * time.Millisecond):
		}
	}
	fs.atSync.Store(&sweep)
	_, err := n.rewrite(t.Context(), n.runs()[:2], 1, nil)
	sweeping.Wait()
	must(t, err)
	n.check()
}

func TestARunThatComesBackWhileItIsBeingRemovedLeavesACopy(t *testing.T) {
	t.Parallel()
	h, fs := newHistory(2, 40), &interrupted{FS: newMem(1)}
	n := newNode(t, h, fs, unmerged)
	h.grow(100)
	n.seal()
	h.trimSome()
	n.apply()
	old := n.runs()[0]
	file, err := disk.ReadFile(fs, fileOf(old))
	must(t, err)
	draft, err := n.catalog.Draft(func(dst io.Writer) (catalog.Run, error) { _, err := dst.Write(file); return old, err })
	must(t, err)
	repair := func() { _ = n.install(draft) } // it may be refused, and is then tried again
	fs.atRemove.Store(&repair)
	_, err = n.rewrite(t.Context(), catalog.Runs{old}, 0, h.first)
	must(t, err)
	must(t, n.catalog.Verify(t.Context(), n.catalog.Runs()[0], nil))
}
