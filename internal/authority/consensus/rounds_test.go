package consensus

import (
	"testing"
	"time"
)

const testGap = 5 * time.Millisecond

// spacedWorld has a load of one entry in each millisecond, and counts the leader's appends to one follower.
func spacedWorld(t *testing.T) (w *world, rounds, bareCommits *int) {
	w, rounds, bareCommits = newWorld(t, 3, 1), new(int), new(int)
	for _, s := range w.all() {
		s.core.limits.RoundGap = testGap
	}
	w.run(100 * time.Millisecond)
	follower, beaten := w.followers()[0], map[uint64]bool{}
	w.route = func(_ *server, m *Message) *server {
		if m.Kind == KindAppend && m.To == follower.id && len(m.Entries) > 0 {
			*rounds++
		} else if m.Kind == KindAppend && len(m.Entries) == 0 && !beaten[m.To] {
			*bareCommits++
		} else if m.Kind == KindHeartbeat || m.Kind == KindAppend && len(m.Entries) == 0 {
			beaten[m.To] = m.Kind == KindHeartbeat // Raft follows a heartbeat with one empty append while entries are on their way
		}
		return w.servers[m.To]
	}
	return w, rounds, bareCommits
}

func TestASteadyLoadHasOneRoundForEachCommitWhichTheNextRoundCarries(t *testing.T) {
	w, rounds, bareCommits := spacedWorld(t)
	leader := w.leader().core
	commits, commit := 0, leader.state.Commit
	for range 500 {
		if w.run(time.Millisecond); leader.state.Commit > commit {
			commits, commit = commits+1, leader.state.Commit
		}
	}
	if commits < 100 || commits > 250 || *rounds > commits+1 || *bareCommits != 0 {
		t.Errorf("%d rounds and %d bare commits brought %d commits", *rounds, *bareCommits, commits)
	}
}

func TestSlowCommitsHaveOneRoundInEachGap(t *testing.T) {
	w, rounds, bareCommits := spacedWorld(t)
	for _, s := range w.all() {
		s.distance = 4 * testGap
	}
	w.run(40 * testGap)
	*rounds, *bareCommits = 0, 0
	before := w.committed
	w.run(100 * testGap)
	if *rounds != 100 || *bareCommits != 0 || w.committed < before+99 {
		t.Errorf("%d rounds and %d bare commits brought %d commits", *rounds, *bareCommits, w.committed-before)
	}
}

func TestALoadThatStuttersStaysSpaced(t *testing.T) {
	w, rounds, _ := spacedWorld(t)
	for _, s := range w.all() {
		s.syncTime = testGap
	}
	w.run(20 * testGap)
	*rounds = 0
	for range 50 {
		load := w.load
		w.load = 0
		w.run(3 * testGap)
		w.load = load
		w.run(6 * testGap)
	}
	if *rounds > 50*7 {
		t.Errorf("50 bursts of six gaps took %d rounds", *rounds)
	}
}

// pausedWorld has just committed the last entry of a steady load.
func pausedWorld(t *testing.T) *world {
	w, _, _ := spacedWorld(t)
	leader := w.leader().core
	w.until("a heartbeat has just gone", func() bool { return leader.election.beatAt == leader.time.age })
	w.run(testGap)
	w.load = 0
	w.until("all is committed", func() bool { return leader.state.Commit == leader.log.last().index })
	return w
}

func TestFollowersHearOfTheLastCommitWhenTheLoadPauses(t *testing.T) {
	w := pausedWorld(t)
	w.run(3 * testGap)
	for _, s := range w.all() {
		if last := w.leader().core.log.last().index; s.applied != last {
			t.Errorf("server %d has applied %d of %d entries", s.id, s.applied, last)
		}
	}
}

func TestAFollowerThatReadsHearsOfTheLastCommitAtOnce(t *testing.T) {
	w := pausedWorld(t)
	s := w.followers()[0]
	round := s.core.Read()
	w.until("the read has its index", func() bool { return s.lastRead.Round == round })
	if last := w.leader().core.log.last().index; s.core.state.Commit != last {
		t.Errorf("the reader knows of %d commits of %d", s.core.state.Commit, last)
	}
}

func TestACallerWhoWaitsForEachAnswerIsNeverHeld(t *testing.T) {
	w, _, _ := spacedWorld(t)
	w.load = 0
	w.run(100 * time.Millisecond)
	leader := w.leader()
	for i := range 1000 {
		last := leader.core.log.last().index
		leader.wanted = 1
		leader.core.Wake()
		if leader.advance(); leader.core.log.last().index == last {
			t.Fatalf("entry %d was held", i)
		}
		w.until("the entry is applied", func() bool { return leader.applied > last })
	}
}

func TestAHeldRoundAsksForItsAlarm(t *testing.T) {
	w, _, _ := spacedWorld(t)
	w.load = 0
	w.run(100 * time.Millisecond)
	leader := w.leader()
	offer := func(after time.Duration) (proposed bool, alarm time.Duration) {
		last := leader.core.log.last().index
		leader.wanted, leader.clock = 1, leader.clock.Add(after)
		leader.core.Wake()
		alarm = leader.core.Advance(leader.clock).AdvanceIn
		return leader.core.log.last().index > last, alarm
	}
	offer(0)
	if proposed, alarm := offer(time.Millisecond); proposed || alarm != testGap-time.Millisecond {
		t.Errorf("within the gap, proposed is %v and the alarm is in %v", proposed, alarm)
	}
	if proposed, _ := offer(testGap - time.Millisecond); !proposed {
		t.Error("the round was held past its gap")
	}
}
