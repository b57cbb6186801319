package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

func TestLaggingFollowerCatchesUpFromDisk(t *testing.T) {
	w := newWorld(t, 3, 1)
	leader, s := w.leader(), w.followers()[0]
	s.kill()
	w.run(2 * time.Second)
	if l := &leader.core.log; l.weightAfter(l.cold) > w.limits.TailBytes+1000 {
		t.Errorf("%d bytes stay in memory", l.weightAfter(l.cold))
	}
	s.start()
	w.settle()
	if s.core.snapshot.index != 1 {
		t.Error("it needed a snapshot")
	}
}

func TestLogIsTruncatedWhileAMemberIsAway(t *testing.T) {
	w := newWorld(t, 3, 2)
	w.snapshotEvery = 100
	s := w.followers()[0]
	s.kill()
	w.run(3 * time.Second)
	if l := &w.leader().core.log; l.weightAfter(0) > 2*w.limits.KeepBytes {
		t.Errorf("the log weighs %d", l.weightAfter(0))
	}
	s.start()
	w.settle()
}

// The copy takes longer than the log is usually kept.
func TestSlowCopyUnderLoadEnds(t *testing.T) {
	w := newWorld(t, 3, 3)
	w.snapshotEvery = 100
	s := w.followers()[0]
	s.kill()
	s.wipe()
	s.fetchTime = time.Second
	s.start()
	w.run(500 * ms)
	s.expectProblem("copying a snapshot")
	w.settle()
}

func TestDamagedEntryIsRepaired(t *testing.T) {
	for _, snapshotEvery := range []uint64{0, 100} { // with snapshots, the peers drop the entry meanwhile
		w := newWorld(t, 3, 4)
		s := w.followers()[0]
		w.run(300 * ms)
		s.kill()
		s.damageEntry(s.applied - 50)
		w.snapshotEvery = snapshotEvery
		w.run(2 * time.Second)
		if s.start(); s.core.sure() {
			t.Error("a damaged server is sure")
		}
		s.expectProblem("damaged")
		w.settle()
		s.kill()
		if s.start(); len(s.disk.Damage()) > 0 {
			t.Errorf("still damaged: %v", s.disk.Damage())
		}
	}
}

func TestDamageFoundWhileRunningIsRepaired(t *testing.T) {
	w := newWorld(t, 3, 5)
	leader, s := w.leader(), w.followers()[0]
	s.kill()
	w.run(500 * ms)
	leader.damageEntry(s.applied + 50)
	s.start()
	w.settle()
}

// Only B has the last committed entries, and only C has B's damaged one.
func TestFreshestServerIsRepairedWithNoLeader(t *testing.T) {
	w := newWorld(t, 3, 6)
	a, b, c := w.leader(), w.followers()[0], w.followers()[1]
	w.run(200 * ms)
	c.cut = true
	w.run(200 * ms)
	for _, s := range w.all() {
		s.losePower()
	}
	c.cut = false
	a.wipe()
	b.damageEntry(c.applied - 50)
	for _, s := range w.all() {
		s.start()
	}
	w.settle()
}

func TestDamagedEntryThatNobodyElseHad(t *testing.T) {
	for _, size := range []int{2, 3, 5} {
		testDamagedEntryThatNobodyElseHad(newWorld(t, size, 7))
	}
}

func testDamagedEntryThatNobodyElseHad(w *world) {
	leader := w.leader()
	leader.cut = true
	w.run(100 * ms)
	index := leader.core.writer.synced - 20
	for _, s := range w.all() {
		s.losePower()
	}
	leader.cut = false
	leader.damageEntry(index)
	for _, s := range w.all() {
		s.start()
	}
	w.settle()
}

func TestCommittedEntryIsNeverSkipped(t *testing.T) {
	w := newWorld(t, 3, 8)
	a, b, c := w.leader(), w.followers()[0], w.followers()[1]
	c.cut = true
	w.run(200 * ms)
	a.kill()
	b.kill()
	b.damageEntry(b.applied - 50)
	b.start()
	c.cut = false
	w.expectNoLeader(3 * time.Second)
	if b.expectProblem("waits for a server that has them"); b.core.Vouch(nil) == nil {
		t.Error("a vouch was taken for a damaged disk")
	}
	a.start()
	w.settle()
}

func TestDamagedSnapshotIsReplaced(t *testing.T) {
	for name, prepare := range map[string]func(w *world, s *server){
		"by the same":     func(*world, *server) {},
		"by a newer one":  func(w *world, _ *server) { w.leader().takeSnapshot(); w.followers()[1].takeSnapshot() },
		"by an older one": func(w *world, s *server) { s.takeSnapshot(); w.run(500 * ms) },
		"with no leader":  func(w *world, _ *server) { w.leader().kill() },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, 9)
			w.run(200 * ms)
			s := w.followers()[0]
			prepare(w, s)
			s.kill()
			s.damageSnapshot()
			s.start()
			s.expectProblem("damaged")
			w.run(10 * ms)
			w.settle()
		})
	}
}

