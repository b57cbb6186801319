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
	follower := w.followers()[0]
	w.route = func(_ *server, m *Message) *server {
		if m.Kind == KindAppend && m.To == follower.id && len(m.Entries) > 0 {
			*rounds++
		} else if m.Kind == KindAppend && len(m.Entries) == 0 {
			*bareCommits++
		}
		return w.servers[m.To]
	}
	return w, rounds, bareCommits
}

func TestASteadyLoadSharesRoundsWhichCarryTheCommits(t *testing.T) {
	w, rounds, bareCommits := spacedWorld(t)
	before := w.committed
	w.run(100 * testGap)
	if *rounds != 100 || *bareCommits != 0 || w.committed < before+99 {
		t.Errorf("%d rounds and %d bare commits brought %d commits", *rounds, *bareCommits, w.committed-before)
	}
}

func TestALoadThatStuttersStaysSpaced(t *testing.T) {
	w, rounds, _ := spacedWorld(t)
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

func TestFollowersHearOfTheLastCommitWhenTheLoadPauses(t *testing.T) {
	w, _, _ := spacedWorld(t)
	w.until("a heartbeat has just gone", func() bool { c := w.leader().core; return c.election.beatAt == c.time.age })
	w.load = 0
	w.run(2*testGap + 2*time.Millisecond)
	for _, s := range w.all() {
		if last := w.leader().core.log.last().index; s.applied != last {
			t.Errorf("server %d has applied %d of %d entries", s.id, s.applied, last)
		}
	}
}

func TestACallerWhoWaitsForEachAnswerIsSeldomHeld(t *testing.T) {
	w, _, _ := spacedWorld(t)
	w.load = 0
	w.run(100 * time.Millisecond)
	held, leader := 0, w.leader()
	for range 1000 {
		last := leader.core.log.last().index
		leader.wanted = 1
		leader.core.Wake()
		if leader.advance(); leader.core.log.last().index == last {
			held++
			leader.clock = leader.clock.Add(2 * testGap) // nothing more arrives
			leader.advance()
		}
		w.until("the entry is applied", func() bool { return leader.applied > last })
	}
	if held == 0 || held > 6 {
		t.Errorf("%d of 1,000 entries were held", held)
	}
}
