package consensus

import (
	"bytes"
	"errors"
	"reflect"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/authority/wal"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/version"
)

// recordsAhead has each server's record finish a write that its log never begins.
func (w *world) recordsAhead() {
	usual := w.leader().syncTime
	each(w.all(), func(s *server) { s.syncTime = time.Hour })
	w.run(20 * ms)
	for _, s := range w.all() {
		ahead := s.disk.plain(s.write)
		if ahead == nil {
			w.t.Fatalf("the write of server %d is not plain", s.id)
		}
		s.disk.acked.begin(&recordJob{ahead: ahead})
		s.syncTime = usual
	}
}

func (s *server) recordHasEntries() bool {
	b, err := disk.ReadFile(s.record, ackedName)
	s.w.must(err)
	return bytes.Contains(b, []byte("<entry "))
}

func TestAPowerCutWithEveryRecordAheadNeedsNoOperator(t *testing.T) {
	for _, size := range []int{1, 3} {
		for _, restartFirst := range []bool{false, true} {
			w := recordingWorld(t, size)
			w.run(100 * ms)
			if w.recordsAhead(); restartFirst {
				each(w.all(), (*server).kill, (*server).start)
			}
			w.blackout()
			each(w.all(), (*server).start)
			w.settle()
		}
	}
}

func TestDisksThatGoBackByOneWriteLoseNothingAndByTwoAreNoticed(t *testing.T) {
	for writes := 1; writes <= 2; writes++ {
		w := recordingWorld(t, 3)
		w.load = 0
		w.run(100 * ms)
		old, committed := w.images(), w.committed+uint64(writes)
		for range writes {
			w.load = 1
			w.run(ms)
			w.load = 0
			w.run(20 * ms)
		}
		if w.committed != committed {
			t.Fatalf("entry %d is committed, and not %d", w.committed, committed)
		}
		w.blackout()
		each(w.all(), old, (*server).start)
		for _, s := range w.all() {
			if has := s.core.log.last().index == committed; has != (writes == 1) || has == s.core.lost() {
				t.Errorf("%d writes back, server %d has the commit: %v, and has lost writes: %v", writes, s.id, has, s.core.lost())
			}
		}
		if w.load = 1; writes == 1 {
			w.settle()
		} else {
			w.expectNoLeader(3 * time.Second)
		}
	}
}

func TestAStartWithoutTheRecordsLeavesTheirLastWriteToTheNext(t *testing.T) {
	for _, size := range []int{1, 3} {
		w := recordingWorld(t, size)
		w.run(100 * ms)
		w.recordsAhead()
		w.blackout()
		records := map[*server]disk.FS{}
		each(w.all(), func(s *server) { records[s], s.record = s.record, disk.NewMem(w.rand) }, (*server).start)
		w.expectNoLeader(time.Second)
		each(w.all(), (*server).kill, func(s *server) { s.record = records[s] }, (*server).start)
		w.settle()
	}
}

func TestAStartWithNoRoomForTheRecordsLastWriteSavesNoLoss(t *testing.T) {
	w := recordingWorld(t, 1)
	w.run(100 * ms)
	w.recordsAhead()
	w.blackout()
	s := w.servers[1]
	_, _, err := Open(CoreConfig{ID: s.id, Seeds: w.seeds, FS: noRoomInFiles{s.fs}, Witness: s.witness, Record: s.record, Nonce: 1, Proposer: s})
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the start returned %v", err)
	}
	s.start()
	w.settle()
}

// noRoomInFiles is a full disk with copy on write.
type noRoomInFiles struct{ disk.FS }

func (f noRoomInFiles) Open(name string) (disk.File, error) {
	file, err := f.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return noRoomForSlots{file}, nil
}

func TestAnUnsureServerLeavesNoEntryInItsRecordWhenItStops(t *testing.T) {
	w := recordingWorld(t, 3)
	old := w.images()
	w.run(100 * ms)
	w.blackout()
	s := w.servers[1]
	s.start()
	w.must(s.disk.Close())
	if s.losePower(); s.recordHasEntries() {
		t.Error("the record has entries")
	}
	each([]*server{s}, old, (*server).start)
	s.expectProblem("its record shows that it has lost writes")
}

