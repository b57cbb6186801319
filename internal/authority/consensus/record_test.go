package consensus

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/authority/wal"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

// recordingWorld is newWorld with a record for each founder.
func recordingWorld(t *testing.T, size int) *world {
	w := foundWorld(t, size, 1)
	each(w.all(), (*server).kill, func(s *server) { s.record = disk.NewMem(w.rand) }, (*server).start)
	w.settle()
	return w
}

func TestOldDiskWaitsForTheMembersInItsRecord(t *testing.T) {
	w := recordingWorld(t, 1)
	first, old := w.servers[1], w.images()
	later := []*server{w.enlist(), w.enlist()}
	w.blackout()
	w.configure(first) // nobody has brought its config up to date
	each([]*server{first}, old, (*server).start)
	w.expectNoLeader(3 * time.Second)
	first.expectProblem("from before a change of members")
	first.expectProblem("waits for server 2 and server 3")
	each(later, (*server).start)
	w.settle()
}

// The last member's own log is all that there is, and no server that it waits for could say so.
func TestOldDiskKnowsThatItLacksTheChangeInItsRecord(t *testing.T) {
	w := recordingWorld(t, 2)
	w.run(100 * ms)
	stays, leaves, old := w.leader(), w.followers()[0], w.images()
	leaves.kill()
	leaves.record = nil
	leaves.start()
	w.settle()
	w.must(w.remove(leaves.id))
	w.run(100 * ms)
	w.blackout()
	each(w.all(), old, (*server).start)
	w.expectNoLeader(3 * time.Second)
	stays.expectProblem("was committed, and the freshest log")
}

func TestRecordsNoticeThatAllDisksWentBackInAReboot(t *testing.T) {
	for _, size := range []int{1, 3} {
		w := recordingWorld(t, size)
		old := w.images()
		w.run(5 * ms)
		w.blackout()
		right := w.images()
		each(w.all(), old, (*server).start)
		w.expectNoLeader(3 * time.Second)
		w.servers[1].expectProblem("its record shows that it has lost writes")

		w.blackout() // the old disks' runs must leave the records as they were
		each(w.all(), old, (*server).start)
		w.expectNoLeader(3 * time.Second)
		w.blackout()
		each(w.all(), right, (*server).start)
		w.settle()
	}
}

func TestAnOlderWitnessHidesNoRecord(t *testing.T) {
	for _, size := range []int{1, 3} {
		w := recordingWorld(t, size)
		each(w.all(), (*server).kill)
		old, witnesses := w.images(), map[*server]*disk.Mem{}
		each(w.all(), func(s *server) { witnesses[s], s.witness = s.witness, disk.NewMem(w.rand) }, (*server).start)
		w.settle()
		each(w.all(), (*server).kill, old, func(s *server) { s.witness = witnesses[s] }, (*server).start)
		w.expectNoLeader(3 * time.Second)
		w.servers[1].expectProblem("its record shows that it has lost writes")
	}
}

func TestAnOlderWitnessExcusesNoMissingRecord(t *testing.T) {
	for _, size := range []int{1, 3} {
		w := recordingWorld(t, size)
		each(w.all(), (*server).kill)
		old, witnesses := w.images(), map[*server]*disk.Mem{}
		each(w.all(), func(s *server) { witnesses[s], s.witness = s.witness, disk.NewMem(w.rand) }, (*server).start)
		w.settle()
		each(w.all(), (*server).kill, old, func(s *server) { s.witness, s.record = witnesses[s], disk.NewMem(w.rand) }, (*server).start)
		w.expectNoLeader(3 * time.Second)
		w.servers[1].expectProblem("its record is gone")
	}
}

func TestAnEarlierReleasesWitnessExcusesNoMissingRecord(t *testing.T) {
	for _, size := range []int{1, 3} {
		w := recordingWorld(t, size)
		each(w.all(), (*server).kill, func(s *server) {
			w.must(s.witness.Remove(recordedName))
			s.record = disk.NewMem(w.rand)
		})
		each(w.all(), (*server).start)
		w.expectNoLeader(3 * time.Second)
		w.servers[1].expectProblem("its record is gone")
	}
}

