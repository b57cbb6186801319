package consensus

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/version"
)

// commitOne has an idle cluster commit one entry, in one write.
func (w *world) commitOne() {
	w.load = 1
	w.run(ms)
	w.load = 0
	w.run(20 * ms)
}

func (s *server) ackedBytes() []byte {
	b, err := disk.ReadFile(s.record, ackedName)
	s.w.must(err)
	return b
}

func (s *server) latestSlotAt() int { return redoAt + int(1-s.disk.acked.slot)*redoSlot }

func TestADamagedRecordPassesNoOldDisk(t *testing.T) {
	for _, row := range []struct {
		name       string
		since      uint8
		writesBack int
		damage     func(file []byte, latest int) []byte
	}{
		{"both slots are garbled", version.V7, 5, func(b []byte, _ int) []byte {
			return append(b[:redoAt], bytes.Repeat([]byte{0xa5}, len(b)-redoAt)...)
		}},
		{"both are zeroed", version.V7, 5, func(b []byte, _ int) []byte { clear(b[redoAt:]); return b }},
		{"the file is cut", version.V7, 5, func(b []byte, _ int) []byte { return b[:sectorSize] }},
		{"the latest is zeroed", version.V7, 2, func(b []byte, at int) []byte { clear(b[at:][:sectorSize]); return b }},
		{"its header has a bad bit", version.V7, 1, func(b []byte, at int) []byte { b[at+20] ^= 1; return b }},
		{"its first sector has one", version.V8, 1, func(b []byte, at int) []byte { b[at+400] ^= 1; return b }},
		{"a later sector has one", version.V8, 1, func(b []byte, at int) []byte { b[at+1500] ^= 1; return b }},
	} {
		for v := row.since; v <= version.Newest; v++ {
			w := recordingWorld(t, 1)
			w.version, w.entryBytes = v, 2000
			w.run(100 * ms)
			w.commitOne()
			s, old := w.leader(), w.images()
			for range row.writesBack {
				w.commitOne()
			}
			damaged := row.damage(s.ackedBytes(), s.latestSlotAt())
			s.losePower()
			w.must(disk.WriteFile(s.record, ackedName, damaged))
			old(s)
			for range 2 { // a stop must not hide the damage
				if s.start(); !s.core.lost() {
					t.Fatalf("version %d, %s: a disk that lacks %d writes passes", v, row.name, row.writesBack)
				}
				w.expectNoLeader(time.Second)
				w.must(s.disk.Close())
				s.losePower()
			}
		}
	}
}

// Each sector of the last write is on the disk or is not, at each of the first writes after a copy.
func TestATornSlotLeavesTheWriteBefore(t *testing.T) {
	for v := uint8(version.V7); v <= version.Newest; v++ {
		w := recordingWorld(t, 1)
		w.version, w.entryBytes = v, 1500
		w.commitOne()
		w.commitOne()
		s := w.leader()
		w.must(s.disk.eraseRecord())
		for write := range 4 {
			acked, _ := s.disk.log.Last()
			before := s.ackedBytes()
			w.commitOne()
			after, at := s.ackedBytes(), s.latestSlotAt()
			before = append(before, make([]byte, len(after)-len(before))...)
			const sectors = 4
			for written := range 1<<sectors - 1 {
				torn := bytes.Clone(after)
				for i := range sectors {
					if from := at + i*sectorSize; written&(1<<i) == 0 {
						copy(torn[from:min(from+sectorSize, len(torn))], before[from:])
					}
				}
				copied := parseWitness(torn)
				later, err := latestRedo(torn, copied)
				knows := copied.last
				if later != nil {
					knows = later.last()
				}
				if err != nil || knows.index < acked {
					t.Errorf("version %d, write %d, sectors %04b: the record knows entry %d of %d: %v", v, write, written, knows.index, acked, err)
				}
			}
		}
	}
}

func FuzzSlots(f *testing.F) {
	f.Add(appendSectors(nil, make([]byte, 600)))
	f.Fuzz(func(t *testing.T, slot []byte) {
		if _, err := latestRedo(append(make([]byte, redoAt), slot...), new(witnessRecord)); err != nil && !errors.Is(err, wire.ErrGarbled) {
			t.Error(err)
		}
	})
}

// The halt comes after several slots, and its copy ends before the byte that says so.
func TestAHaltLeavesNoDamagedRecord(t *testing.T) {
	w := recordingWorld(t, 1)
	s := w.leader()
	for range 4 {
		w.commitOne()
	}
	if s.ackedBytes()[slotsFollowAt] == 0 {
		t.Fatal("no slots follow")
	}
	w.must(s.disk.Write(&Write{forgets: true}))
	s.kill()
	s.start()
	if s.core.lost() {
		t.Errorf("the right disk counts as an old one: %s", s.core.trust.doubt)
	}
}
