package archive

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// overtaken is a folder in which a rival stores an object at the last moment.
type overtaken struct {
	disk.WriteOnce
	rival func(to string)
}

func (o overtaken) Rename(from, to string) error { o.rival(to); return o.WriteOnce.Rename(from, to) }
func (o overtaken) Link(from, to string) error   { o.rival(to); return o.WriteOnce.Link(from, to) }

func TestPutNewInAFolderLeavesAnObjectThatComesAtTheLastMoment(t *testing.T) {
	dir := t.TempDir()
	a := New(Folder{FS: overtaken{disk.WriteOnce{Dir: disk.Dir(dir)}, func(to string) {
		if to == "run" {
			if err := os.WriteFile(filepath.Join(dir, to), []byte("rival"), 0o600); err != nil {
				t.Error(err)
			}
		}
	}}}, clock.System{})
	for name, want := range map[string]string{"run": "rival", "other": "new"} {
		err := a.PutNew(t.Context(), name, section([]byte("new")))
		if got, _ := os.ReadFile(filepath.Join(dir, name)); err != nil || string(got) != want {
			t.Errorf("%s holds %q (%v)", name, got, err)
		}
	}
	if names, err := a.List(t.Context()); err != nil || len(names) != 2 {
		t.Errorf("the folder has %v (%v)", names, err)
	}
}

// linkless is a folder with no hard links, whose next rename to the name "run" waits for a rival.
type linkless struct {
	disk.FS
	rival func()
}

func (l *linkless) Rename(from, to string) error {
	if rival := l.rival; to == "run" && rival != nil {
		l.rival = nil
		rival()
	}
	return l.FS.Rename(from, to)
}

func TestPutNewReplacesNothingInAFolderWithNoHardLinks(t *testing.T) {
	for _, rivalHasLinks := range []bool{false, true} {
		dir := disk.Dir(t.TempDir())
		var rivals disk.FS = dir
		if rivalHasLinks {
			rivals = disk.WriteOnce{Dir: dir}
		}
		a := New(Folder{FS: &linkless{dir, func() {
			if err := New(Folder{FS: rivals}, clock.System{}).PutNew(t.Context(), "run", section([]byte("rival"))); err != nil {
				t.Error(err)
			}
		}}}, clock.System{})
		err := a.PutNew(t.Context(), "run", section([]byte("new")))
		names, _ := dir.List(".")
		if got, _ := disk.ReadFile(dir, "run"); err != nil || string(got) != "rival" || len(names) != 1 {
			t.Errorf("the folder has %v, and the object holds %q (%v)", names, got, err)
		}
	}
}

func TestPutNewTriesAgainIfARivalOustsItAndDies(t *testing.T) {
	dir := disk.Dir(t.TempDir())
	a := New(Folder{FS: &linkless{dir, func() {
		names, _ := dir.List(".")
		if err := dir.Rename(names[0], disk.Candidate("run")); err != nil {
			t.Error(err)
		}
	}}}, clock.System{})
	err := a.PutNew(t.Context(), "run", section([]byte("new")))
	if names, _ := dir.List("."); err != nil || len(names) != 1 || names[0] != "run" {
		t.Errorf("the folder has %v (%v)", names, err)
	}
}

// hanging is a share whose calls wait until back is closed.
type hanging struct {
	disk.FS
	back chan struct{}
}

func (h hanging) Open(name string) (disk.File, error) { <-h.back; return h.FS.Open(name) }
func (h hanging) List(dir string) ([]string, error)   { <-h.back; return h.FS.List(dir) }
func (h hanging) Remove(name string) error            { <-h.back; return h.FS.Remove(name) }
func (h hanging) SyncDir(dir string) error            { <-h.back; return h.FS.SyncDir(dir) }

func TestEveryCallToAFolderThatHangsFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		share := hanging{disk.NewMem(rand.New(rand.NewPCG(1, 1))), make(chan struct{})}
		a, ctx := New(Folder{FS: share}, clock.System{}), t.Context()
		read := func() error { _, err := a.Reader(ctx, "run", 3, false).ReadAt(make([]byte, 3), 0); return err }
		put := func() error { return a.Put(ctx, "run", section([]byte("new"))) }
		for name, call := range map[string]func() error{"read": read, "put": put, "claim": a.MakeFolderOnShare, "check": a.CheckPresent, "sync": func() error { return a.Sync() },
			"list": func() error { _, err := a.List(ctx); return err }, "delete": func() error { return a.Delete(ctx, "other") }} {
			if call() == nil {
				t.Errorf("a %s succeeded", name)
			}
		}
		go func() { _ = a.Sync() }()
		synctest.Wait()
		if began := time.Now(); read() == nil || time.Since(began) > 0 {
			t.Errorf("a read waited for %v beside another call", time.Since(began))
		}
		close(share.back)
		synctest.Wait()
		if names, err := a.List(ctx); err != nil || len(names) > 0 {
			t.Errorf("the uploads that were given up have left %v (%v)", names, err)
		}
		if err := errors.Join(put(), read()); err != nil {
			t.Error(err)
		}
	})
}