func TestARecordOfMembersIsAllThatTheWitnessOfRelease050Needs(t *testing.T) {
	for _, c := range []struct {
		witnessBytes int64
		removed      []string
		trusted      bool
	}{
		{epochLineAt, []string{ackedName}, true},
		{epochLineAt, []string{ackedName, recordName}, false},
		{epochLineAt + epochLineSize, []string{ackedName}, false},
	} {
		w := recordingWorld(t, 1)
		s := w.leader()
		s.kill()
		file, err := s.witness.Open(witnessName)
		w.must(err)
		w.must(errors.Join(file.Truncate(c.witnessBytes), file.Close(), s.witness.Remove(recordedName)))
		for _, name := range c.removed {
			w.must(s.record.Remove(name))
		}
		core, d, err := Open(CoreConfig{ID: s.id, Seeds: w.seeds, FS: s.fs, Witness: s.witness, Record: s.record, Nonce: 1, Proposer: s})
		if w.must(err); core.sure() != c.trusted {
			t.Errorf("with %+v, its doubt is %q", c, core.trust.doubt)
		}
		w.must(d.Close())
	}
}

func TestOnlyTheWitnessesOwnRunCanHaveGivenUpARecord(t *testing.T) {
	for _, ranWithout := range []bool{false, true} {
		w := recordingWorld(t, 1)
		s := w.leader()
		if s.kill(); ranWithout { // under an earlier release, which leaves the note alone
			note, err := disk.ReadFile(s.witness, recordedName)
			w.must(err)
			s.record = nil
			s.start()
			w.settle()
			s.kill()
			file, err := s.witness.Create(recordedName)
			w.must(err)
			_, err = file.WriteAt(note, 0)
			w.must(errors.Join(err, file.Close()))
		}
		c, d, err := Open(CoreConfig{ID: s.id, Seeds: w.seeds, FS: s.fs, Witness: s.witness, Record: disk.NewMem(w.rand), RecordEnds: true, Nonce: 1, Proposer: s})
		if w.must(err); c.sure() != ranWithout {
			t.Errorf("it has run without a record: %v, and its doubt is %q", ranWithout, c.trust.doubt)
		}
		w.must(d.Close())
	}
}

func TestServersBeginNewRecordsOneAtATime(t *testing.T) {
	w := recordingWorld(t, 3)
	for _, s := range w.all() {
		s.kill()
		s.record = disk.NewMem(w.rand)
		s.start()
		w.settle()
	}
}

func TestARecordThatEndsWithItsProcessIsNotMissed(t *testing.T) {
	w := newWorld(t, 1, 1)
	s := w.leader()
	s.kill()
	for start := range uint64(3) {
		c, d, err := Open(CoreConfig{ID: s.id, Seeds: w.seeds, FS: s.fs, Witness: s.witness, Record: disk.NewMem(w.rand), RecordEnds: true, Nonce: 1 + start, Proposer: s})
		if w.must(err); !c.sure() {
			t.Fatalf("start %d is unsure: %s", start, c.trust.doubt)
		}
		w.must(errors.Join(d.Write(&Write{records: true, witnessed: true}), d.Close()))
	}
}

func TestAnOlderWitnessExcusesNoGarbledRecord(t *testing.T) {
	w := recordingWorld(t, 1)
	s := w.leader()
	s.kill()
	old, witness := w.images(), s.witness
	s.witness = disk.NewMem(w.rand)
	s.start()
	w.settle()
	s.kill()
	w.must(s.record.(*disk.Mem).Corrupt(ackedName, 1, 4))
	s.witness = witness
	each(w.all(), old, (*server).start)
	w.expectNoLeader(3 * time.Second)
	s.expectProblem("its record is damaged")
}

// The record is put back to stand for one that failed in the last write of the run before.
func TestARestartedServerAcknowledgesNothingThatItsRecordLacks(t *testing.T) {
	w := recordingWorld(t, 2)
	w.commitOne()
	leader, s := w.leader(), w.followers()[0]
	behind, committed := s.record.(*disk.Mem).Clone(), w.committed
	s.mute = true
	w.commitOne()
	s.kill()
	s.record, s.mute = behind, false
	s.start()
	w.until("the entry is committed", func() bool { return leader.core.state.Commit > committed })
	copied, later, err := readAcked(s.record)
	if err != nil || copied.last.index <= committed && (later == nil || later.last().index <= committed) {
		t.Errorf("entry %d is committed, and the record has %+v and %+v: %v", committed+1, copied, later, err)
	}
}

