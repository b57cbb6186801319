package consensus

import (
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
	w.must(b.core.Vouch())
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
		each(stale, func(s *server) { w.must(s.core.Vouch()) })
		w.settle()
	}
}

func TestVouchWaitsForAFresherLogThatHasFallenSilent(t *testing.T) {
	w := newWorld(t, 5, 18)
	stale, sound := w.oldMajority()
	w.run(time.Second)
	sound.kill()
	each(stale, func(s *server) { w.must(s.core.Vouch()) })
	w.expectNoLeader(3 * time.Second)
	stale[0].expectProblem("server 4, which had a fresher log")
	sound.start()
	w.settle()
}
