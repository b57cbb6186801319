package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// A server that lacks a committed entry gets the vote that was meant for one that has it.
func TestAVoteForAnotherServerDoesNotCount(t *testing.T) {
	w := newWorld(t, 3, 1)
	old, voter, stale := w.leader(), w.followers()[0], w.followers()[1]
	stale.cut = true
	w.run(100 * time.Millisecond)
	old.vanish()
	stale.cut = false
	last := voter.core.log.last()
	w.route = func(*server, *Message) *server { return nil }
	w.until("it asks for pre-votes", func() bool { return stale.core.Status().Role == "candidate" })
	for _, kind := range []Kind{KindPreVoteReply, KindVoteReply} {
		stale.core.Step(Message{Kind: kind, From: voter.id, To: old.id, Term: last.term + 1}, stale.now())
		w.run(10 * time.Millisecond)
	}
	if stale.core.leading() || stale.core.state.Term != last.term {
		t.Fatalf("server %d used votes for server %d", stale.id, old.id)
	}
	w.route = nil
	w.settle()
}

// twin adds a machine that runs as the same server, on a copy of its disk and with a witness of its own.
func (s *server) twin() *server {
	twin := s.w.newServer()
	twin.id, twin.fs = s.id, s.fs.Clone()
	twin.fs.Restart()
	twin.start()
	return twin
}

// connect lets only these machines reach each other.
func (w *world) connect(machines ...*server) {
	w.route = func(from *server, m *Message) *server {
		i := slices.IndexFunc(machines, func(s *server) bool { return s.id == m.To })
		if i < 0 || !slices.Contains(machines, from) {
			return nil
		}
		return machines[i]
	}
}

func (s *server) restart() {
	s.vanish()
	s.start()
}

// A clone takes the place of a server that is cut off, and commits with half of the others. The
// original, still sure, then meets the other half, who lack those entries.
func TestAServerAndItsCloneNeverMakeTwoMajorities(t *testing.T) {
	for seed := range uint64(48) {
		size, byRecovery, restarts, leads := 3+2*int(seed&1), seed&2 != 0, seed&4 != 0, seed&8 != 0
		t.Run(fmt.Sprintf("%d servers, recovery %v, restarts %v, leader %v, seed %d", size, byRecovery, restarts, leads, seed), func(t *testing.T) {
			w := newWorld(t, size, seed)
			original := w.followers()[0]
			if leads {
				original = w.leader()
			}
			others := slices.DeleteFunc(slices.Clone(w.all()), func(s *server) bool { return s == original })
			if byRecovery {
				for _, s := range others {
					s.losePower()
					s.start()
				}
			}
			clone := original.twin()
			all := append(slices.Clone(others), clone)
			w.connect(all...)
			w.until("all are sure", func() bool { return !slices.ContainsFunc(all, func(s *server) bool { return !s.core.sure() }) })

			ahead, behind := others[:size/2], others[size/2:]
			w.connect(append(slices.Clone(ahead), clone)...)
			w.run(time.Second)
			before := w.committed
			w.until("the clone helps to commit", func() bool { return w.committed > before+10 })

			if restarts {
				original.restart()
				for _, s := range behind {
					s.restart()
				}
			}
			w.connect(append(slices.Clone(behind), original)...)
			w.run(3 * time.Second) // the world fails if histories part
			original.expectProblem("another process has run as this server")
			original.restart()
			if w.run(time.Second); original.core.sure() {
				t.Fatal("the original trusts its disk again")
			}

			clone.vanish()
			w.connect(append(slices.Clone(others), original)...)
			w.settle()
		})
	}
}

// recoverAll lets only these machines reach each other, and elect nobody, until all of them are sure.
func (w *world) recoverAll(machines ...*server) {
	w.connect(machines...)
	route := w.route
	w.flight = nil
	w.route = func(from *server, m *Message) *server {
		if m.Kind == KindPreVote || m.Kind == KindVote {
			return nil
		}
		return route(from, m)
	}
	w.until("all are sure", func() bool { return !slices.ContainsFunc(machines, func(s *server) bool { return !s.core.sure() }) })
}

func reboot(machines ...*server) {
	for _, s := range machines {
		s.losePower()
		s.start()
	}
}

