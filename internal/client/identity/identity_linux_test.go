package identity

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// pair returns a file that has one session, and another in the same folder.
func pair(t *testing.T) (old, successor *File) {
	dir := t.TempDir()
	old, err := Create(dir, "c")
	if errors.Is(err, ErrNotLocal) {
		t.Skip(err)
	}
	old, successor = must(old, err), must(Create(dir, "c"))
	t.Cleanup(old.Close)
	t.Cleanup(successor.Close)
	old.Note(&pb.Session{Secret: 5, Opened: 6}, 0)
	old.Note(&pb.Session{Secret: 1<<64 - 1, Opened: 8}, 9)
	old.Forget(&pb.Session{Secret: 5})
	for writing := true; writing; runtime.Gosched() {
		old.mu.Lock()
		writing = old.writing
		old.mu.Unlock()
	}
	return old, successor
}

func requireDead(t *testing.T, successor *File, want int) {
	t.Helper()
	dead := successor.Watch().Look(time.Now())
	if len(dead) != want {
		t.Fatalf("%d are taken for dead, and not %d", len(dead), want)
	}
	for _, d := range dead {
		if c := d.Closes; len(c) != 1 || c[0].GetSession().GetSecret() != 1<<64-1 || c[0].GetSession().GetOpened() != 8 || c[0].GetLastRenewal() != 9 {
			t.Fatalf("its sessions are %v", c)
		}
	}
}

func TestAChildKeepsItsParentAlive(t *testing.T) {
	old, successor := pair(t)
	child := exec.Command("sleep", "600")
	child.ExtraFiles = []*os.File{old.Locked()}
	must(0, child.Start())
	defer func() { _ = child.Process.Kill() }()
	requireDead(t, successor, 0)
	must(0, old.file.Close())
	requireDead(t, successor, 0)
	must(0, child.Process.Kill())
	_ = child.Wait()
	requireDead(t, successor, 1)
}

func TestALockedFileIsWatchedUntilItsClientShowsLife(t *testing.T) {
	for _, renews := range []bool{false, true} {
		old, successor := pair(t)
		watch := successor.Watch()
		for range 3 {
			if len(watch.Look(time.Now())) > 0 || watch.Over() {
				t.Fatal("the file is not watched")
			}
		}
		if renews {
			must(old.file.WriteAt([]byte("10\n"), 2*lineBytes-3))
		} else {
			must(0, old.file.Close())
		}
		if dead := watch.Look(time.Now()); (len(dead) == 0) != renews || !watch.Over() {
			t.Errorf("renews %v: the dead are %v, and the watch is over: %v", renews, dead, watch.Over())
		}
	}
}

func TestACopyProvesNothing(t *testing.T) {
	old, successor := pair(t)
	copied := filepath.Join(filepath.Dir(old.path), "copy"+suffix)
	must(0, os.WriteFile(copied, must(os.ReadFile(old.path)), 0o600))
	requireDead(t, successor, 0)
	must(0, os.Rename(copied, old.path)) // as a restore does
	requireDead(t, successor, 0)

	successor.Watch().Look(time.Now().Add(2 * keepUnproven))
	if left := must(os.ReadDir(filepath.Dir(old.path))); len(left) != 1 || left[0].Name() != filepath.Base(successor.path) {
		t.Errorf("much later the folder has %v", left)
	}
}

func TestAnotherKernelOrClusterProvesNothing(t *testing.T) {
	old, successor := pair(t)
	must(0, old.file.Close())
	successor.boot = "another"
	requireDead(t, successor, 0)
	successor.boot, successor.cluster = old.boot, "another"
	requireDead(t, successor, 0)
	successor.cluster = old.cluster
	requireDead(t, successor, 1)
}

func TestAnUnknownFileSystemProvesNothing(t *testing.T) {
	file := must(os.Open("/proc/self/stat"))
	defer file.Close()
	if _, _, err := lockLocal(file); err == nil {
		t.Error("its lock was trusted")
	}
}
