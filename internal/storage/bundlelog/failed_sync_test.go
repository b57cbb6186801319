package bundlelog

import (
	"math/rand/v2"
	"testing"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

func TestFailedSyncsMakeNoMoreFilesThanSoundOnes(t *testing.T) {
	mem := disk.NewMem(rand.New(rand.NewPCG(1, 0)))
	l, err := Open(Config{FS: mem, Written: func() {}, Synced: func(error) {}, SyncFailed: func() {}})
	if err != nil {
		t.Fatal(err)
	}
	for n := range uint64(100) {
		if mem.FailNextSync(); store(l, n) == nil {
			t.Fatal("a bundle whose sync failed was confirmed")
		}
	}
	if files := mem.Files(); len(files) != 1 {
		t.Errorf("there are %d files", len(files))
	}
	if err := store(l, 100); err != nil {
		t.Fatal(err)
	}
	name, sum, _ := bundle(99)
	if _, synced := l.Has(name, sum); synced {
		t.Error("a later sync counts for a bundle whose own had failed")
	}
	l.Close()
	mem.Crash()
	l = open(t, mem)
	if !has(l, 100) {
		t.Error("the first bundle that was confirmed again is lost")
	}
	l.Close()
}
