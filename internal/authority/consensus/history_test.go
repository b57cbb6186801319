package consensus

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/pb"
)

// epochs returns the leader's, which every server that takes part must have too.
func (w *world) epochs() epoch.Chain {
	w.t.Helper()
	chain := w.leader().core.history.chain()
	for _, s := range w.all() {
		if s.core != nil && !s.ownHistory && (s.core.history.chain().ID() != chain.ID() || s.core.history.GetVouched() != nil) {
			w.t.Fatalf("server %d has the history %v, and the leader the epochs %v", s.id, s.core.history.History, chain)
		}
	}
	return chain
}

// The histories have the same terms, and the later is no longer than the earlier, so Raft alone would take them for one.
func TestTwoVouchesFromOneDiskGiveHistoriesThatNeverMix(t *testing.T) {
	w := newWorld(t, 3, 19)
	w.load = 0
	w.run(100 * ms)
	w.blackout()
	old, parted := w.images(), w.committed
	w.load = 1
	first, second := []*server{w.servers[1], w.servers[3]}, w.all()[:2]
	each(first, (*server).start, (*server).vouch)
	w.settle()
	given, term := w.epochs(), w.leader().core.state.Term
	w.run(time.Second)
	w.blackout()

	each(second, old)
	w.giveUpHistory(parted)
	each(second, (*server).start, (*server).vouch)
	w.settle()
	if kept := w.epochs(); kept.Has(given.ID()) || kept.Last().Fork != parted || w.leader().core.state.Term != term {
		t.Fatalf("after the epochs %v in term %d come %v", given, term, kept)
	}
	w.blackout()
	w.servers[3].ownHistory = true
	each(w.all(), (*server).start)
	w.settle()
	w.servers[3].expectKeptOut()

	each(w.all()[2:], (*server).kill, (*server).wipe, (*server).start)
	w.servers[3].ownHistory = false
	w.settle()
	if len(w.epochs()) != 1 {
		t.Errorf("the epochs are %v", w.epochs())
	}
}

func TestServerThatWasAwayEntersAnEpochThatLostNothingOfItsOwn(t *testing.T) {
	w := newWorld(t, 3, 21)
	w.blackout()
	each(w.all()[:2], (*server).start)
	w.must(w.servers[1].core.Vouch(&pb.Recovery{KeepKeys: []uint64{3}, TokenFloor: 9}))
	w.until("the first vouch takes effect", w.servers[1].core.sure)
	w.must(w.servers[1].core.Vouch(&pb.Recovery{KeepKeys: []uint64{2}}))
	w.must(w.servers[2].core.Vouch(&pb.Recovery{KeepKeys: []uint64{1}, KeepRetention: true}))
	w.until("an epoch begins", func() bool { return w.leader() != nil })
	if asked := w.leader().core.history.GetBegunWith(); len(asked.KeepKeys) != 2 || !asked.KeepRetention || asked.TokenFloor != 9 || len(asked.Vouches) != 2 {
		t.Errorf("the epoch begins with %v", asked)
	}
	w.settle()
	w.servers[3].start()
	w.settle()
	w.blackout()
	each(w.all(), (*server).start)
	if w.settle(); len(w.epochs()) != 1 {
		t.Errorf("the epochs are %v", w.epochs())
	}
}

// Two of five are vouched for. The others then recover by themselves, and elect a leader while those two are down.
func TestRecoveryThatRestsOnAVouchBeginsAnEpoch(t *testing.T) {
	w := newWorld(t, 5, 22)
	old := w.images()
	w.run(time.Second)
	w.blackout()
	vouched := w.all()[:2]
	each(w.all()[:3], (*server).wipe)
	each(w.all()[3:], old)
	w.giveUpHistory(1)
	w.route = func(from *server, m *Message) *server {
		if m.Kind == KindPreVote && (from.id <= 2 || m.To <= 2) {
			return nil
		}
		return w.servers[m.To]
	}
	each(w.all(), (*server).start)
	w.expectNoLeader(time.Second)
	each(vouched, (*server).vouch)
	w.until("the vouches take effect", func() bool { return vouched[0].core.sure() && vouched[1].core.sure() })
	w.route = func(from *server, m *Message) *server {
		if (m.Kind == KindPreVote || m.Kind == KindVote) && (from.id <= 2 || m.To <= 2) {
			return nil
		}
		return w.servers[m.To]
	}
	if w.settle(); len(w.epochs()) != 1 {
		t.Errorf("the epochs are %v", w.epochs())
	}
}

