package consensus

import (
	"strings"
	"testing"
	"time"
)

func (s *server) Settings() Settings { return s.w.settings }

// vouchAtVersion3 leaves all servers down. The first two have gone on from old disks, and the third has the history that they gave up.
func (w *world) vouchAtVersion3(lostHistory, keptHistory func()) {
	kept, away := w.all()[:2], w.servers[3]
	w.upgrading, w.settings.DriftPPM = true, 1
	each(w.all(), (*server).kill, (*server).start)
	w.settle()
	w.load = 0
	w.run(100 * ms)
	w.blackout()
	old, parted := w.images(), w.committed
	w.load = 1
	each(w.all(), (*server).start)
	w.settle()
	lostHistory()
	away.kill()
	each(kept, (*server).losePower, old)
	w.run(10 * ms)
	w.giveUpHistory(parted)
	each(kept, (*server).start, func(s *server) {
		s.core.incarnations.enterByVouch(s.core)
		s.core.trust.begin(s.core, "an earlier release was vouched for")
	})
	w.settle()
	keptHistory()
	each(kept, (*server).kill)
	w.run(10 * ms)
	w.upgrading, away.ownHistory = false, true
}

func TestAHistoryThatVersion3GaveUpStaysOutOfTheFirstStart(t *testing.T) {
	histories := map[string]func(w *world){
		"it has later terms and a snapshot": func(w *world) {
			w.vouchAtVersion3(func() {
				for range 3 {
					each([]*server{w.leader()}, (*server).kill, (*server).start)
					w.settle()
				}
				w.run(time.Second)
				each(w.all(), (*server).takeSnapshot)
				w.until("the log begins late", func() bool { return w.servers[3].core.log.base.index > 500 })
				w.run(100 * ms)
			}, func() { w.run(50 * ms) })
		},
		"its snapshot is of an earlier term than the others' entries": func(w *world) {
			elect := func() {
				each([]*server{w.leader()}, (*server).kill, (*server).start)
				w.settle()
			}
			w.vouchAtVersion3(func() {
				w.run(time.Second)
				w.endAtASnapshot(w.servers[3])
				for range 3 {
					elect()
				}
			}, func() { elect(); w.run(50 * ms) })
		},
		"it is longer in the same term":  func(w *world) { w.vouchAtVersion3(func() { w.run(200 * ms) }, func() { w.run(50 * ms) }) },
		"it is shorter in the same term": func(w *world) { w.vouchAtVersion3(func() { w.run(50 * ms) }, func() { w.run(200 * ms) }) },
	}
	for name, write := range histories {
		for start, stop := range map[string]func(*server){"with witnesses": (*server).kill, "after a power cut": (*server).losePower} {
			t.Run(name+", "+start, func(t *testing.T) {
				w := foundWorld(t, 3, 31)
				write(w)
				away := w.servers[3]
				w.run(10 * ms)
				each(w.all(), stop, (*server).start)
				commit := away.core.state.Commit
				for range 2 {
					if w.run(1500 * ms); away.applied > commit {
						t.Fatal("the history that was given up has gone on")
					} else if !strings.Contains(w.String(), "data folder, then empty") {
						t.Fatal("no server names the remedy")
					}
					each(w.all()[2:], (*server).kill, (*server).start)
				}
				each(w.all()[2:], (*server).losePower, (*server).wipe, (*server).start)
				away.ownHistory = false
				w.settle()
			})
		}
	}
}

func TestAServerThatLagsAtVersion3TakesTheOthersSnapshot(t *testing.T) {
	w := foundWorld(t, 3, 32)
	w.upgrading = true
	each(w.all(), (*server).kill, (*server).start)
	w.settle()
	w.run(50 * ms)
	w.servers[3].kill()
	w.run(2 * time.Second)
	each(w.all()[:2], (*server).takeSnapshot)
	w.until("the logs begin late", func() bool { return min(w.servers[1].core.log.base.index, w.servers[2].core.log.base.index) > 1000 })
	w.run(100 * ms)
	w.blackout()
	w.upgrading = false
	each(w.all(), (*server).start)
	w.settle()
}

// endAtASnapshot leaves these servers' logs with no entry.
func (w *world) endAtASnapshot(servers ...*server) {
	w.load = 0
	w.run(100 * ms)
	for _, s := range w.all() {
		if s.core != nil {
			s.takeSnapshot()
		}
	}
	for _, s := range servers {
		s.core.snapshot.unwanted = s.applied
		w.until("the log is empty", func() bool { return s.disk.log.First() > s.applied })
		if err := s.disk.log.Rewrite(w.t.Context()); err != nil {
			w.t.Fatal(err)
		}
	}
	w.run(100 * ms)
	w.load = 1
}

func TestAGivenUpHistoryThatEndsAtTheOthersSnapshotIsNotContinued(t *testing.T) {
	w := foundWorld(t, 3, 31)
	var end position
	w.vouchAtVersion3(func() {
		w.run(50 * ms)
		w.endAtASnapshot()
		end = w.servers[3].core.log.last()
	}, func() {
		w.until("the logs are as long", func() bool { return w.leader().core.log.last() == end })
		w.endAtASnapshot(w.all()[:2]...)
		w.run(50 * ms)
	})
	away := w.servers[3]
	w.snapshotEvery = 100
	each(w.all(), (*server).start)
	if base := w.servers[1].core.log.base; base != end {
		t.Fatalf("one log ends at %v, and the others begin at %v", end, base)
	}
	w.until("it has gone on", func() bool { return away.applied > end.index })
	away.ownHistory = false
	w.settle()
}

func TestLogsOfVersion3ThatEndAtASnapshotGoOn(t *testing.T) {
	for empty := 1; empty <= 3; empty++ {
		for _, stop := range []func(*server){(*server).kill, (*server).losePower} {
			w := foundWorld(t, 3, 33)
			w.upgrading = true
			each(w.all(), (*server).kill, (*server).start)
			w.settle()
			w.endAtASnapshot(w.all()[:empty]...)
			w.upgrading, w.snapshotEvery = false, 100
			each(w.all(), stop)
			each(w.all(), (*server).start)
			w.settle()
		}
	}
}

func TestUncommittedEntriesOfVersion3AreComparedToo(t *testing.T) {
	w := foundWorld(t, 3, 31)
	w.vouchAtVersion3(func() { w.run(50 * ms) }, func() { w.run(200 * ms) })
	each(w.all(), (*server).start)
	// It compares as if it had heard of no commit since the histories parted.
	away := w.servers[3]
	commit := away.core.state.Commit
	away.core.state.Commit, away.core.earlier = 5, earlierLog{}
	away.core.earlier.open(away.core, away.disk)
	away.core.state.Commit = commit
	if w.run(1500 * ms); away.applied > commit {
		t.Fatal("the history that was given up has gone on")
	}
}
