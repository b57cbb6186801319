package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

// The removed server is gone the moment that its removal is confirmed, and the others then fail.
func TestConfirmedRemovalOutlivesAnyCrash(t *testing.T) {
	faults := map[string]func(s *server, first bool){
		"all are killed": func(s *server, _ bool) { s.kill() },
		"all reboot":     func(s *server, _ bool) { s.losePower() },
		"one reboots": func(s *server, first bool) {
			if first {
				s.losePower()
			}
		},
	}
	for name, fault := range faults {
		for size := 2; size <= 5; size++ {
			for variant := range 4 {
				load, ofLeader := variant/2*3, variant%2 == 0
				t.Run(fmt.Sprintf("%s/%d servers/load %d/leader %v", name, size, load, ofLeader), func(t *testing.T) {
					t.Parallel()
					w := newWorld(t, size, uint64(variant))
					w.load = load
					gone := w.followers()[0]
					if ofLeader {
						gone = w.leader()
					}
					rest := slices.DeleteFunc(slices.Clone(w.all()), func(s *server) bool { return s == gone })
					if size > 3 { // it holds the change, and hears nothing of the commit
						slow := rest[len(rest)-1]
						_, err := w.leader().core.RemoveMember(gone.id)
						w.must(err)
						w.until("the change arrives", func() bool { return len(slow.core.log.memberships) > 1 })
						slow.cut = true
					}
					w.must(w.remove(gone.id))
					gone.vanish()
					w.flight = nil
					for i, s := range rest {
						fault(s, i == 0)
					}
					for _, s := range rest {
						heal(s)
					}
					w.load = 1
					w.settle()
					if members := w.leader().core.members.Members; len(members) != size-1 || find(members, gone.id) != nil {
						t.Errorf("the members are %v", members)
					}
				})
			}
		}
	}
}

// Each change is cut short after every number of milliseconds that it can take. All servers come
// back, except a removed one whose removal was confirmed.
func TestCrashAtAnyMomentOfAChange(t *testing.T) {
	for _, change := range []string{"add", "remove the leader", "remove a follower"} {
		for size := 2; size <= 4; size++ {
			for _, reboot := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%d servers/reboot %v", change, size, reboot), func(t *testing.T) {
					t.Parallel()
					for moment := range 24 {
						crashDuringChange(t, change, size, reboot, moment)
					}
				})
			}
		}
	}
}

func crashDuringChange(t *testing.T, change string, size int, reboot bool, moment int) {
	w := newWorld(t, size, uint64(moment))
	subject, confirmed := w.leader(), false
	try := func(c *Core) (bool, error) { return c.RemoveMember(subject.id) }
	switch change {
	case "remove a follower":
		subject = w.followers()[0]
	case "add": // the crash falls into the promotion, which changes the majority
		subject = w.newServer()
		subject.start()
		w.must(w.add(member(subject.id)))
		w.until("the promotion begins", func() bool { return len(w.leader().core.log.memberships) == 3 })
		try = func(*Core) (bool, error) { return false, nil }
	}
	for range moment {
		if leader := w.leader(); leader != nil && !confirmed {
			confirmed, _ = try(leader.core)
		}
		w.step()
	}
	for _, s := range w.all() {
		if s.vanish(); reboot {
			s.losePower()
		}
	}
	w.flight = nil
	for _, s := range w.all() {
		if s != subject || !confirmed {
			s.start()
		}
	}
	w.settle()
}

// Only the removed leader knows of the commit. The other would wait for ever for its vote.
func TestRemovedLeaderTellsWhatOnlyItKnows(t *testing.T) {
	w := newWorld(t, 2, 1)
	old, other := w.leader(), w.followers()[0]
	_, err := old.core.RemoveMember(old.id)
	w.must(err)
	w.until("the change arrives", func() bool { return len(other.core.log.memberships) > 1 })
	old.mute = true
	w.until("the leader steps down", func() bool { return !old.core.leading() })
	w.run(10 * ms)
	old.mute = false
	w.settle()
}

// The new voter has the longest log but takes itself for a learner, and the others need its vote.
func TestLearnerHearsOfItsPromotionWithoutALeader(t *testing.T) {
	w := newWorld(t, 3, 1)
	leader, others, added := w.leader(), w.followers(), w.newServer()
	added.start()
	w.must(w.add(member(added.id)))
	w.load = 0
	w.until("the promotion begins", func() bool { return len(leader.core.log.memberships) == 3 })
	w.step()
	for _, s := range others {
		s.paused = true
	}
	w.load = 1
	w.run(3 * ms)
	w.load, added.cut = 0, true
	// The others get the promotion and its commit, and none of the entries that follow it.
	change := leader.core.log.memberships[2]
	entries := leader.core.log.entries(change.Index, change.Index+1, 0)
	term := leader.core.state.Term
	leader.vanish()
	w.flight = nil
	for _, s := range others {
		s.paused = false
		s.core.Step(Message{Kind: KindAppend, To: s.id, From: leader.id, Term: term, Index: change.Index - 1, LogTerm: term, Commit: change.Index, Entries: entries}, s.now())
	}
	if added.core.Status().Role != "learner" || !added.core.log.last().fresherThan(others[0].core.log.last()) {
		t.Fatal("the story went wrong")
	}
	added.cut, w.load = false, 1
	w.settle()
}

func TestRemovalMustLeaveAMajorityThatCanWrite(t *testing.T) {
	w := newWorld(t, 3, 1)
	full, sound := w.followers()[0], w.followers()[1]
	full.syncTime = time.Hour
	w.run(time.Second)
	if err := w.remove(sound.id); pb.CodeOf(err) != pb.Code_CODE_REFUSED {
		t.Fatalf("got %v", err)
	}
	if err := w.leader().core.Transfer(full.id); pb.CodeOf(err) != pb.Code_CODE_REFUSED {
		t.Fatalf("handing over: got %v", err)
	}
	w.must(w.remove(full.id))
}

// A recovery waits for a voter, and then hears that this voter has been removed.
func TestARecoveryEndsWhenItsLastVoterIsRemoved(t *testing.T) {
	for steps := range 8 {
		w := newWorld(t, 2, 1)
		leaver, rest := w.leader(), w.followers()[0]
		w.route = func(_ *server, m *Message) *server {
			if m.Kind == KindRecovery {
				return nil
			}
			return w.servers[m.To]
		}
		w.load = 0
		w.run(100 * ms)
		_, err := leaver.core.RemoveMember(leaver.id)
		w.must(err)
		w.run(time.Duration(steps) * ms)
		rest.losePower()
		w.run(time.Second)
		rest.start()
		if w.run(2 * time.Second); len(rest.core.members.Members) == 1 && w.leader() != rest {
			t.Errorf("after a power cut at %d ms, the only voter says: %s", steps, rest.core.problem())
		}
	}
}