func TestAPowerCutOnFullDisksNeedsNoOperator(t *testing.T) {
	w := recordingWorld(t, 3)
	w.entryBytes = 10 << 10
	each(w.all(), func(s *server) { s.fs.SetFull(true) })
	w.until("the leader's disk is full", func() bool { return w.leader().core.writer.full != nil })
	w.run(time.Second)
	w.blackout()
	each(w.all(), (*server).start)
	for _, s := range w.all() {
		if s.fs.SetFull(false); s.core.lost() {
			t.Errorf("server %d counts as having lost writes", s.id)
		}
	}
	w.settle()
}

// noRoomForSlots is a full disk, on which a file's first block can still be written.
type noRoomForSlots struct{ disk.File }

func (f noRoomForSlots) WriteAt(b []byte, at int64) (int, error) {
	if at > 0 {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(b, at)
}

func TestARecordWithNoRoomForEntriesStillKnowsOfEachWrite(t *testing.T) {
	w := recordingWorld(t, 1)
	s := w.leader()
	s.disk.acked.file = noRoomForSlots{s.disk.acked.file}
	w.settle()
	if copied, later, err := readAcked(s.record); err != nil || later != nil || copied.Mark != s.disk.log.Mark() {
		t.Errorf("the record says %+v and %+v (%v), and the log is at %+v", copied, later, err, s.disk.log.Mark())
	}
}

func TestTheRecordKeepsNoEntryAfterAnErasureOrAStopButStillShowsALoss(t *testing.T) {
	for name, end := range map[string]func(*Disk) error{"erasure": (*Disk).eraseRecord, "stop": (*Disk).Close} {
		w := recordingWorld(t, 1)
		s, old := w.leader(), w.images()
		if w.run(100 * ms); !s.recordHasEntries() {
			t.Fatal("the record takes no entries")
		}
		w.must(end(s.disk))
		if s.losePower(); s.recordHasEntries() {
			t.Errorf("the record has entries after the %s", name)
		}
		each(w.all(), old, (*server).start)
		s.expectProblem("its record shows that it has lost writes")
	}
}

// Release 0.6.0 reads only the copy of the witness.
func TestTheRecordTakesNoEntriesUntilTheUpgradeIsFinished(t *testing.T) {
	w := foundWorld(t, 1, 1)
	w.version = version.V6
	s := w.servers[1]
	each(w.all(), (*server).kill, func(s *server) { s.record = disk.NewMem(w.rand) }, (*server).start)
	w.settle()
	w.run(100 * ms)
	if copied, _, err := readAcked(s.record); err != nil || copied.Mark != s.disk.log.Mark() || s.recordHasEntries() {
		t.Errorf("the copy is %+v (%v), the log is at %+v, and the record has entries: %v", copied, err, s.disk.log.Mark(), s.recordHasEntries())
	}
	w.version = version.V7
	if w.run(10 * ms); !s.recordHasEntries() {
		t.Error("the record takes no entries after the upgrade")
	}
}

func FuzzRedo(f *testing.F) {
	before := witnessRecord{Mark: wal.Mark{Run: 1, Writes: 2}, extent: extent{last: position{6, 2}, epoch: loggedIn{known: true}}}
	f.Add((&redo{before, position{5, 2}, []*raftpb.Entry{newEntry(7, 2, raftpb.EntryNormal, []byte("event"))}, false}).code(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if len(b) >= 8 { // or else hardly any input would get past the checksum
			b = bytes.Clone(b)
			sealRedo(b)
		}
		if r := parseRedo(b); r != nil && r.before.epoch.known {
			if again := parseRedo(r.code(nil)); !reflect.DeepEqual(r, again) {
				t.Errorf("%+v came back as %+v", r, again)
			}
		}
	})
}
