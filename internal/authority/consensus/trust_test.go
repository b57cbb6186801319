package consensus

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

func (w *world) expectNoLeader(d time.Duration) {
	w.t.Helper()
	for end := w.now + d; w.now < end; w.step() {
		if s := w.leader(); s != nil {
			w.t.Fatalf("server %d leads", s.id)
		}
	}
}

// A and B commit while C is cut off. A stops, and B returns without those entries.
func TestBadDiskNeverFormsANewHistory(t *testing.T) {
	w := newWorld(t, 3, 1)
	a, b, c := w.leader(), w.followers()[0], w.followers()[1]
	old := b.fs.Clone()
	c.cut = true
	w.run(300 * time.Millisecond)
	a.kill()
	c.cut = false

	for _, comeback := range []func(){
		b.wipe,
		func() { b.fs = old.Clone() },
		func() { b.losePower(); b.fs = old.Clone() }, // nothing on the machine shows that the disk is old
		func() {}, // nor does a further restart make it sure
	} {
		b.kill()
		comeback()
		b.start()
		w.expectNoLeader(3 * time.Second)
		b.expectProblem("waits for server " + string(rune('0'+a.id)))
		c.expectProblem("is unsure of its disk")
		if b.mustRead().Err == nil {
			t.Fatal("an unsure server answered a read")
		}
	}
	a.start()
	w.settle()
}

func TestWitnessMakesARestartFree(t *testing.T) {
	w := newWorld(t, 3, 2)
	for _, s := range w.all() {
		s.kill()
	}
	for range 2 { // also when a run ends before its first write
		w.servers[1].start()
		w.servers[1].kill()
	}
	w.servers[1].start()
	w.servers[2].start()
	w.settle()
}

func TestWitnessRefusesADiskThatWentItsOwnWay(t *testing.T) {
	w := newWorld(t, 3, 3)
	s := w.followers()[0]
	s.kill()
	fork, forkWitness := s.fs.Clone(), s.witness.Clone()
	s.start()
	w.settle()
	s.kill()
	realWitness := s.witness
	s.fs, s.witness = fork, forkWitness
	s.start()
	w.run(time.Second) // more writes than the witness has counted
	s.kill()
	s.witness = realWitness
	if s.start(); s.core.sure() {
		t.Fatal("the witness agreed with a disk from another run")
	}
}

func TestUnsureServerCountsForNothing(t *testing.T) {
	w := newWorld(t, 3, 4)
	leader, b, c := w.leader(), w.followers()[0], w.followers()[1]
	b.losePower()
	c.cut = true
	w.run(20 * time.Millisecond)
	committed := w.committed
	b.start()
	round := leader.read()
	w.run(quorumLimit / 2)
	sent := leader.core.log.last()
	if w.run(time.Millisecond); !b.core.log.holds(sent) { // one hop later
		t.Error("the unsure server did not catch up")
	}
	if w.committed > committed || leader.lastRead.Round >= round || b.core.sure() {
		t.Error("the unsure server counted toward a commit or a read")
	}
	w.run(quorumLimit)
	w.expectNoLeader(time.Second)
	c.cut = false
	w.settle()
}

func TestBadDiskRejoinsWithoutDisturbance(t *testing.T) {
	for name, spoil := range map[string]func(s *server, old *disk.Mem){
		"wiped":          func(s *server, _ *disk.Mem) { s.wipe() },
		"old":            func(s *server, old *disk.Mem) { s.fs = old },
		"old and reboot": func(s *server, old *disk.Mem) { s.losePower(); s.fs = old },
	} {
		for _, load := range []int{0, 1} {
			t.Run(name, func(t *testing.T) {
				w := newWorld(t, 3, 5)
				w.snapshotEvery = 300
				s, term := w.followers()[0], w.leader().core.state.Term
				old := s.fs.Clone()
				w.run(2 * time.Second)
				gap := w.gapOf(func() {
					w.load = load
					s.kill()
					spoil(s, old)
					s.start()
				})
				w.settle()
				if w.leader().core.state.Term != term || load > 0 && gap > 5*time.Millisecond {
					t.Errorf("term %d became %d, and commits stopped for %v", term, w.leader().core.state.Term, gap)
				}
			})
		}
	}
}

// The old disk holds entries that were never committed, where the leader believes it holds others.
func TestOldDiskDoesNotCommitItsStaleTail(t *testing.T) {
	w := newWorld(t, 3, 6)
	s := w.leader()
	s.cut = true
	w.run(600 * time.Millisecond)
	old := s.fs.Clone()
	s.cut, w.load = false, 0
	w.settle()
	w.run(100 * time.Millisecond)
	s.losePower()
	s.fs = old
	s.start()
	w.settle()
}

func TestWholeClusterLosesPower(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		w := newWorld(t, size, 7)
		for range 5 {
			w.run(time.Duration(w.rand.IntN(100)) * time.Millisecond)
			for _, s := range w.all() {
				s.losePower()
			}
			for _, s := range w.all()[1:] {
				s.start()
			}
			w.expectNoLeader(time.Second)
			if gap := w.gapOf(w.servers[1].start); gap > 500*time.Millisecond {
				t.Errorf("%d servers took %v to go on", size, gap)
			}
			w.settle()
		}
	}
}

func TestTwoWipedServersCopyTheThird(t *testing.T) {
	w := newWorld(t, 3, 8)
	w.snapshotEvery = 300
	w.run(2 * time.Second)
	for _, s := range w.followers() {
		s.kill()
		s.wipe()
		s.start()
	}
	w.run(50 * time.Millisecond)
	w.settle()
}

