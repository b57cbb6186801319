package consensus

import (
	"testing"
	"time"
)

func TestALeaderKnowsThatItsVotersMayHaveGoneBack(t *testing.T) {
	for _, founded := range []bool{false, true} {
		w := foundWorld(t, 3, 1)
		old := w.images()
		if w.settle(); !founded {
			each(w.all(), func(s *server) { s.core.unwitnessed = unwitnessed{} })
			old = w.images()
		}
		stays, others := w.leader(), w.followers()
		stays.cut = true
		w.run(time.Second)
		each(others, (*server).losePower, old, (*server).start)
		w.giveUpHistory(stays.core.state.Commit)
		stays.cut = false
		w.until("a server leads", func() bool { return w.leader() != nil })
		if w.run(100 * ms); !w.leader().core.View().Unwitnessed {
			t.Errorf("with folders that were only founded: %v, server %d relies on its election", founded, w.leader().id)
		}
	}
}

func TestVotesWithNoMarkElectALeaderThatAsksNobody(t *testing.T) {
	w := newWorld(t, 3, 1)
	if w.leader().core.View().Unwitnessed {
		t.Error("a new cluster's leader is in doubt")
	}
	rebooted, next := w.followers()[0], w.followers()[1]
	each([]*server{rebooted}, (*server).losePower, (*server).start)
	w.settle()
	w.leader().delay = 20 * ms // its vote comes after the marked one has won the election
	w.must(w.leader().core.Transfer(next.id))
	w.until("the next leads", next.core.leading)
	if !next.core.View().Unwitnessed {
		t.Error("one marked vote of two leaves no doubt")
	} else if w.run(100 * ms); next.core.View().Unwitnessed {
		t.Error("a late vote does not end the doubt")
	}
}

func TestOnlyTheFirstStartOfAFoundedFolderIsUnmarked(t *testing.T) {
	w := foundWorld(t, 3, 1)
	founded := w.images()
	w.settle()
	if w.leader().core.View().Unwitnessed {
		t.Error("a new cluster's leader is in doubt")
	}
	w.blackout()
	w.giveUpHistory(1)
	clear(w.leaders)
	each(w.all(), founded, (*server).start)
	if w.settle(); !w.leader().core.View().Unwitnessed {
		t.Error("images of the founding elect a leader that asks nobody")
	}
}

func TestAFoundingImageThatALeaderCatchesUpMarksItsVotes(t *testing.T) {
	w := foundWorld(t, 3, 1)
	founded := w.images()
	w.settle()
	s := w.followers()[0]
	each([]*server{s}, (*server).losePower, founded, (*server).start)
	if w.settle(); !s.core.unwitnessed.self || !Unwitnessed(s.witness) {
		t.Error("it has no mark")
	}
}
