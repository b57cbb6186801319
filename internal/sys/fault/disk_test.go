package fault

import (
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

type rig struct {
	disk.FS
	*Control
	t          *testing.T
	data, undo string
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, data: t.TempDir(), undo: filepath.Join(t.TempDir(), "undo")}
	control, inj := newInjector(t, Options{Undo: r.undo})
	r.Control, r.FS = control, inj.FS(disk.Dir(r.data))
	return r
}

func (r *rig) ok(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// store writes a file durably.
func (r *rig) store(name, text string) {
	r.ok(disk.Replace(r, name, func(w io.Writer) error { _, err := io.WriteString(w, text); return err }))
}

func (r *rig) files() map[string]string {
	files := map[string]string{}
	for _, name := range must(r.List(".")) {
		files[name] = string(must(os.ReadFile(filepath.Join(r.data, name))))
	}
	return files
}

func (r *rig) want(files map[string]string) {
	r.t.Helper()
	if got := r.files(); !maps.Equal(got, files) {
		r.t.Fatalf("the disk holds %q, want %q", got, files)
	}
}

func TestPowerLossTakesBackWhatWasNotSynced(t *testing.T) {
	r := newRig(t)
	for _, name := range []string{"cut", "emptied", "moved", "removed", "replaced"} {
		r.store(name, name)
	}
	cut := must(r.Open("cut"))
	must(cut.WriteAt([]byte("CUT and more"), 0))
	r.ok(cut.Sync())
	before := r.files()

	must(cut.WriteAt([]byte("lost and longer than before"), 1))
	r.ok(cut.Truncate(2))
	must(r.Create("emptied"))
	r.ok(must(r.Create("nameless")).Sync())
	r.ok(r.Rename("moved", "replaced"))
	r.ok(r.Remove("removed"))
	must(LosePower(r.data, r.undo, rand.New(rand.NewPCG(1, 1))))
	r.want(before)
}

func TestPowerLossTearsTheLastWrite(t *testing.T) {
	r := newRig(t)
	r.store("log", strings.Repeat("0", 64*sector))
	f := must(r.Open("log"))
	must(f.WriteAt([]byte(strings.Repeat("a", 32*sector)), 0))
	must(f.WriteAt([]byte(strings.Repeat("b", 32*sector)), 32*sector))
	must(LosePower(r.data, r.undo, rand.New(rand.NewPCG(1, 1))))
	got := r.files()["log"]
	if b := strings.Count(got, "b"); strings.Contains(got, "a") || b == 0 || b == 32*sector || b%sector != 0 {
		t.Fatalf("%d bytes of the first write and %d of the last are left", strings.Count(got, "a"), b)
	}
}

func TestRollBackTakesBackSyncedChangesToo(t *testing.T) {
	r := newRig(t)
	r.store("state", "old")
	r.store("segment", "first")
	f := must(r.Open("segment"))
	must(f.WriteAt([]byte(" unsynced"), 5))
	before, then := r.files(), trueClock.Boot()

	must(f.WriteAt([]byte("overwritten at some length"), 0))
	r.ok(f.Sync())
	r.ok(r.Rename("segment", "spare"))
	r.ok(r.Remove("spare"))
	r.store("state", "new")
	r.store("state", "newer")
	r.store("run", "sealed")
	must(RollBack(r.data, r.undo, then))
	r.want(before)
}

func TestFailedSyncLosesItsWrites(t *testing.T) {
	r := newRig(t)
	r.store("log", "safe")
	f := must(r.Open("log"))
	must(f.WriteAt([]byte(" doomed"), 4))
	r.SetFailSyncs(true)
	if err := f.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatal(err)
	}
	r.SetFailSyncs(false)
	r.ok(f.Sync())
	r.want(map[string]string{"log": "safe"})
}

func TestFullAndSlowDisk(t *testing.T) {
	r := newRig(t)
	r.store("log", "0000")
	f := must(r.Open("log"))
	r.SetFull(true)
	must(f.WriteAt([]byte("1111"), 0))
	_, grow := f.WriteAt([]byte("2222"), 2)
	_, create := r.Create("run")
	if !errors.Is(grow, syscall.ENOSPC) || !errors.Is(create, syscall.ENOSPC) || must(r.Free()) != 0 {
		t.Fatalf("write: %v; create: %v", grow, create)
	}
	r.SetSyncDelay(30 * time.Millisecond)
	start := time.Now()
	if r.ok(f.Sync()); time.Since(start) < 30*time.Millisecond {
		t.Error("the sync was not delayed")
	}
	r.want(map[string]string{"log": "1111"})
}

func TestWriteBackMeetsASickDiskToo(t *testing.T) {
	r := newRig(t)
	r.store("run", "safe")
	f := must(r.Open("run"))
	r.SetSyncDelay(60 * time.Millisecond)
	start := time.Now()
	if r.ok(f.WriteBack(0, delayedBytes/2)); time.Since(start) < 30*time.Millisecond {
		t.Error("it was not delayed")
	}
	must(f.WriteAt([]byte(" doomed"), 4))
	r.SetFailSyncs(true)
	if err := f.WriteBack(4, 7); !errors.Is(err, syscall.EIO) {
		t.Fatal(err)
	}
	r.SetFailSyncs(false)
	r.ok(f.Sync())
	r.want(map[string]string{"run": "safe"})
}

func TestCorruptHitsLiveData(t *testing.T) {
	r := newRig(t)
	live, unused := strings.Repeat("x", 100), strings.Repeat("\x00", 1<<16)
	r.store("log", live+unused)
	r.store("spare", unused)
	random := rand.New(rand.NewPCG(1, 1))
	must(Corrupt(filepath.Join(r.data, "log"), 1<<20, random))
	if _, err := Corrupt(filepath.Join(r.data, "spare"), 1<<20, random); !errors.Is(err, ErrBlank) {
		t.Fatal(err)
	}
	if got := r.files(); strings.Count(got["log"], "x") != 92 || got["log"][100:] != unused || got["spare"] != unused {
		t.Fatalf("the log begins %q", got["log"][:100])
	}
}

func TestARecordHasItsOwnDelayAndNoFaultOfTheData(t *testing.T) {
	const delay = 30 * time.Millisecond
	control, inj := newInjector(t, Options{RecordDelay: delay})
	control.SetFull(true)
	control.SetFailSyncs(true)
	f := must(inj.Record(disk.Dir(t.TempDir())).Create("acked"))
	defer f.Close()
	start := time.Now()
	if err := f.Sync(); err != nil || time.Since(start) < delay {
		t.Errorf("the sync took %v: %v", time.Since(start), err)
	}
}
