package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/health"
	"github.com/driftproof/driftproof/internal/sets"
)

// loseEntries loses the entries that some servers send, and lets all else pass.
func (w *world) loseEntries(of func(*server) bool) {
	w.route = func(from *server, m *Message) *server {
		if of(from) && len(m.Entries) > 0 && len(m.Entries[len(m.Entries)-1].Data) > 0 {
			return nil
		}
		return w.servers[m.To]
	}
}

func TestALeaderWhoseEntriesAreLostGivesWay(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			w := newLightWorld(t, size)
			for range 2 { // the successor's turn comes too
				bad := w.leader()
				w.loseEntries(func(s *server) bool { return s == bad })
				w.run(stalledAfter + 300*ms)
				bad.expectProblem(sets.CommitsNothing)
				if n := w.electionsIn(func() { w.run(2 * time.Second) }); n != 1 || w.leader() == bad || w.now-w.committedAt > 100*ms {
					t.Fatalf("after %d elections server %d leads, and last committed at %v", n, w.leader().id, w.committedAt)
				}
				if n := w.electionsIn(func() { w.run(discreditFor + time.Second) }); n != 0 {
					t.Fatalf("%d more elections followed", n)
				}
			}
		})
	}
}

func TestFarServersHelpToReplaceAStalledLeader(t *testing.T) {
	for name, fault := range map[string]func(w *world, bad *server){
		"loses entries": func(w *world, bad *server) {
			w.loseEntries(func(s *server) bool { return s == bad })
			w.run(giveUpAfter + time.Second)
		},
		"has a very slow link": func(w *world, bad *server) {
			if took, _ := w.carry(3<<20, slowLinksOf(bad)); took > 5*time.Second {
				w.t.Errorf("the entry took %v", took)
			}
		},
	} {
		for _, size := range []int{3, 5} {
			t.Run(fmt.Sprint(name, size), func(t *testing.T) {
				t.Parallel()
				w := newLightWorld(t, size)
				bad, far := w.leader(), w.followers()[:size/2]
				for _, s := range far {
					s.delay = 15 * ms
				}
				w.until("distance makes a server slow", func() bool { return far[0].core.View().Slow })
				w.run(time.Second)
				if fault(w, bad); w.leader() == nil || w.leader() == bad || w.now-w.committedAt > 100*ms {
					t.Fatalf("the leader was not replaced, and the last commit was at %v", w.committedAt)
				}
			})
		}
	}
}

func TestAFarServerTakesOverIfNoOtherCan(t *testing.T) {
	t.Parallel()
	w := newLightWorld(t, 3)
	leader, far := w.leader(), w.followers()[0]
	far.delay = 15 * ms
	w.run(4 * time.Second)
	if w.expectSlow(far); health.Successor(leader.core.followers()) != w.followers()[1].id || health.Successor(leader.core.followers()[:1]) != far.id {
		t.Error("the far server is not the last resort")
	}
}

func TestLeadersDoNotTakeTurnsQuicklyWhenAllLoseEntries(t *testing.T) {
	t.Parallel()
	w := newLightWorld(t, 3)
	w.loseEntries(func(*server) bool { return true })
	if n := w.electionsIn(func() { w.run(discreditFor) }); n != 1 {
		t.Errorf("there were %d elections at first", n)
	}
	w.run(4 * time.Minute)
	if n := w.electionsIn(func() { w.run(2 * time.Minute) }); n > 2 {
		t.Errorf("there were %d elections in the last two minutes", n)
	}
	w.route = nil
	w.settle()
}

func TestALeaderStaysWhenTheOthersCouldDoNoBetter(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"their disks hang": func(w *world) {
			for _, s := range w.followers() {
				s.syncTime = time.Hour
			}
		},
		"one is down": func(w *world) {
			w.followers()[0].kill()
			w.loseEntries(func(*server) bool { return true })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newLightWorld(t, 3)
			if n := w.electionsIn(func() { fault(w); w.run(15 * time.Second) }); n != 0 {
				t.Errorf("there were %d elections", n)
			}
			w.leader().expectProblem(sets.CommitsNothing)
		})
	}
}

func TestASkippedTickSendsNoProbe(t *testing.T) {
	c := newCluster(t, 3, Limits{})
	for _, a := range c.running() {
		c.until("a server that knows its leader skips ticks", func() bool {
			a.Node.mu.Lock()
			defer a.Node.mu.Unlock()
			s := &a.core.speed
			if a.sleep.skipped == 0 || a.core.leader == 0 {
				return false
			}
			round := s.round
			s.dueAt = s.elapsed // one is due
			if a.catchUp(a.armedAt.Add(TickEvery)); s.round != round {
				t.Error("a probe was sent, with a time that is past")
			}
			return true
		})
	}
}

func TestAnAllowanceThatOneLeaderAloneNeedsRunsOut(t *testing.T) {
	for name, everyLeader := range map[string]bool{"a fault": false, "the cost of leading": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newLightWorld(t, 3)
			first := w.leader()
			run := func(d, delay time.Duration) {
				for end := w.now + d; w.now < end; w.step() {
					for _, s := range w.all() {
						if s.delay = ms; everyLeader && s.core.leading() || !everyLeader && s == first {
							s.delay = delay
						}
					}
				}
			}
			run(4*time.Second, ms)
			w.entryBytes = 1000 // a surge, which lasts
			if n := w.electionsIn(func() { run(50*time.Second, 12*ms) }); n != 0 {
				t.Fatalf("there were %d elections while the delay was excused", n)
			}
			if n := w.electionsIn(func() { run(100*time.Second, 12*ms) }); n != 1 || w.leader() == first {
				t.Errorf("after %d elections, server %d leads", n, w.leader().id)
			}
		})
	}
}
