package consensus

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

func (w *world) change(try func(*Core) (bool, error)) (err error) {
	w.t.Helper()
	w.until("a change of membership ends", func() (done bool) {
		leader := w.leader() // as a door does, this follows a leader that removes itself to its successor
		if leader == nil {
			return false
		}
		done, err = try(leader.core)
		return done || err != nil
	})
	return err
}

func (w *world) add(m *pb.Member) error {
	return w.change(func(c *Core) (bool, error) { return c.AddMember(m) })
}

func (w *world) remove(id uint64) error {
	return w.change(func(c *Core) (bool, error) { return c.RemoveMember(id) })
}

func TestGrowFromOneAndReplaceEveryone(t *testing.T) {
	w := newWorld(t, 1, 1)
	w.snapshotEvery = 200
	for range 4 {
		s := w.newServer()
		w.must(w.add(member(s.id)))
		w.must(w.add(member(s.id)))
		w.run(300 * ms)
		if !find(w.leader().core.members.Members, s.id).Learner {
			t.Fatal("a server that never ran votes")
		}
		w.seeds = w.leader().core.members.Members
		s.start()
		w.settle()
	}
	for range 4 {
		old := w.leader()
		if gap := w.gapOf(func() { w.must(w.remove(old.id)) }); gap > 50*ms {
			t.Errorf("commits stopped for %v", gap)
		}
		old.expectProblem("not a member")
		w.must(w.remove(old.id))
	}
	last := w.leader()
	last.losePower()
	last.start()
	w.settle()
	if err := w.remove(last.id); pb.CodeOf(err) != pb.Code_CODE_INVALID {
		t.Errorf("removing the last voter: %v", err)
	}
}

func TestBadChangesAreRefused(t *testing.T) {
	w := newWorld(t, 3, 2)
	down, up := w.followers()[0], w.followers()[1]
	down.kill()
	w.run(300 * ms)
	_, notLeader := up.core.AddMember(member(9))
	for want, errs := range map[pb.Code][]error{
		pb.Code_CODE_INVALID:        {w.add(nil), w.add(member(0)), w.add(member(dummyID)), w.add(&pb.Member{Id: 9, PeerAddr: "\xff"})},
		pb.Code_CODE_ALREADY_EXISTS: {w.add(&pb.Member{Id: 1, PeerAddr: "elsewhere"}), w.add(&pb.Member{Id: 9, PeerAddr: "peer-1"})},
		pb.Code_CODE_NOT_FOUND:      {w.leader().core.Transfer(9)},
		pb.Code_CODE_UNAVAILABLE:    {notLeader},
		pb.Code_CODE_REFUSED:        {w.remove(up.id), w.leader().core.Transfer(down.id)},
	} {
		for _, err := range errs {
			if pb.CodeOf(err) != want {
				t.Errorf("got %v (%v), want %v", pb.CodeOf(err), err, want)
			}
		}
	}
	w.must(w.remove(down.id))
}

// The old disk names a member that is gone, and not the one that the recovery must hear.
func TestRecoveryFollowsTheFreshestMembership(t *testing.T) {
	w := newWorld(t, 3, 3)
	s, gone, added := w.followers()[0], w.followers()[1], w.newServer()
	old := s.fs.Clone()
	added.start()
	w.must(w.add(member(added.id)))
	w.settle()
	w.must(w.remove(gone.id))
	w.run(100 * ms)
	leader := w.leader()
	for _, s := range w.all() {
		s.losePower()
	}
	s.fs = old
	s.start()
	leader.start()
	w.expectNoLeader(time.Second)
	s.expectProblem("waits for server 4")
	added.start()
	w.settle()
}

func TestServerThatWasNotAddedSaysSo(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.newServer()
	s.start()
	w.run(200 * ms)
	s.expectProblem("not a member")
}

func TestDiskFromBeforeTheClusterGrewDoesNotLeadAlone(t *testing.T) {
	w := newWorld(t, 1, 5)
	first := w.leader()
	old := first.fs.Clone()
	for range 2 {
		s := w.newServer()
		s.start()
		w.must(w.add(member(s.id)))
		w.settle()
	}
	first.losePower()
	w.run(500 * ms)
	first.fs = old
	first.start()
	w.settle()
}
