package replica

import (
	"math/rand/v2"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/monitor"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// fillDisk appends so many MiB that do not compress, and returns the next number.
func (r *rig) fillDisk(l lease, mib wire.Seq) wire.Seq {
	noise, event := rand.NewChaCha8([32]byte{}), make([]byte, 512<<10)
	for seq := range 2 * mib {
		_, _ = noise.Read(event)
		if got := r.append(l, seq+1, string(event)); got != wire.Stored {
			r.t.Fatal(got)
		}
	}
	return 2*mib + 1
}

func (r *rig) bytesIn(dir string) (sum int64) {
	for _, name := range must(r.cfg.FS.List(dir)) {
		if data, err := disk.ReadFile(r.cfg.FS, dir+"/"+name); err == nil {
			sum += int64(len(data))
		}
	}
	return sum
}

func TestEventsThatAreNotYetInRunsCountAsUsedSpace(t *testing.T) {
	r := startAlone(t)
	r.fillDisk(r.acquire("a"), 4)
	r.until("they are counted", func() bool {
		owed := monitor.BallastBelow - r.space.free.Load()
		return owed >= 4<<20 && owed < 5<<20
	})
}

func TestAFullDiskGetsBackTheSpaceOfTheLogAndOfUnsealedEvents(t *testing.T) {
	r := startAlone(t)
	l := r.acquire("a")
	next := r.fillDisk(l, worthFreeing>>20+1)
	r.low.Store(true)
	r.until("the events are sealed", func() bool { return r.stored().Events == uint64(next-1) })
	r.until("the bundle log has been dropped", func() bool { return must(r.storage.Report(r.ctx)).GetSets()[0].GetLogBytes() < 1<<20 })
	r.call(trim("a", uint64(next)))
	r.until("the runs are empty", func() bool { return r.bytesIn("runs") < 1<<10 })
}

func TestEventsThatCompressWellDoNotStopAppendsOnADiskWithLittleRoom(t *testing.T) {
	r := startAlone(t)
	r.room.Store(40 << 20)
	l, seq := r.acquire("a"), wire.Seq(0)
	store := func(bytes int) {
		if seq++; r.append(l, seq, string(make([]byte, bytes))) != wire.Stored {
			t.Fatalf("append %d was not stored", seq)
		}
	}
	for range 2 {
		before := seq
		for range 48 {
			store(512 << 10)
		}
		r.until("most of them are in runs", func() bool {
			store(1) // since a pause would cut the window
			return r.stored().Events >= uint64(before)+24
		})
	}
}

func TestEntriesWithNoAppendsHaveTheLogCutOnAFullDisk(t *testing.T) {
	for free, want := range map[uint64]bool{monitor.Reserve: false, monitor.Reserve - 1: true} {
		r := new(Replica)
		r.space.free.Store(free)
		for range worthFreeing / entryCost {
			r.countLogged(consensus.Entry{Data: []byte("a renewal")}, new(state.Outcome))
		}
		if r.space.freeLog.Load() != want {
			t.Errorf("with %d bytes free, it wants a snapshot: %v", free, !want)
		}
	}
}

func TestAFullDiskHasItsLogCutForItsLastFewAppends(t *testing.T) {
	r := new(Replica)
	r.space.appended.Store(1 << 20)
	round := r.space.logCutter(&r.snapshots.size)
	for range quietRounds + 1 {
		round()
	}
	if !r.space.freeLog.Load() {
		t.Error("it wants no snapshot")
	}
}
