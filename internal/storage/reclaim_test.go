package storage

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

func TestARunThatIsHalfTrimmedIsRewrittenWhateverThePattern(t *testing.T) {
	t.Parallel()
	for _, pattern := range []struct{ period, kept int }{{10, 2}, {20, 9}} {
		for shift := range pattern.period {
			const streams = 640
			h := newHistory(1, streams)
			n := newNode(t, h, newMem(1), small)
			n.addRun(slices.Repeat([]int{200}, streams)...)
			for id := range streams {
				if (id+shift)%pattern.period >= pattern.kept {
					h.trim(wire.ShardID(id), 1<<40)
				}
			}
			n.apply()
			if n.reclaim(false); n.report().GetRunEvents() > streams/2 {
				t.Errorf("with %+v from %d on, the runs are %v", pattern, shift, n.runs())
			}
			n.shut()
		}
	}
}

func TestALimitOfNoBytesKeepsNoByte(t *testing.T) {
	t.Parallel()
	h := newHistory(1, 1)
	n := newNode(t, h, newMem(1), small)
	n.addRun(1)
	for _, source := range []History{n.node.Set(0), n.remote.Set(0)} {
		for under, want := range map[bool]wire.Seq{false: 0, true: 2} {
			var got wire.Seq
			must(t, source.Expire(t.Context(), n.latest(), Retention{First: h.first, Streams: 1,
				Limit: func(wire.ShardID) Limit { return Limit{Bytes: 1, Under: under} },
				Trim:  func(_ wire.ShardID, before wire.Seq) error { got = before; return nil }}))
			if got != want {
				t.Errorf("with Under %v, the stream is trimmed before %d", under, got)
			}
		}
	}
}

// brimming is a disk that has no free byte, apart from those that are punched out of a file.
type brimming struct {
	*disk.Mem
	free *atomic.Int64
	// snatched says that another program takes those too.
	snatched *atomic.Bool
}

func (b brimming) Free() (uint64, error) { return uint64(b.free.Load()), nil }

func (b brimming) Open(name string) (disk.File, error) {
	f, err := b.Mem.Open(name)
	return brimmingFile{f, b}, err
}

type brimmingFile struct {
	disk.File
	on brimming
}

func (f brimmingFile) Punch(offset, length int64) error {
	if !f.on.snatched.Load() {
		f.on.free.Add(length)
	}
	return f.File.Punch(offset, length)
}

func TestATrimFreesSpaceOnADiskThatHasNone(t *testing.T) {
	t.Parallel()
	for _, interrupted := range []bool{false, true} {
		h, fs := newHistory(1, 3), brimming{newMem(1), new(atomic.Int64), new(atomic.Bool)}
		fs.free.Store(1 << 40)
		n := newNode(t, h, fs, small)
		n.addRun(1<<20, 20<<10, 1<<20)
		h.trim(0, 1<<40)
		h.trim(1, 1<<40)
		h.trim(2, 1<<40)
		n.apply()
		if fs.free.Store(0); interrupted {
			if fs.snatched.Store(true); n.tryReclaim(false) == nil {
				t.Fatal("it rewrote a run with no room")
			}
			must(t, n.readAll())
			n.shut()
			fs.free.Store(1 << 20)
			n.open()
			n.seal()
		}
		if n.reclaim(false); n.runs().Bytes() > 30<<10 {
			t.Errorf("the runs are %v", n.runs())
		}
		n.check()
	}
}

// A recovery that loses the trim could not read the run, and would set it aside with the events that it keeps.
func TestAFullDiskLeavesARunSoundThatKeepsEvents(t *testing.T) {
	t.Parallel()
	h, fs := newHistory(1, 3), brimming{newMem(1), new(atomic.Int64), new(atomic.Bool)}
	fs.free.Store(1 << 40)
	n := newNode(t, h, fs, small)
	n.addRun(1<<20, 20<<10, 1<<20)
	h.trim(0, 1<<40)
	h.trim(2, 1<<40)
	n.apply()
	fs.free.Store(0)
	if fs.snatched.Store(true); n.tryReclaim(false) == nil {
		t.Fatal("it rewrote a run with no room")
	}
	for _, r := range n.runs() {
		must(t, n.catalog.Verify(t.Context(), r, nil))
	}
	must(t, n.readAll())
	fs.free.Store(1 << 20)
	if n.reclaim(false); n.runs().Bytes() > 30<<10 {
		t.Errorf("the runs are %v", n.runs())
	}
	n.check()
}

func TestARecoveryKeepsATrimThatAFullDiskHadOnlyPunched(t *testing.T) {
	t.Parallel()
	lost, kept := newHistory(1, 2), newHistory(1, 2)
	newNode(t, kept, newMem(2), small).addRun(1<<20, 1<<20)
	fs := brimming{newMem(1), new(atomic.Int64), new(atomic.Bool)}
	fs.free.Store(1 << 40)
	n := newNode(t, lost, fs, small)
	n.addRun(1<<20, 1<<20)
	lost.trimAll()
	n.apply()
	fs.free.Store(0)
	if fs.snatched.Store(true); n.tryReclaim(false) == nil {
		t.Fatal("it rewrote a run with no room")
	}
	n.shut()
	fs.free.Store(1 << 40)
	n.goBack(kept, kept.last())
	n.open()
	n.seal()
	n.wantTrimmedToTheFork()
	n.check()
}
