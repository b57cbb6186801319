package storage

import (
	"path"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// unsyncedEpochs fails the first sync of a folder after the file of epochs has got its name.
type unsyncedEpochs struct {
	disk.FS
	renamed, failed atomic.Bool
}

func (u *unsyncedEpochs) Rename(from, to string) error {
	err := u.FS.Rename(from, to)
	if path.Base(to) == epochsFile {
		u.renamed.Store(true)
	}
	return err
}

func (u *unsyncedEpochs) SyncDir(dir string) error {
	if u.renamed.Load() && !u.failed.Swap(true) {
		return syscall.EIO
	}
	return u.FS.SyncDir(dir)
}

func TestARecoveryWhoseLastSyncFailsNeedsNoRestart(t *testing.T) {
	t.Parallel()
	fs := &unsyncedEpochs{FS: newMem(1)}
	n, _, _ := setAfterLostTrims(t, 35, 6, true, fs)
	if n.recover() == nil {
		t.Fatal("the sync did not fail")
	}
	must(t, n.recover())
	must(t, n.follower.refusal())
	n.seal()
	must(t, n.readAll())
}
