package bundlelog

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

func open(t *testing.T, fs disk.FS) *Log {
	t.Helper()
	l, err := Open(Config{FS: fs, SegmentBytes: 3000, Written: func() {}, Synced: func(error) {}, SyncFailed: func() {}})
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func bundle(n uint64) (wire.BundleName, uint64, []byte) {
	body := bytes.Repeat([]byte{byte(n)}, int(200+n*131%1500))
	return wire.BundleName{Window: n / 5, Count: n}, wire.BundleSum(body), body
}

func store(l *Log, n uint64) error {
	done := make(chan error, 1)
	name, sum, body := bundle(n)
	l.Append(name, sum, body, func(err error) { done <- err })
	return <-done
}

func drop(l *Log, below uint64, keepSpares bool) error {
	l.SetFloor(below)
	return l.Drop(below, keepSpares)
}

func has(l *Log, n uint64) bool {
	name, sum, body := bundle(n)
	got, err := l.Get(name, sum, nil)
	return err == nil && bytes.Equal(got, body)
}

func TestACrashAtAnyStepKeepsEveryConfirmedBundle(t *testing.T) {
	const bundles = 30
	for step, confirmed := 0, uint64(0); confirmed < bundles; step++ {
		fs := disk.NewMem(rand.New(rand.NewPCG(uint64(step), 0)))
		l, below := open(t, fs), uint64(0)
		fs.StopAfter(step)
		for confirmed = 0; confirmed < bundles && store(l, confirmed) == nil; confirmed++ {
			below = max(confirmed/5, 1) - 1
			_ = drop(l, below, true)
		}
		l.Close()
		fs.Restart()
		fs.Crash()
		// The torn one is sent again, and its receipt must hold through another crash.
		l = open(t, fs)
		if err := store(l, confirmed); err != nil {
			t.Fatal(err)
		}
		l.Close()
		fs.Crash()
		l = open(t, fs)
		for n := 5 * below; n <= confirmed; n++ {
			if !has(l, n) {
				t.Fatalf("step %d: bundle %d of %d is lost", step, n, confirmed)
			}
		}
		l.Close()
	}
}

// readOnly opens files that take no writes, as on a full disk that copies on write.
type readOnly struct{ disk.FS }

type readOnlyFile struct{ disk.File }

func (r readOnly) Open(name string) (disk.File, error) {
	f, err := r.FS.Open(name)
	return readOnlyFile{f}, err
}

func (readOnlyFile) WriteAt([]byte, int64) (int, error) { return 0, syscall.ENOSPC }

func TestABundleWhoseSyncFailedCountsAfterARestartOnlyIfItIsOnTheDisk(t *testing.T) {
	for seed := range uint64(20) {
		fs := disk.NewMem(rand.New(rand.NewPCG(seed, 0)))
		l := open(t, fs)
		fs.FailNextSync()
		if store(l, 7) == nil {
			t.Fatal("a bundle was confirmed though its sync failed")
		}
		l.Close()
		fs.Restart()
		name, sum, _ := bundle(7)
		l = open(t, readOnly{fs})
		if _, synced := l.Has(name, sum); synced || !has(l, 7) {
			t.Errorf("seed %d: on a disk that takes no writes, it is synced: %v, and can be read: %v", seed, synced, has(l, 7))
		}
		l.Close()
		l = open(t, fs)
		_, synced := l.Has(name, sum)
		l.Close()
		fs.Crash()
		if l = open(t, fs); !synced || !has(l, 7) {
			t.Errorf("seed %d: it counted as synced: %v, and survived a power cut: %v", seed, synced, has(l, 7))
		}
		l.Close()
	}
}

func TestDamageCostsOnlyTheBundleThatItHits(t *testing.T) {
	for offset := int64(0); offset < headerSize+200; offset += 7 {
		fs := disk.NewMem(rand.New(rand.NewPCG(1, 0)))
		l := open(t, fs)
		err := errors.Join(store(l, 0), store(l, 1), store(l, 2))
		l.Close()
		if err = errors.Join(err, fs.Corrupt(fs.Files()[0], offset, 1)); err != nil {
			t.Fatal(err)
		}
		if l = open(t, fs); has(l, 0) || !has(l, 1) || !has(l, 2) {
			t.Errorf("damage at %d left %v, %v and %v", offset, has(l, 0), has(l, 1), has(l, 2))
		}
		l.Close()
	}
}

func TestReuseSparesAHardLinkAndDroppingLeavesNoBytes(t *testing.T) {
	dir := t.TempDir()
	l := open(t, disk.CopyOnWrite(disk.Dir(dir)))
	defer l.Close()
	var before []byte
	for n := range uint64(100) {
		if err := errors.Join(store(l, n), drop(l, n/5, true)); err != nil {
			t.Fatal(err)
		}
		if n == 0 {
			_ = os.Link(path.Join(dir, segmentName(l.active.salt)), path.Join(dir, "link"))
			before, _ = os.ReadFile(path.Join(dir, "link"))
		}
	}
	if after, _ := os.ReadFile(path.Join(dir, "link")); len(before) == 0 || !bytes.Equal(before, after) || l.Bytes() > 30_000 {
		t.Errorf("the link has %d bytes for %d, and the log %d", len(after), len(before), l.Bytes())
	}
	if err := drop(l, 100, false); err != nil || l.Bytes() != 0 {
		t.Errorf("%d bytes are left: %v", l.Bytes(), err)
	}
}