// Each failed try on a full disk takes a number, and a write that only records a compaction may then fit.
func TestTheLogsOwnWritesBringNoOldDiskToItsRecordsCount(t *testing.T) {
	w := recordingWorld(t, 1)
	w.commitOne()
	s, old, damaged := w.leader(), w.images(), w.committed
	for range 3 {
		w.commitOne()
	}
	each(w.all(), (*server).losePower, old)
	s.damageEntry(damaged)
	s.start()
	s.fs.SetFull(true)
	for range 10 {
		if err := s.disk.log.Save(s.core.state, []wal.Entry{{Index: damaged + 1, Term: s.core.state.Term, Data: make([]byte, 1<<20)}}); !errors.Is(err, syscall.ENOSPC) {
			t.Fatal(err)
		}
	}
	s.fs.SetFull(false)
	w.must(s.disk.log.Repair([]wal.Entry{{Index: damaged, Term: s.core.log.term(damaged), Data: entryLabel(damaged)}}))
	if each(w.all(), (*server).losePower, (*server).start); !s.core.lost() {
		t.Error("the old disk passes")
	}
}

func TestRecordsThatAreOutOfDateStopNothing(t *testing.T) {
	w := recordingWorld(t, 3)
	earlier := map[*server]disk.FS{}
	for _, s := range w.all() {
		earlier[s] = s.record.(*disk.Mem).Clone()
	}
	for range 2 {
		w.run(100 * ms)
		w.blackout()
		each(w.all(), func(s *server) { s.record = earlier[s].(*disk.Mem).Clone() }, (*server).start)
		w.settle()
	}
}

func TestWhatAnAbsentServerRemembersDemandsNoSecondRecovery(t *testing.T) {
	for name, goDown := range map[string]func(*server){"record": (*server).losePower, "witness": (*server).kill} {
		t.Run(name, func(t *testing.T) {
			w := recordingWorld(t, 3)
			w.load = 0
			w.run(100 * ms)
			old, parted, absent := w.images(), w.committed, w.servers[3]
			w.load = 1
			w.run(3 * time.Second)
			goDown(absent)
			each(w.all()[:2], (*server).losePower, old)
			w.giveUpHistory(parted)
			each(w.all()[:2], (*server).start, (*server).vouch)
			w.settle()
			each(w.all()[:2], (*server).losePower)
			absent.wipe()
			each(w.all()[1:], (*server).start)
			w.run(time.Second)
			absent.kill() // it has entered the epoch, and reads the same record or witness again
			each([]*server{absent, w.servers[1]}, (*server).start)
			w.settle()
		})
	}
}

func TestARecordFromAfterARecoveryStillShowsALoss(t *testing.T) {
	w := recordingWorld(t, 3)
	w.blackout()
	each(w.all()[:2], (*server).start, (*server).vouch)
	w.settle()
	w.servers[3].start()
	w.settle()
	old := w.images()
	w.run(100 * ms)
	w.blackout()
	each(w.all()[:2], old, func(s *server) { s.record = nil })
	w.servers[3].wipe()
	each(w.all(), (*server).start)
	w.expectNoLeader(3 * time.Second)
	w.servers[1].expectProblem("server 3 knows that entry")
}

func (s *server) foundAgain() {
	s.wipe()
	s.digest = 0
	s.w.must(Found(s.fs, s.witness, s.w.seeds, 1, s.save))
}

func TestServersThatAreFoundedAgainDoNotPassForTheCluster(t *testing.T) {
	for _, size := range []int{1, 3} {
		w := recordingWorld(t, size)
		w.blackout()
		each(w.all(), (*server).foundAgain, (*server).start)
		w.expectNoLeader(3 * time.Second)
		w.servers[1].expectProblem("though this server has run before")
	}
}

