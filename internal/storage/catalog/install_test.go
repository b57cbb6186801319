package catalog

import (
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"

	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// countedSyncs fails each sync of a folder with err.
type countedSyncs struct {
	disk.FS
	syncs int
	err   error
}

func (f *countedSyncs) SyncDir(dir string) error {
	f.syncs++
	return errors.Join(f.err, f.FS.SyncDir(dir))
}

func TestRunsThatWaitToBeInstalledShareOneSyncAndItsFailure(t *testing.T) {
	const count = 8
	for _, failure := range []error{nil, io.ErrShortWrite} {
		fsys := &countedSyncs{FS: disk.NewMem(rand.New(rand.NewPCG(1, 1)))}
		c, err := Open(fsys, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		fsys.syncs, fsys.err = 0, failure
		c.installing.Lock()
		var installers sync.WaitGroup
		for i := range uint64(count) {
			d, err := c.Draft(func(io.Writer) (Run, error) {
				return Run{Info: run.Info{Extent: run.Extent{After: Origin + i, Through: Origin + i + 1}}}, nil
			})
			if err != nil {
				t.Fatal(err)
			}
			installers.Go(func() {
				if _, err := c.publish([]*Draft{d}); !errors.Is(err, failure) {
					t.Errorf("the sync gave %v, and the installation %v", failure, err)
				}
			})
		}
		for waiting := 0; waiting < count; runtime.Gosched() {
			c.queueing.Lock()
			waiting = len(c.queue)
			c.queueing.Unlock()
		}
		c.installing.Unlock()
		installers.Wait()
		if whole := c.Runs().Reach(Origin) == Origin+count; fsys.syncs != 1 || whole != (failure == nil) || !whole && len(c.Runs()) > 0 {
			t.Errorf("after %d syncs that gave %v, the runs are %v", fsys.syncs, failure, c.Runs())
		}
	}
}