// With no leader, a server and its clone each become sure, and all the others reboot in between.
// Each of the two then meets half of the others.
func TestRebootsDoNotMakeTheOthersForgetAnIncarnation(t *testing.T) {
	for seed := range uint64(16) {
		size, returns := 3+2*int(seed&1), seed&2 != 0
		t.Run(fmt.Sprintf("%d servers, the original returns %v, seed %d", size, returns, seed), func(t *testing.T) {
			w := newWorld(t, size, seed)
			original, others := w.all()[0], slices.Clone(w.all()[1:])
			all, clone := slices.Clone(w.all()), original.twin()
			reboot(all...)
			w.recoverAll(all...)
			if !returns { // a second recovery in the term raises its rank
				reboot(original)
				w.recoverAll(all...)
				reboot(others...)
			}
			w.recoverAll(append(slices.Clone(others), clone)...)
			if returns { // the clone rightly outranks it, but the others' next recovery hears only the original
				reboot(others...)
				w.recoverAll(append(slices.Clone(others), original)...)
			}

			for i, one := range []*server{clone, original} {
				w.connect(append(slices.Clone(others[i*size/2:][:size/2]), one)...)
				w.run(3 * time.Second) // the world fails if histories part
			}
			clone.vanish()
			w.connect(append(slices.Clone(others), original)...)
			w.settle()
		})
	}
}

// A recovery needs only a majority's disks, but it does need those.
func TestARecoveryWaitsUntilAMajorityHasSyncedTheIncarnation(t *testing.T) {
	w := newWorld(t, 3, 4)
	s, a, b := w.all()[0], w.all()[1], w.all()[2]
	reboot(w.all()...)
	a.syncTime, b.syncTime = time.Hour, time.Hour
	if w.run(2 * time.Second); s.core.sure() {
		t.Fatal("it is sure, though a reboot would make the others forget it")
	}
	s.expectProblem("to write to their disks")
	a.syncTime = time.Millisecond
	before := w.committed
	w.until("the two commit without the third's disk", func() bool { return w.committed > before+10 })
}

// Nobody dials a clone at another address, so it hears nothing, and must not displace the server.
func TestACloneThatHearsNothingChangesNothing(t *testing.T) {
	w := newWorld(t, 3, 2)
	leader := w.leader()
	term, clone := leader.core.state.Term, leader.twin()
	w.run(2 * time.Second)
	if leader.err != nil || !leader.core.leading() || leader.core.state.Term != term || clone.core.sure() {
		t.Fatalf("the server ended with %v, or lost its lead, or its clone is sure", leader.err)
	}
}

// The others remember the incarnation before the reboot, and cannot be heard when the operator vouches.
func TestAVouchOutbidsTheIncarnationBefore(t *testing.T) {
	w := newWorld(t, 3, 3)
	s, other := w.followers()[0], w.followers()[1]
	for range 2 {
		s.losePower()
		s.start()
		w.settle()
	}
	other.core.incarnations.enter(other.core, s.id, s.core.incarnations.Self, 2*ownSerial)
	w.leader().kill()
	w.connect()
	w.run(10 * time.Millisecond)
	s.losePower()
	s.start()
	s.vouch()
	w.run(time.Second)
	w.route = nil
	w.settle()
	if s.err != nil || s.core.incarnations.vouched {
		t.Fatalf("it ended with %v, or still outbids", s.err)
	}
}

func FuzzIncarnations(f *testing.F) {
	f.Add(incarnations{Roster{7, []Incarnation{{1, 2, 3, 4}}}, true, false}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		l, ok := parseIncarnations(data)
		if again, _ := parseIncarnations(l.encode()); ok && (!again.equal(l.Roster) || again.superseded != l.superseded || again.vouched != l.vouched) {
			t.Fatalf("%+v came back as %+v", l, again)
		}
	})
}

func TestTheLogsStateOfEitherVersionIsRead(t *testing.T) {
	const released = "\x0a\x02\x08\x07\x10\x05" // a change at entry 7, in a log that begins after entry 5
	for coded, want := range map[string]Roster{
		released: {},
		"\x02\x09\x01\x01\x02\x03\x04" + released: {9, []Incarnation{{1, 2, 3, 4}}},
	} {
		saved, err := parseExtra(coded)
		roster, changes := saved.roster, saved.memberships
		if err != nil || !roster.equal(want) || changes.Base != 5 || changes.Changes[0].Index != 7 {
			t.Errorf("%q gave %v, %v, %v", coded, roster, changes, err)
		}
	}
	for _, coded := range []string{"\x04\x00", "\x03\x00", "\x02\x09\x01\x01"} {
		if _, err := parseExtra(coded); err == nil {
			t.Errorf("%q was accepted", coded)
		}
	}
}