// A tail is dropped by writing the entry before it again. Here that entry goes bad after the start,
// so that nothing has shown it.
func TestEntryBeforeADroppedTailIsDamagedToo(t *testing.T) {
	for name, lone := range map[string]uint64{"another server has it": 0, "nobody else had it": 10} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 2, 10)
			a, b := w.leader(), w.followers()[0]
			before := w.quiesce() + lone
			w.logAlone(a)
			b.kill() // it stays sure: one that copied A's log would have that entry read
			a.damageEntry(before + 1)
			a.start()
			w.run(100 * ms)
			a.damageEntry(before)
			b.start()
			w.settle()
			a.expectWhole()
		})
	}
}

// The other's snapshot is older, and can stand in for a damaged one only while the log goes back to it.
func TestDroppingATailKeepsTheLogBeforeIt(t *testing.T) {
	w := newWorld(t, 2, 11)
	a := w.leader()
	last := w.quiesce()
	a.takeSnapshot()
	w.logAlone(a)
	a.kill()
	a.damageEntry(last + 1)
	a.start()
	w.settle()
	a.kill()
	a.damageSnapshot()
	a.start()
	w.settle()
	a.expectWhole()
}

// A has the freshest log. It begins at a damaged snapshot, which no other server can replace. B holds
// the entry that it begins after, and does not know that to be committed.
func TestFreshestLogIsCopiedWithoutItsDamagedSnapshot(t *testing.T) {
	for name, story := range map[string]struct{ cLags, bKeepsPower bool }{
		"both others reach its start":                    {},
		"one does, and passes it on":                     {cLags: true},
		"one does, but is sure and so copies no further": {cLags: true, bKeepsPower: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, 12)
			a, b, c := w.servers[1], w.servers[2], w.servers[3] // of two equal logs, A's is the first
			w.must(w.leader().core.Transfer(a.id))
			w.settle()
			c.cut = story.cLags
			start := w.quiesce()
			b.kill()
			c.losePower()
			if c.cut = false; !story.bKeepsPower {
				b.losePower()
			}

			a.takeSnapshot()
			w.run(presentFor)    // or it would try to hand over, and log nothing more
			a.damageEntry(start) // once that is found, it compacts past the others' snapshots
			_, _ = a.disk.log.Entries(start, start+1, 0)
			a.core.Damaged(a.disk.Damage())
			w.run(150 * ms)
			a.damageSnapshot()
			a.losePower()
			w.run(10 * ms)
			for _, s := range w.all() {
				s.start()
			}
			a.expectProblem(".snap is damaged")
			if a.core.log.base.index != start || b.core.log.last().index != start || b.core.state.Commit >= start {
				t.Fatalf("the story has gone another way: A's log should begin, and B's end, at entry %d", start)
			}
			end := a.core.log.last().index
			w.until("the others commit", func() bool { return w.committed > end })
			w.snapshotEvery = 100
			w.settle()
			a.expectWhole()
		})
	}
}

// quiesce runs the load for a while, lets all of it commit, and returns the last entry.
func (w *world) quiesce() uint64 {
	w.run(100 * ms)
	w.load = 0
	w.run(100 * ms)
	w.load = 1
	return w.committed
}

// logAlone has the leader sync entries that reach nobody else.
func (w *world) logAlone(leader *server) {
	leader.cut = true
	w.run(50 * ms)
	leader.kill()
	leader.cut = false
}

// expectWhole restarts the server, which makes it read all of its disk.
func (s *server) expectWhole() {
	s.w.t.Helper()
	if s.err != nil {
		s.w.t.Fatalf("server %d stopped: %v", s.id, s.err)
	}
	s.kill()
	if s.start(); len(s.disk.Damage()) > 0 {
		s.w.t.Errorf("server %d is still damaged: %v", s.id, s.disk.Damage())
	}
}

// An operator who restarts servers in turn waits for this, whether few entries are missing or many.
func TestAServerIsBehindUntilItHasAppliedTheLeadersCommits(t *testing.T) {
	w := newWorld(t, 3, 4)
	s := w.followers()[0]
	s.kill()
	w.run(100 * ms)
	missed := w.leader().core.state.Commit
	s.start()
	w.until("it says that all is well", func() bool { return s.core.Status().Problem == "" })
	if got := s.core.Status(); got.Behind || got.Applied < missed {
		t.Errorf("it missed the entries up to %d, and says %+v", missed, got)
	}

	s.core.applier.busy = true
	w.run(time.Second / 2)
	if s.core.View().Behind {
		t.Error("it is behind after a short delay")
	}
	w.run(time.Second)
	s.expectProblem("has not caught up")
	for _, other := range w.all() {
		if other.core.View().Behind != (other == s) {
			t.Errorf("server %d has the view %+v, and server %d applies nothing", other.id, other.core.View(), s.id)
		}
	}
	s.core.Applied(&Apply{}, nil)
	w.until("it has caught up", func() bool { return !s.core.View().Behind })

	// Its own time does not pass in a pause.
	s.paused, s.cut = true, true
	w.run(2 * time.Second)
	missed = w.leader().core.state.Commit
	s.paused, s.cut, s.syncTime = false, false, 100*ms
	w.run(3 * beatEvery)
	s.expectProblem("has not caught up")
	w.until("it has caught up again", func() bool { return !s.core.View().Behind })
	if got := s.core.Status().Applied; got < missed {
		t.Errorf("it has applied %d entries of %d", got, missed)
	}
}

