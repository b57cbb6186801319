package storage

import (
	"errors"
	"io"
	"path"
	"testing"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// watchedRenames calls look just before and just after a run gets its name, and then fails each sync of the runs' folder with syncErr.
type watchedRenames struct {
	disk.FS
	look    func(renamed bool)
	syncErr error
}

func (f *watchedRenames) Rename(from, to string) error {
	if f.look == nil || path.Dir(to) != catalog.Dir {
		return f.FS.Rename(from, to)
	}
	f.look(false)
	defer f.look(true)
	return f.FS.Rename(from, to)
}

func (f *watchedRenames) SyncDir(dir string) error {
	if f.look != nil && dir == catalog.Dir && f.syncErr != nil {
		return f.syncErr
	}
	return f.FS.SyncDir(dir)
}

func TestADamagedFileIsNotReadOnceItsRepairHasItsName(t *testing.T) {
	t.Parallel()
	for _, syncErr := range []error{nil, io.ErrShortWrite} {
		h, mem := newHistory(4, 20), newMem(1)
		h.grow(200)
		n := newNode(t, h, mem, small)
		n.settle()
		r := n.runs()[0]
		n.shut()

		fs := &watchedRenames{FS: mem, syncErr: syncErr}
		c, err := catalog.Open(fs, n.problems.logger)
		must(t, err)
		read := func() error {
			held, err := c.Hold(r)
			must(t, err)
			defer held.Release()
			return held.Verify(t.Context(), held.File)
		}
		repaired, err := c.Draft(func(dst io.Writer) (catalog.Run, error) {
			file, release, err := c.OpenUnchecked(r)
			must(t, err)
			defer release()
			_, err = io.Copy(dst, file)
			return r, err
		})
		must(t, err)
		must(t, mem.Corrupt(fileOf(r), 50, 1))
		if read() == nil {
			t.Fatal("the run is not damaged")
		}
		looks := 0
		fs.look = func(renamed bool) {
			looks++
			if err := read(); (err == nil) != renamed {
				t.Errorf("renamed: %v, and a read gave %v", renamed, err)
			}
		}
		if err := c.Install(repaired); !errors.Is(err, syncErr) || looks != 2 {
			t.Fatalf("the sync gave %v, and the installation %v after %d looks", syncErr, err, looks)
		}
		if err := read(); err != nil {
			t.Errorf("after a sync that gave %v, a read gave %v", syncErr, err)
		}
		c.Close()
	}
}
