package bundlelog

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// flaky is a disk whose reads fail for a while.
type flaky struct {
	disk.FS
	failing atomic.Bool
}

type flakyFile struct {
	disk.File
	on *flaky
}

func (f *flaky) Open(name string) (disk.File, error) {
	file, err := f.FS.Open(name)
	return flakyFile{file, f}, err
}

func (f flakyFile) ReadAt(b []byte, offset int64) (int, error) {
	if f.on.failing.Load() {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, offset)
}

func TestABundleOutlastsAFailedRead(t *testing.T) {
	for name, meanwhile := range map[string]func(*flaky) (*Log, bool){
		"at a start": func(fs *flaky) (*Log, bool) {
			fs.failing.Store(true)
			l := open(t, fs)
			return l, drop(l, 1, false) == nil
		},
		"at a start that a purge follows": func(fs *flaky) (*Log, bool) {
			fs.failing.Store(true)
			l := open(t, fs)
			fs.failing.Store(false)
			return l, purge(t, l, 1) == nil
		},
		"during a purge": func(fs *flaky) (*Log, bool) {
			l := open(t, fs)
			fs.failing.Store(true)
			return l, errors.Is(purge(t, l, 1), ErrDamaged)
		},
	} {
		fs := &flaky{FS: disk.NewMem(rand.New(rand.NewPCG(1, 0)))}
		l := open(t, fs)
		err := store(l, 7)
		l.Close()
		l, ok := meanwhile(fs)
		l.Close()
		fs.failing.Store(false)
		if l = open(t, fs); err != nil || !ok || !has(l, 7) {
			t.Errorf("%s: storing gave %v, the outcome was as expected: %v, and the bundle is there: %v", name, err, ok, has(l, 7))
		}
		l.Close()
	}
}

func TestALateDropSparesWhatALowerFloorHasLetIn(t *testing.T) {
	l := open(t, disk.NewMem(rand.New(rand.NewPCG(1, 0))))
	defer l.Close()
	l.SetFloor(9)
	l.SetFloor(1)
	if err := errors.Join(store(l, 7), l.Drop(9, false), l.Purge(t.Context(), 9, allNeeded)); err != nil || !has(l, 7) {
		t.Errorf("the bundle is there: %v, after %v", has(l, 7), err)
	}
}