// The leader's only copy of an entry is damaged, and servers that could have committed it with the
// leader are wiped. With one fewer, nobody can have been told of the entry, and nothing may wait.
func TestADamagedEntryThatWipedServersMayHaveHad(t *testing.T) {
	for _, size := range []int{3, 5} {
		for _, remedy := range []string{"none needed", "the right disk", "a vouch"} {
			t.Run(fmt.Sprint(size, " servers, ", remedy), func(t *testing.T) {
				w := newWorld(t, size, 12)
				leader, wiped, last := w.leader(), w.followers()[:size/2], w.quiesce()
				w.logAlone(leader)
				for _, s := range w.all() {
					s.losePower()
				}
				leader.damageEntry(last + 1)
				if remedy == "none needed" {
					wiped = wiped[1:]
				}
				var right *disk.Mem
				for _, s := range slices.Backward(wiped) {
					right = s.fs
					s.wipe()
				}
				for _, s := range w.all() {
					s.start()
				}
				if remedy != "none needed" {
					w.expectNoLeader(5 * time.Second)
				}
				switch remedy {
				case "the right disk":
					wiped[0].losePower()
					wiped[0].fs = right
					wiped[0].start()
				case "a vouch":
					_, advice, _ := strings.Cut(leader.core.Status().Problem, "vouch for ")
					for _, s := range wiped {
						if !strings.Contains(advice, fmt.Sprint("server ", s.id, " ")) || strings.Count(advice, "server ") != len(wiped) {
							t.Fatalf("the leader does not name just the wiped servers: %s", leader.core.Status().Problem)
						}
						s.vouch()
					}
				}
				w.settle()
			})
		}
	}
}

// The leader's only copy of an entry is damaged while it runs.
func TestADamagedEntryOfARunningLeaderThatNobodyElseHas(t *testing.T) {
	for _, size := range []int{3, 5} {
		for _, reboot := range []bool{false, true} {
			w := newWorld(t, size, 13)
			leader, followers := w.leader(), w.followers()
			w.entryBytes, leader.cut = 2<<10, true // so that the entry is read back from the disk
			w.run(40 * ms)
			leader.damageEntry(leader.core.writer.synced - 20)
			leader.cut = false
			w.until("the damage is found", func() bool { return len(leader.disk.Damage()) > 0 })
			for _, s := range followers {
				if reboot {
					s.losePower()
					s.start()
				}
			}
			w.settle()
		}
	}
}

func TestAServerWithoutItsSnapshotStillKnowsTheMembers(t *testing.T) {
	w := newWorld(t, 3, 14)
	w.snapshotEvery = 200
	s, added := w.followers()[0], w.newServer()
	w.must(w.add(member(added.id)))
	added.start()
	w.settle()
	w.run(2 * time.Second) // the change leaves the log
	s.kill()
	for _, name := range s.fs.Files() {
		if strings.HasSuffix(name, ".snap") {
			w.must(s.fs.Remove(name))
		}
	}
	if s.start(); s.core.sure() || find(votersOf(s.core.members.Members), added.id) == nil {
		t.Fatalf("it starts with %+v", s.core.Status())
	}
	w.settle()
}

func TestAVouchDropsAnEndThatIsDamagedEverywhere(t *testing.T) {
	for _, size := range []int{1, 3} {
		w := newWorld(t, size, 7)
		for _, s := range w.all() {
			s.delay = 20 * ms
		}
		w.run(200 * ms)
		last := w.leader().core.writer.synced + 1
		w.until("all have synced an entry that none has saved as committed", func() bool {
			return !slices.ContainsFunc(w.all(), func(s *server) bool {
				return s.core.writer.synced < last || s.core.writer.saved.Commit >= last
			})
		})
		before := w.epochs().ID()
		for _, s := range w.all() {
			s.losePower()
			s.damageEntry(last)
		}
		for _, s := range w.all() {
			s.start()
		}
		w.expectNoLeader(3 * time.Second)
		for _, s := range w.all() {
			w.giveUpHistory(min(w.committed, s.core.repair.damage[0].First-1)) // entries may share a sector
			s.vouch()
		}
		if w.settle(); w.epochs().ID() == before {
			t.Errorf("%d servers dropped entries, and began no epoch", size)
		}
	}
}