func TestVouchThatTheOthersDidWithoutBeginsNoEpoch(t *testing.T) {
	w := newWorld(t, 3, 23)
	old := w.images()
	w.run(time.Second)
	s := w.followers()[0]
	s.cut = true
	each([]*server{s}, (*server).losePower, old, (*server).start, (*server).vouch)
	w.until("the vouch takes effect", s.core.sure)
	s.cut = false
	w.until("the server doubts its disk again", func() bool { return !s.core.sure() })
	if w.settle(); len(w.epochs()) != 0 {
		t.Errorf("the epochs are %v", w.epochs())
	}
}

// It has one bad disk, and a needless vouch for a sound one.
func TestClusterRecoversUnaidedWhileAVouchedServerCatchesUp(t *testing.T) {
	w := newWorld(t, 3, 30)
	s, other := w.followers()[0], w.followers()[1]
	s.cut = true
	each([]*server{s}, (*server).losePower, (*server).start, (*server).vouch)
	w.until("the vouch takes effect", s.core.sure)
	s.cut = false
	w.until("the server doubts its disk again", func() bool { return !s.core.sure() })
	s.cut = true
	w.run(10 * ms)
	w.blackout()
	other.wipe()
	s.cut = false
	each(w.all(), (*server).start)
	if w.settle(); len(w.epochs()) != 0 {
		t.Errorf("the epochs are %v", w.epochs())
	}
}

func TestLeaderThatLacksItsEpochsFirstEntryBeginsAnother(t *testing.T) {
	w := newWorld(t, 3, 24)
	w.blackout()
	w.route = func(_ *server, m *Message) *server {
		if m.Kind == KindAppend {
			return nil
		}
		return w.servers[m.To]
	}
	each(w.all()[:2], (*server).start, (*server).vouch)
	w.until("both have entered an epoch", func() bool { return w.servers[1].core.history.chain().ID()&w.servers[2].core.history.chain().ID() != 0 })
	w.servers[3].start()
	w.run(10 * ms)
	first := w.leader()
	each([]*server{first}, (*server).losePower, (*server).wipe, (*server).start)
	w.route = nil
	if w.settle(); len(w.epochs()) != 2 || len(w.epochs().Last().Vouches) != 2 {
		t.Errorf("the epochs are %v", w.epochs())
	}
}

func TestServerLeavesAnEpochThatTheOthersNeverHeardOf(t *testing.T) {
	for name, c := range map[string]struct {
		vouched, epochs  int
		forgetful, wiped bool
	}{
		"they begin another":          {vouched: 2, epochs: 1},
		"they begin one in its term":  {vouched: 2, epochs: 1, forgetful: true},
		"they do without any vouches": {vouched: 1},
		"one of them is then emptied": {vouched: 1, epochs: 1, wiped: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, 29)
			w.load = 0
			w.run(100 * ms)
			each(w.all(), (*server).kill)
			each(w.all()[:c.vouched], (*server).losePower)
			old := w.images()
			w.route = func(_ *server, m *Message) *server {
				if len(chainOf(m.History)) > 0 {
					return nil
				}
				return w.servers[m.To]
			}
			w.load = 1
			each(w.all()[:2], (*server).start, (*server).vouch)
			w.until("an epoch begins", func() bool { return w.leader() != nil })
			w.run(10 * ms)
			first, others := w.leader(), w.followers()
			begun := first.core.history.chain().Last()
			if last := first.core.log.last().index; last != begun.Index {
				t.Fatalf("the leader has taken entries up to %d before it has committed %v", last, begun)
			}
			each(w.all()[:2], (*server).kill)

			w.route = nil
			if c.forgetful {
				each(others, (*server).losePower, old, (*server).start, (*server).vouch)
				clear(w.leaders)
			} else {
				each(others, (*server).start, (*server).vouch) // the first vouch has ended with its process
			}
			if w.settle(); c.forgetful && w.epochs().Last().Term != begun.Term {
				t.Fatalf("after %v come the epochs %v", begun, w.epochs())
			}
			if c.wiped { // it enters the first server's epoch, so that only a minority has the later commits
				each(others, (*server).losePower)
				each(others[:1], (*server).wipe, (*server).start)
			}
			if first.start(); !first.core.log.holds(position{begun.Index, begun.Term}) {
				t.Fatal("the server has lost its epoch's entries")
			}
			if c.wiped {
				w.run(time.Second)
				others[1].start()
			}
			w.settle()
			w.blackout()
			each(w.all(), (*server).start)
			if w.settle(); len(w.epochs()) != c.epochs || w.epochs().Has(begun.Id) {
				t.Errorf("the epochs are %v", w.epochs())
			}
		})
	}
}

