package consensus

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"
)

func TestServerStopsWhenItsSnapshotIsOfAHistoryThatWasGivenUp(t *testing.T) {
	w := newWorld(t, 3, 13)
	a, b, c := w.leader(), w.followers()[0], w.followers()[1]
	c.cut = true
	w.run(5 * time.Second)
	a.takeSnapshot()
	b.takeSnapshot()
	w.until("the leader's log begins far past the end of another's", func() bool { return a.core.log.base.index > c.applied+2000 })
	w.run(100 * time.Millisecond) // the next write records that
	base := a.core.log.base.index
	a.kill()
	b.kill()
	b.wipe()
	b.start()
	w.run(10 * time.Millisecond)
	c.cut = false
	for index := c.applied + 1; index <= w.committed; index++ { // the operator accepts the loss
		delete(w.history, index)
	}
	w.committed = c.applied
	b.vouch()
	w.until("the others have a leader", func() bool { return w.leader() != nil })
	clear(w.history)
	a.start()
	w.until("the server that knows better stops", func() bool { clear(w.history); return a.err != nil })
	if !strings.Contains(a.err.Error(), "lacks entries committed here") || c.applied >= base {
		t.Errorf("with a snapshot past entry %d, it gave %v when the others were at %d", base, a.err, c.applied)
	}
}

// oldMajority starts most servers on old disks, and returns those and one that has every commit.
func (w *world) oldMajority() (stale []*server, sound *server) {
	old := w.images()
	w.run(time.Second)
	w.blackout()
	all := w.all()
	stale, sound = all[:len(all)/2+1], all[len(all)/2+1]
	each(stale, old, (*server).start)
	sound.start()
	return stale, sound
}

func TestVouchKeepsTheFreshestLog(t *testing.T) {
	for _, size := range []int{3, 5} { // of five, the last stays down, so no round is ever complete
		w := newWorld(t, size, 17)
		stale, _ := w.oldMajority()
		each(stale, func(s *server) { s.vouch() })
		w.settle()
	}
}

func TestVouchWaitsForAFresherLogThatHasFallenSilent(t *testing.T) {
	w := newWorld(t, 5, 18)
	stale, sound := w.oldMajority()
	w.run(time.Second)
	sound.kill()
	each(stale, func(s *server) { s.vouch() })
	w.expectNoLeader(3 * time.Second)
	stale[0].expectProblem("server 4, which had a fresher log")
	sound.start()
	w.settle()
}

func (s *server) vouch() {
	s.w.t.Helper()
	s.w.must(s.core.Vouch(time.Time{}))
}

// giveUpHistory has the world forget what was committed after an index.
func (w *world) giveUpHistory(after uint64) {
	maps.DeleteFunc(w.history, func(index uint64, _ uint32) bool { return index > after })
	w.committed = after
	clear(w.leaders)
}

// The third server has later terms than the old disks, and no longer has the entries at which the histories part.
func TestHistoryThatWasGivenUpNeverReplacesTheNewOne(t *testing.T) {
	for _, name := range []string{"after a power cut", "beside running servers", "that began with a vouch too"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, 19)
			kept, away := w.all()[:2], w.servers[3]
			w.load = 0
			w.run(100 * ms)
			old, parted := w.images(), w.committed
			var wall time.Time // wrong, unless it is needed
			if w.load = 1; name == "that began with a vouch too" {
				wall = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
				w.blackout()
				each(w.all()[1:], (*server).start, func(s *server) { w.must(s.core.Vouch(wall)) })
				w.settle()
				w.servers[1].start()
				wall = wall.Add(time.Minute)
			}
			for range 8 {
				w.settle()
				each([]*server{w.leader()}, (*server).kill, (*server).start)
			}
			w.run(5 * time.Second)
			each(w.all(), (*server).takeSnapshot)
			w.until("the log begins late", func() bool { return away.core.log.base.index > parted+3000 })
			w.run(100 * ms)
			away.kill()
			each(kept, (*server).losePower, old)
			w.run(10 * ms)
			w.giveUpHistory(parted)
			each(kept, (*server).start, func(s *server) { w.must(s.core.Vouch(wall)) })
			w.settle()

			if name == "after a power cut" {
				w.blackout()
				each(kept, (*server).start)
			}
			away.ownHistory = true
			away.start()
			w.until("the server with the old history stops", func() bool { return away.err != nil })
			if !strings.Contains(away.err.Error(), "lacks entries committed here") {
				t.Error(away.err)
			}
			w.settle()
			each(kept, func(s *server) { w.must(s.err) })
		})
	}
}

func TestVouchDoesNotDropCommitsBehindADamagedEntry(t *testing.T) {
	w := newWorld(t, 3, 20)
	old := w.images()
	w.run(time.Second)
	w.blackout()
	stale, source, damaged := w.all()[:2], w.servers[3], w.committed-500
	source.damageEntry(damaged)
	each(stale, old)
	each(w.all(), (*server).start)
	each(stale, (*server).vouch)
	w.expectNoLeader(3 * time.Second)
	stale[0].expectProblem(fmt.Sprintf("To give up entries %d to %d", damaged, source.core.log.last().index))

	source.kill()
	w.run(10 * ms)
	w.giveUpHistory(damaged - 1)
	each(stale, (*server).kill, (*server).start, (*server).vouch)
	w.settle()
}

// Two histories with one term would pass for the same, and their servers would silently differ.
func TestTwoVouchesFromOneDiskGiveDifferentTerms(t *testing.T) {
	for name, step := range map[string]time.Duration{"with right clocks": 10 * time.Second, "with clocks that have gone back": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, 19)
			w.load = 0
			wall := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
			vouch := func() uint64 {
				wall = wall.Add(step)
				each(w.all()[:2], (*server).start, func(s *server) { w.must(s.core.Vouch(wall)) })
				w.settle()
				defer w.blackout()
				return w.leader().core.log.last().term
			}
			w.blackout()
			vouch()
			old, parted := w.images(), w.committed
			second := vouch()
			each(w.all()[:2], old)
			w.giveUpHistory(parted)
			// A history goes through far fewer terms than this between two vouches.
			if ahead := int64(vouch() - second); ahead < 1000 && (step > 0 || ahead > -1000) {
				t.Errorf("the last history's term is %d above that of the one that it gave up", ahead)
			}
		})
	}
}
