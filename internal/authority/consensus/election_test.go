package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

const ms = time.Millisecond

// These bounds are in the world's made-up time, where a hop and a sync take a millisecond or two.
func TestFailoverGaps(t *testing.T) {
	for _, fault := range []struct {
		name  string
		do    func(leader *server)
		limit time.Duration // for commits to stop, and for a new leader to commit
	}{
		{"retired", func(s *server) { s.core.Retire() }, 15 * ms},
		{"killed", (*server).kill, 20 * ms},
		{"cut off", func(s *server) { s.cut = true }, 320 * ms},
		{"mute", func(s *server) { s.mute = true }, 320 * ms},
		{"paused", func(s *server) { s.paused = true }, 320 * ms},
		{"hung disk", func(s *server) { s.syncTime = time.Hour }, 400 * ms},
		{"full disk", func(s *server) {
			// Until the first refused write nothing is wrong, and gapOf still times the commits.
			s.fs.SetFull(true)
			s.w.until("the files written in advance run out", func() bool { return s.core.writer.full != nil })
		}, 40 * ms},
		{"frozen clock", func(s *server) { s.frozen = true }, 250 * ms},
	} {
		for _, size := range []int{3, 5} {
			t.Run(fmt.Sprint(fault.name, size), func(t *testing.T) {
				t.Parallel()
				var worst time.Duration
				for seed := range uint64(3) {
					w := newWorld(t, size, seed)
					w.run(time.Duration(100+w.rand.IntN(30)) * ms)
					old := w.leader()
					term := old.core.state.Term
					gap := w.gapOf(func() {
						fault.do(old)
						start := w.now
						w.until("another leads", func() bool { s := w.leader(); return s != nil && s != old && s.core.established() })
						worst = max(worst, w.now-start)
					})
					if worst = max(worst, gap); old.frozen && gap > 20*ms {
						t.Errorf("commits stopped for %v under a frozen clock", gap)
					}
					if s := w.leader(); s == nil || s == old || s.core.state.Term != term+1 {
						t.Fatal("one election did not replace the leader")
					}
				}
				if t.Log(t.Name(), worst); worst > fault.limit {
					t.Errorf("it took %v", worst)
				}
			})
		}
	}
}

func TestNoNeedlessElection(t *testing.T) {
	pause := func(w *world, d time.Duration, servers ...*server) {
		for _, s := range servers {
			s.paused = true
		}
		w.run(d)
		for _, s := range servers {
			s.paused = false
		}
	}
	for name, trouble := range map[string]func(w *world){
		"paused follower":   func(w *world) { pause(w, 2*time.Second, w.followers()[0]) },
		"paused machine":    func(w *world) { pause(w, 5*time.Second, w.all()...) },
		"stuttering leader": func(w *world) { pause(w, 180*ms, w.leader()) },
		"returning follower": func(w *world) {
			s := w.followers()[0]
			s.cut = true
			w.run(2 * time.Second)
			s.cut = false
		},
		"all disks slow": func(w *world) {
			for _, s := range w.all() {
				s.syncTime = 500 * ms
			}
		},
		"clock steps": func(w *world) {
			for _, by := range []time.Duration{time.Hour, -2 * time.Hour} {
				for _, s := range w.all() {
					s.clock += clock.Instant(by)
				}
				w.run(100 * ms)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 3, 1)
			term := w.leader().core.state.Term
			trouble(w)
			w.run(4 * time.Second)
			if s := w.leader(); s == nil || s.core.state.Term != term {
				t.Error("the leader changed")
			}
		})
	}
}

// A slow leader hands over in its own time. No follower gives it up for dead.
func TestASlowLeaderIsNotDeposed(t *testing.T) {
	for name, slow := range map[string]func(*server){
		"slow links": func(s *server) { s.delay = 40 * ms },
		"slow syncs": func(s *server) { s.syncTime = 100 * ms },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 3, 1)
			w.route = func(_ *server, m *Message) *server {
				if m.Kind == KindPreVote || m.Kind == KindResign || m.Kind == KindVote && !m.Reject {
					t.Fatalf("server %d sent a message of kind %d", m.From, m.Kind)
				}
				return w.servers[m.To]
			}
			slow(w.leader())
			if n := w.electionsIn(func() { w.run(8 * time.Second) }); n != 1 {
				t.Errorf("there were %d handovers", n)
			}
		})
	}
}

func TestElectionWithSlowDisksAndLinks(t *testing.T) {
	w := newWorld(t, 3, 1)
	for _, s := range w.all() {
		s.syncTime, s.delay = 250*ms, 60*ms
	}
	w.leader().kill()
	w.run(time.Second)
	w.settle()
}

func TestFrozenFollowerStillElects(t *testing.T) {
	for _, freshest := range []bool{false, true} {
		w := newWorld(t, 3, 2)
		w.run(2 * time.Second)
		frozen, other := w.followers()[0], w.followers()[1]
		frozen.frozen = true
		other.cut, frozen.cut = freshest, !freshest
		w.run(50 * ms)
		if gap := w.gapOf(func() { w.leader().vanish(); other.cut, frozen.cut = false, false }); gap > 700*ms {
			t.Errorf("commits stopped for %v", gap)
		}
	}
}

func TestFrozenServerComesBackFromAPowerCut(t *testing.T) {
	w := newWorld(t, 3, 3)
	for _, s := range w.all() {
		s.losePower()
		s.start()
	}
	w.servers[1].frozen = true
	w.until("the frozen server is sure", func() bool { return w.leader() != nil && w.servers[1].core.sure() })
}

