package wal

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// holdsAny reports whether some file has a piece of one of the entries.
func holdsAny(t *testing.T, mem *disk.Mem, entries []Entry) bool {
	return slices.ContainsFunc(mem.Files(), func(name string) bool {
		file, err := disk.ReadFile(mem, name)
		check(t, err)
		return slices.ContainsFunc(entries, func(e Entry) bool { return len(e.Data) >= 16 && bytes.Contains(file, e.Data[:16]) })
	})
}

func TestRewritingLeavesNothingOfCompactedEntriesThroughACrashAtAnyStep(t *testing.T) {
	const dropped = 100
	for step, done := 0, false; !done; step++ {
		mem := newDisk(uint64(step))
		l := open(t, mem, tiny)
		all := fill(t, l, 130)
		check(t, saveSnapshot(l, 1, 1))
		check(t, saveSnapshot(l, dropped, all[dropped-1].Term))
		l.Compact(dropped)
		check(t, l.Save(l.State(), nil))
		check(t, l.Maintain())
		if !holdsAny(t, mem, all[:dropped]) {
			t.Fatal("compacting has left nothing to erase")
		}
		mem.StopAfter(step)
		done = l.Rewrite(t.Context()) == nil
		for range 20 {
			crashed := mem.Clone()
			crashed.Crash()
			if snapshots, _ := crashed.List(SnapshotDir); done && len(snapshots) != 1 {
				t.Fatalf("a crash brings back the snapshots %v", snapshots)
			}
		}
		mem.Crash()
		l = open(t, mem, tiny)
		wantLog(t, l, all[dropped:])
		if !done {
			check(t, l.Rewrite(t.Context()))
		}
		if holdsAny(t, mem, all[:dropped]) || l.State().Lost {
			t.Fatalf("after a crash at step %d, a compacted entry is left, or the state is %+v", step, l.State())
		}
	}
}

func TestTheLogTakesWritesWhileItIsRewritten(t *testing.T) {
	mem := newDisk(1)
	l := open(t, mem, tiny)
	all := fill(t, l, 60)
	var rewriting sync.WaitGroup
	rewriting.Go(func() {
		for range 20 {
			if err := l.Rewrite(t.Context()); err != nil {
				t.Error(err)
			}
		}
	})
	for term := uint64(10); term < 200; term++ { // each write replaces the last entry, and adds one
		last := uint64(len(all))
		all = append(all[:last-1], entries(last, last+1, term)...)
		check(t, l.Save(State{Term: term}, all[last-1:]))
		check(t, l.Maintain())
	}
	rewriting.Wait()
	mem.Crash()
	wantLog(t, open(t, mem, tiny), all)
}

// With every entry compacted, the old segment holds nothing but the only record of the term and the vote.
func TestTheLastWriteStaysUntilTheNextSegmentHasOne(t *testing.T) {
	mem := newDisk(1)
	l := open(t, mem, tiny)
	all := fill(t, l, 60)
	check(t, saveSnapshot(l, 60, all[59].Term))
	l.Compact(60)
	want := State{Term: 99, Vote: 2, Commit: 60}
	check(t, l.Save(want, nil))
	_, err := l.active.file.WriteAt(make([]byte, 4*sectorSize), sectorOffset(l.tail)) // room for the seal
	check(t, err)
	mem.SetFull(true)
	if err := l.Rewrite(t.Context()); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("a rewrite on a full disk gave %v", err)
	}
	check(t, l.ReleaseSpace())
	mem.Restart()
	mem.SetFull(false)
	if got := open(t, mem, tiny).State(); got.Lost || got.Term != want.Term || got.Vote != want.Vote {
		t.Errorf("the state is %+v", got)
	}
}

// keeping fails to remove files while it is told to.
type keeping struct {
	disk.FS
	on bool
}

func (k *keeping) Remove(name string) error {
	if k.on {
		return syscall.EIO
	}
	return k.FS.Remove(name)
}

func TestRewritingOutlastsAnOldSnapshotFromAPeer(t *testing.T) {
	synctest.Test(t, testOldSnapshotFromAPeer)
}

func testOldSnapshotFromAPeer(t *testing.T) {
	peer, mem := open(t, newDisk(1), tiny), newDisk(2)
	check(t, saveSnapshot(peer, 1, 1))
	file, closer, err := peer.OpenSnapshotFile()
	check(t, err)
	defer closer.Close()
	fs := &keeping{FS: mem}
	l := open(t, fs, tiny)
	old, err := l.ReceiveSnapshot(file)
	check(t, err)
	check(t, saveSnapshot(l, 20, fill(t, l, 20)[19].Term))

	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	if err := l.Rewrite(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with an old snapshot on its way, rewriting gave %v", err)
	}
	fs.on = true
	if old.Discard() == nil {
		t.Fatal("the removal did not fail")
	}
	fs.on = false
	check(t, l.Rewrite(t.Context()))
	mem.Crash()
	if left, _ := mem.List(SnapshotDir); len(left) != 1 {
		t.Errorf("the snapshots are %v", left)
	}
}
