package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// carry acts as if each leader in turn had an entry of this size to send, at its rate in bytes a second, with all others
// behind it. It returns when a leader has got the entry through, with the time and the elections that this took.
func (w *world) carry(size uint64, rate func(*server) uint64) (took time.Duration, elections uint64) {
	w.t.Helper()
	began, before := w.now, w.route
	w.loseEntries(func(*server) bool { return true })
	if losing := w.route; before != nil {
		w.route = func(from *server, m *Message) *server {
			if before(from, m) == nil {
				return nil
			}
			return losing(from, m)
		}
	}
	elections = w.electionsIn(func() {
		for sent, term := uint64(0), uint64(0); sent < size; w.run(100 * ms) {
			leader := w.leader()
			if w.now-began > 30*time.Minute {
				w.t.Fatal("the entry never arrives")
			} else if leader == nil {
				continue
			} else if leader.core.state.Term != term {
				sent, term = 0, leader.core.state.Term
			}
			sent += rate(leader) / 10
			for _, s := range w.followers() {
				s.core.Arriving(leader.id, KindAppend, sent)
			}
		}
	})
	took, w.route = w.now-began, nil
	w.settle()
	return took, elections
}

func slowLinksOf(servers ...*server) func(*server) uint64 {
	return func(s *server) uint64 {
		if slices.Contains(servers, s) {
			return 50_000
		}
		return 100_000_000
	}
}

func TestALeaderWhoseLinkIsVerySlowGivesWay(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			w := newLightWorld(t, size)
			slow := append(w.followers()[:size/2-1], w.leader()) // a minority, with the one that would campaign first
			if took, n := w.carry(3<<20, slowLinksOf(slow...)); took > time.Duration(len(slow))*5*time.Second || n != uint64(len(slow)) {
				t.Errorf("it took %v and %d elections", took, n)
			}
		})
	}
}

func TestASuccessorThatWasQuickGivesWayInTurn(t *testing.T) {
	t.Parallel()
	w := newLightWorld(t, 3)
	for range 2 {
		if took, n := w.carry(3<<20, slowLinksOf(w.leader())); took > 5*time.Second || n != 1 {
			t.Fatalf("it took %v and %d elections", took, n)
		}
		w.load, w.loadEvery, w.entryBytes = 1, 0, leastRate
		w.step()
		w.loadEvery, w.entryBytes = 7*ms, 100
		w.run(discreditFor)
	}
}

func TestAnEntryArrivesIfAllLinksAreSlow(t *testing.T) {
	for rate, want := range map[uint64]uint64{leastRate: 0, 100_000: 1} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			t.Parallel()
			w := newLightWorld(t, 3)
			took, n := w.carry(4<<20, func(*server) uint64 { return rate })
			if n != want {
				t.Errorf("it took %v and %d elections", took, n)
			}
		})
	}
}

func TestALeaderStaysIfNoOtherWasElectedWhenItGaveWay(t *testing.T) {
	t.Parallel()
	w := newLightWorld(t, 3)
	first := w.leader()
	w.route = func(from *server, m *Message) *server {
		if from != first && m.Kind == KindPreVote {
			return nil
		}
		return w.servers[m.To]
	}
	if took, n := w.carry(3<<20, slowLinksOf(first)); n != 1 {
		t.Errorf("it took %v and %d elections", took, n)
	}
}