func TestDeafLeaderResigns(t *testing.T) {
	w := newWorld(t, 3, 4)
	old := w.leader()
	for range 2000 {
		for i := range w.flight {
			if w.flight[i].to == old.id {
				w.flight[i].due = time.Hour
			}
		}
		w.step()
	}
	if s := w.leader(); s == nil || s == old || old.core.leading() {
		t.Error("a leader that hears nobody kept its place")
	}
}

func TestDeposedLeaderAnswersNoRead(t *testing.T) {
	w := newWorld(t, 3, 5)
	old := w.leader()
	old.paused, old.cut = true, true
	w.run(time.Second)
	old.paused = false
	if r := old.mustRead(); r.Err == nil {
		t.Errorf("read at %d", r.Index)
	}
}

func TestOnlyServerReadsAllAfterARestart(t *testing.T) {
	w := newWorld(t, 1, 6)
	s := w.leader()
	w.load = 0
	w.run(10 * ms)
	s.kill()
	s.start()
	for range 100 { // the world checks the answers
		s.read()
		w.step()
	}
	w.must(s.lastRead.Err)
}

func TestFullDiskIsRetried(t *testing.T) {
	for _, size := range []int{1, 3} {
		w := newWorld(t, size, 7)
		for _, s := range w.all() {
			s.fs.SetFull(true)
		}
		w.run(2 * time.Second)
		w.leader().expectProblem("full")
		for _, s := range w.all() {
			s.fs.SetFull(false)
		}
		w.settle()
	}
}

func TestHungFollowerPilesUpLittle(t *testing.T) {
	w := newWorld(t, 3, 8)
	s := w.leader()
	s.syncTime = time.Hour
	var leaderless time.Duration
	for range 3000 {
		if leader := w.leader(); leader != nil {
			leader.read()
		} else {
			leaderless += ms
		}
		w.step()
	}
	if leaderless > 15*ms || w.leader() == s { // one handover
		t.Errorf("nobody led for %v, and the hung server leads: %v", leaderless, w.leader() == s)
	}
	if n := len(s.core.writer.next.responses); n > 10 {
		t.Errorf("%d replies wait for the disk", n)
	}
	if s.mustRead().Err == nil || !s.core.stalled() || s.core.View().Serving() {
		t.Error("a reader was left to wait for a hung disk")
	}
}

// A server that has just caught up may win an election by its log, long before it has applied that.
func TestANewLeaderWithMuchToApplyHandsOver(t *testing.T) {
	w := newWorld(t, 3, 9)
	old, behind, other := w.leader(), w.followers()[0], w.followers()[1]
	behind.core.applier.busy = true
	w.entryBytes = 256 << 10
	w.until("it has much to apply", func() bool { return behind.core.applier.backlog(behind.core) > inheritedBacklog })
	w.entryBytes, other.cut = 100, true
	w.run(20 * ms)
	gap := w.gapOf(func() {
		old.kill()
		other.cut = false
		w.until("it leads", behind.core.leading)
		if !behind.core.View().Behind {
			t.Error("it does not say that it is behind")
		}
	})
	if w.leader() != other || w.leaders[other.core.state.Term-1] != behind.id || gap > 150*ms {
		t.Errorf("commits stopped for %v, and the leaders were %v", gap, w.leaders)
	}
}

func TestOnlyAFollowerWithASlowDiskSaysThatItLags(t *testing.T) {
	w := newWorld(t, 3, 8)
	w.run(lagLasts + 100*ms)
	slow := w.followers()[0]
	usual := slow.syncTime
	slow.syncTime = 3 * lagAfter
	w.run(2 * lagAfter)
	for _, s := range w.all() {
		if s.core.View().Lagging != (s == slow) {
			t.Errorf("server %d has the view %+v, and server %d the slow disk", s.id, s.core.View(), slow.id)
		}
	}
	slow.syncTime = usual
	w.until("it is prompt again", func() bool { return !slow.core.View().Lagging })
}

func TestNoVoteIsAskedBeforeTheTermIsSynced(t *testing.T) {
	w := newWorld(t, 3, 9)
	old, next := w.leader(), w.followers()[0]
	w.load = 0
	w.run(50 * ms)
	next.syncTime = time.Hour
	w.must(old.core.Transfer(next.id))
	for range 2000 {
		if w.step(); next.core.leading() {
			t.Fatal("it leads in a term that is not on its disk")
		}
	}
}

func TestQueuedMessagesAreNoSignOfAFrozenClock(t *testing.T) {
	w := newWorld(t, 3, 10)
	leader := w.leader()
	now, age := leader.now(), leader.core.time.age
	for range 20 {
		leader.core.Step(Message{Kind: KindNudge, To: leader.id, From: w.followers()[0].id}, now)
	}
	if leader.core.time.frozen || leader.core.time.age != age {
		t.Error("one batch of messages made time pass")
	}
}

// With the last leader left out of the order, both voters have the first turn.
func TestTwoVotersDoNotSplitTheVoteForEver(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w := newWorld(t, 2, seed)
		w.load = 0
		w.run(50 * ms)
		a, b := w.servers[1], w.servers[2]
		a.cut, a.delay, b.delay = true, 30*ms, 30*ms
		w.run(2*yieldFor + time.Duration(seed)*10*ms)
		a.cut = false
		w.until("one leads", func() bool { return w.leader() != nil })
	}
}