func TestKnownLossWaitsForAnOperator(t *testing.T) {
	t.Run("the only server", func(t *testing.T) {
		w := newWorld(t, 1, 9)
		s := w.leader()
		old := s.fs.Clone()
		w.run(100 * time.Millisecond)
		s.kill()
		s.fs = old
		s.start()
		w.run(100 * time.Millisecond)
		s.losePower() // the knowledge is on the disk by now
		s.start()
		w.expectNoLeader(time.Second)
		s.expectProblem("vouch")
	})
	t.Run("both that had the entries", func(t *testing.T) {
		w := newWorld(t, 3, 10)
		a, b, c := w.leader(), w.followers()[0], w.followers()[1]
		c.cut = true
		w.run(100 * time.Millisecond)
		for _, s := range []*server{a, b} {
			s.kill()
			s.wipe()
			s.start()
		}
		w.run(10 * time.Millisecond)
		c.cut = false
		w.expectNoLeader(2 * time.Second)
		a.expectProblem("was committed")
	})
	t.Run("nobody has data", func(t *testing.T) {
		w := newWorld(t, 3, 11)
		for _, s := range w.all() {
			s.losePower()
			s.wipe()
		}
		w.run(10 * time.Millisecond)
		for _, s := range w.all() {
			s.start()
		}
		w.expectNoLeader(2 * time.Second)
		w.servers[1].expectProblem("never founds")
	})
}

func TestVouchStandsInForALostMember(t *testing.T) {
	w := newWorld(t, 3, 12)
	for _, s := range w.all() {
		s.losePower()
	}
	for _, s := range w.all()[:2] {
		s.start()
	}
	w.expectNoLeader(time.Second)
	for _, s := range w.all()[:2] {
		s.vouch()
	}
	w.settle()
}

func TestServerIsKeptOutWhenAWrongVouchLostItsEntries(t *testing.T) {
	w := newWorld(t, 3, 13)
	a, b, c := w.leader(), w.followers()[0], w.followers()[1]
	c.cut = true
	w.run(100 * time.Millisecond)
	a.kill()
	b.kill()
	b.wipe()
	b.start()
	w.run(10 * time.Millisecond)
	c.cut = false
	for index := c.applied + 1; index <= w.committed; index++ { // the operator accepts the loss
		delete(w.history, index)
	}
	b.vouch()
	w.settle()
	clear(w.history)
	a.ownHistory = true
	a.start()
	a.expectKeptOut()
}

func TestFloorOutlivesARestart(t *testing.T) {
	w := newWorld(t, 3, 14)
	leader, s, other := w.leader(), w.followers()[0], w.followers()[1]
	s.kill()
	s.wipe()
	s.start()
	w.settle()
	s.kill()
	s.start()
	// Its lost vote in this term went to the leader, for all that it knows.
	last := leader.core.log.last()
	s.core.Step(Message{Kind: KindVote, To: s.id, From: other.id, Term: last.term, Index: last.index, LogTerm: last.term}, s.now())
	if !s.core.sure() || s.core.state.Vote != 0 {
		t.Errorf("sure: %v; voted for %d", s.core.sure(), s.core.state.Vote)
	}
}

func TestFailedSyncStopsTheServerAndItsTrust(t *testing.T) {
	w := newWorld(t, 3, 15)
	s := w.leader()
	s.fs.FailNextSync()
	w.until("the server stops", func() bool { return s.err != nil })
	if s.start(); s.core.sure() {
		t.Error("it trusts a disk whose sync failed")
	}
	w.settle()
}

// Server 2 campaigned in term 9, perhaps with a vote that server 1 has lost. It says so in the first
// round of the recovery, and has lost its own disk by the second.
func TestRecoveryForgetsNoTerm(t *testing.T) {
	w := newWorld(t, 3, 16)
	s := w.servers[1]
	s.losePower()
	s.start()
	s.core.Tick(s.now())
	for _, terms := range [][]uint64{{9, 2}, {0, 2}, {0, 2}} {
		round := s.core.recovery.round
		for i, term := range terms {
			s.core.Step(Message{Kind: KindReport, To: s.id, From: uint64(2 + i), Term: term, Matched: s.core.incarnations.Self, Echo: s.core.nonce, Round: round}, s.now())
		}
	}
	if !s.core.trust.pending || s.core.state.TermFloor != 9 {
		t.Errorf("recovery over: %v; floor: %d", s.core.trust.pending, s.core.state.TermFloor)
	}
}

// Server 2 answers just before an entry reaches it. Server 3, still leading, commits that entry with
// server 1's lost acknowledgement, then loses its own unsynced copy in a crash, and answers too.
func TestRecoveryAsksTwice(t *testing.T) {
	w := newWorld(t, 3, 17)
	s := w.servers[1]
	s.losePower()
	s.start()
	s.core.Tick(s.now())
	last := s.core.log.last()
	for _, indexes := range [][]uint64{{last.index, last.index}, {last.index + 1, last.index}} {
		round := s.core.recovery.round
		for i, index := range indexes {
			s.core.Step(Message{
				Kind: KindReport, To: s.id, From: uint64(2 + i), Term: last.term, Index: index, LogTerm: last.term, Echo: s.core.nonce, Round: round,
			}, s.now())
		}
	}
	if s.core.trust.pending {
		t.Error("it trusts a disk that lacks a committed entry")
	}
	s.expectProblem("copying the freshest log from server 2")
}
