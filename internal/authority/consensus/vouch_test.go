package consensus

import (
	"fmt"
	"maps"
	"testing"
	"time"
)

func TestServerIsKeptOutWhenItsSnapshotIsOfAHistoryThatWasGivenUp(t *testing.T) {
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
	a.ownHistory = true
	a.start()
	if a.expectKeptOut(); c.applied >= base {
		t.Errorf("its snapshot is past entry %d, and the others are at %d", base, c.applied)
	}
}

// expectKeptOut waits until a server knows that its history was given up, and sees that it then follows nobody.
func (s *server) expectKeptOut() {
	s.w.t.Helper()
	s.w.until("the server with the old history says so", func() bool { return s.core.View().Left })
	applied := s.applied
	s.w.run(time.Second)
	if s.expectProblem("then empty it"); s.core.leader != 0 || s.applied != applied || !s.core.outdated() || s.core.Vouch(nil) == nil {
		s.w.t.Fatalf("server %d takes part with a history that was given up", s.id)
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
	s.w.must(s.core.Vouch(nil))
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
			if w.load = 1; name == "that began with a vouch too" {
				w.blackout()
				each(w.all()[1:], (*server).start, (*server).vouch)
				w.settle()
				w.servers[1].start()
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
			each(kept, (*server).start, (*server).vouch)
			w.settle()

			if name == "after a power cut" {
				w.blackout()
				each(kept, (*server).start)
			}
			away.ownHistory = true
			away.start()
			away.expectKeptOut()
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

func TestVouchLapsesWhileItsServerHasALeader(t *testing.T) {
	w := newWorld(t, 3, 31)
	s := w.followers()[0]
	w.route = func(_ *server, m *Message) *server { // it never catches up
		if m.To == s.id && m.Kind == KindAppend {
			return nil
		}
		return w.servers[m.To]
	}
	each([]*server{s}, (*server).losePower, (*server).start)
	w.until("it hears the leader", func() bool { return s.core.leader != 0 })
	s.vouch()
	w.run(6 * time.Second)
	s.cut = true
	if w.run(3 * time.Second); s.core.sure() || s.core.history.GetVouched() != nil {
		t.Error("the vouch took effect long after it was given")
	}
}