func TestOneServerThatIsFoundedAgainCatchesUp(t *testing.T) {
	w := recordingWorld(t, 3)
	w.blackout()
	w.servers[1].foundAgain()
	each(w.all(), (*server).start)
	w.settle()
}

// A founding that never came to anything, as for a wrong address, can be repeated.
func TestFounderThatNeverVotedHasNoRecord(t *testing.T) {
	w := foundWorld(t, 3, 1)
	each(w.all(), (*server).kill)
	s := w.servers[1]
	s.record = disk.NewMem(w.rand)
	s.start()
	w.run(time.Second)
	if HasRun(s.record) {
		t.Error("it has a record")
	}
}

func TestKnownBugAFounderThatHasOnlyCopiedEntriesSeemsToHaveLostItsRecord(t *testing.T) {
	w := foundWorld(t, 3, 1)
	each(w.all(), (*server).kill, func(s *server) { s.record = disk.NewMem(w.rand) }, (*server).start)
	late := w.servers[3]
	w.until("the others can be trusted", func() bool { return w.servers[1].core.sure() && w.servers[2].core.sure() })
	late.losePower()
	late.foundAgain()
	late.record = disk.NewMem(w.rand) // as if it had died before its first write
	w.until("they have committed", func() bool { return w.leader() != nil && w.leader().core.state.Commit > 1 })
	w.run(100 * ms)
	w.blackout()
	w.servers[1].wipe()
	each(w.all(), (*server).start)
	w.until("it has copied entries", func() bool { _, term := late.disk.log.Last(); return term > foundingTerm })
	if late.core.sure() {
		t.Fatal("it is sure already")
	}
	w.blackout()
	each(w.all(), (*server).start)
	elects := w.elects()
	if !elects {
		late.expectProblem("writes were lost on server 1 and server 3")
	}
	knownbug.Expect(t, !elects, "the cluster needs a recovery, though one server has every commit")
}

type unwritable struct {
	disk.FS
	err error
}

func (u *unwritable) Create(name string) (disk.File, error) {
	if u.err != nil && name != ackedName {
		return nil, u.err
	}
	return u.FS.Create(name)
}

func TestServerGoesOnAndSaysSoWhileItCannotRecordTheMembers(t *testing.T) {
	w := foundWorld(t, 1, 1)
	s, folder := w.servers[1], &unwritable{disk.NewMem(w.rand), syscall.ENOSPC}
	s.kill()
	s.record = folder
	s.start()
	w.until("it commits", func() bool { return w.committed > 100 })
	s.expectProblem("cannot write its record")
	folder.err = nil
	w.run(recordRetry)
	w.settle()
	if !HasRun(folder) {
		t.Error("it has no record")
	}
}

type unreadableFile struct {
	disk.FS
	name string
}

func (u unreadableFile) Open(name string) (disk.File, error) {
	if name == u.name {
		return nil, syscall.EIO
	}
	return u.FS.Open(name)
}

func TestAFailedReadOfTheRecordCostsOnlyOneStart(t *testing.T) {
	for _, name := range []string{ackedName, recordName} {
		w := recordingWorld(t, 1)
		w.blackout()
		s := w.servers[1]
		_, _, err := Open(CoreConfig{ID: s.id, Seeds: w.seeds, FS: s.fs, Witness: s.witness, Record: unreadableFile{s.record, name}, Nonce: 1, Proposer: s})
		if !errors.Is(err, syscall.EIO) {
			t.Fatalf("a start that could not read %q returned %v", name, err)
		}
		s.start()
		w.settle()
	}
}

func FuzzRecord(f *testing.F) {
	folder := disk.Dir(f.TempDir())
	if err := writeRecord(folder, &pb.Membership{Index: 7, Members: []*pb.Member{member(1)}}); err != nil {
		f.Fatal(err)
	}
	b, _ := disk.ReadFile(folder, recordName)
	f.Add(b)
	f.Fuzz(func(t *testing.T, b []byte) {
		if m, err := parseRecord(b); err == nil && len(votersOf(m.Members)) == 0 {
			t.Error("a record has no voter")
		}
	})
}