func TestHaltedClusterWaitsForAVouch(t *testing.T) {
	w := newWorld(t, 3, 25)
	w.load = 0
	w.run(100 * ms)
	leader := w.leader()
	w.haltAt, w.load = leader.core.log.last().index+1, 1
	late := w.followers()[0] // it has missed the entry when that is committed
	late.cut = true
	w.step()
	w.load = 0
	w.run(20 * ms)
	late.cut = false
	w.until("every server has halted", func() bool { return !slices.ContainsFunc(w.all(), func(s *server) bool { return s.core.sure() }) })
	w.expectNoLeader(2 * time.Second)
	each(w.all(), (*server).kill, (*server).start)
	w.run(time.Second)
	w.load = 1
	w.expectNoLeader(2 * time.Second)
	w.servers[1].expectProblem("a node knows better")
	each(w.all()[:2], (*server).vouch)
	if w.settle(); len(w.epochs()) != 1 {
		t.Errorf("the epochs are %v", w.epochs())
	}
}

func TestNoServerIsToldToEmptyItsFolderWhileItsLeaderHalts(t *testing.T) {
	w := newWorld(t, 3, 25)
	w.haltAt = w.leader().core.log.last().index + 1
	w.until("every server has halted", func() bool {
		for _, s := range w.all() {
			if problem := s.core.strangers.problem(s.core); problem != "" {
				t.Fatal(problem)
			}
		}
		return !slices.ContainsFunc(w.all(), func(s *server) bool { return s.core.sure() })
	})
}

// All disks go back, the cluster halts in later terms, and two servers then get their right disks again.
func TestHaltedLogNeverReplacesTheRightOne(t *testing.T) {
	w := newWorld(t, 3, 28)
	w.load = 0
	w.run(100 * ms)
	old, parted := w.images(), w.committed
	w.load = 1
	w.run(time.Second)
	w.blackout()
	right, history, committed := w.images(), maps.Clone(w.history), w.committed
	w.giveUpHistory(parted)
	each(w.all(), old, (*server).start)
	for range 3 {
		w.settle()
		each([]*server{w.leader()}, (*server).kill, (*server).start)
	}
	w.run(2 * time.Second)
	each(w.all(), (*server).takeSnapshot, func(s *server) { s.halt = "a node knows better" })
	w.run(time.Second)

	each(w.all()[:2], (*server).kill, right, func(s *server) { s.halt = "" })
	w.history, w.committed, w.servers[3].ownHistory = history, committed, true
	clear(w.leaders)
	each(w.all()[:2], (*server).start)
	w.settle()
	w.servers[3].expectKeptOut()
}

// The first epoch is committed like any entry. A server that has gone past it without it is of another founding or history.
func TestFirstEpochSpreadsWithoutAnElection(t *testing.T) {
	w := newWorld(t, 3, 26)
	leader, away := w.leader(), w.followers()[0]
	away.kill()
	w.run(100 * ms)
	term, at := leader.core.state.Term, leader.applied
	leader.epochs = epoch.Chain{{Id: 7, Fork: at - 1, Index: at, Term: term}}
	w.run(100 * ms)
	away.start()
	if w.settle(); w.epochs().ID() != 7 || w.leader() != leader || leader.core.state.Term != term {
		t.Errorf("the epochs are %v, in term %d", w.epochs(), w.leader().core.state.Term)
	}
	if other := (&pb.Epoch{Id: 8, Fork: at - 1, Index: at, Term: term + 1}); away.core.fits(other) {
		t.Error("a log fits an epoch whose first entry it has passed")
	}
}

// An earlier release's vouch began no epoch, so the history that it gave up has the later terms and the longer log.
func TestFirstEpochKeepsOutAHistoryThatAnEarlierReleaseGaveUp(t *testing.T) {
	for name, snapshots := range map[string]bool{"with its whole log": false, "from a snapshot": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, 27)
			kept, away := w.all()[:2], w.servers[3]
			w.load = 0
			w.run(100 * ms)
			old, parted := w.images(), w.committed
			w.load = 1
			for range 4 {
				w.settle()
				each([]*server{w.leader()}, (*server).kill, (*server).start)
			}
			if w.run(5 * time.Second); snapshots {
				each(w.all(), (*server).takeSnapshot)
				w.until("the log begins late", func() bool { return away.core.log.base.index > parted+3000 })
				w.run(100 * ms)
			}
			away.kill()
			each(kept, (*server).losePower, old)
			w.run(10 * ms)
			w.giveUpHistory(parted)
			each(kept, (*server).start, func(s *server) {
				s.core.incarnations.enterByVouch(s.core)
				s.core.trust.begin(s.core, "an earlier release was vouched for")
			})
			w.settle()
			leader := w.leader()
			leader.epochs = epoch.Chain{{Id: 7, Fork: leader.applied - 1, Index: leader.applied, Term: leader.core.state.Term}}
			w.run(100 * ms)

			w.blackout()
			away.ownHistory = true
			each(w.all(), (*server).start)
			w.settle()
			away.expectKeptOut()
		})
	}
}
