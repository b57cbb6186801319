package storage

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestAPageEndsAtTheAskersLatestVerdict(t *testing.T) {
	t.Parallel()
	lost, kept := forked(20)
	fork := lost.last()
	lost.windowWeight = 1 << 30
	lost.grow(20)
	n := newNode(t, lost, newMem(1), small)
	n.frozen = true
	n.apply()

	c := newConsumer(kept)
	c.t = t
	for goal := lost.last(); c.place.GetAfter() < goal; {
		var err error
		c.place, err = n.remote.Set(0).Page(t.Context(), kept.at(fork), PageQuery{From: c.place, Goal: goal}, pastFork{c, fork})
		must(t, err)
	}
}

type pastFork struct {
	*consumer
	fork uint64
}

func (p pastFork) Event(id wire.ShardID, e Event) {
	if e.Index > p.fork {
		p.t.Fatalf("the page has event %d of stream %d, which the asker's log has lost", e.Seq, id)
	}
}

func TestANodeOfALostHistoryDoesNotAnswerForTheNewOne(t *testing.T) {
	t.Parallel()
	lost, kept := forked(20)
	lost.grow(300)
	kept.grow(10)
	n := newNode(t, lost, newMem(1), small)
	n.settle()
	n.until("it has let go of the fork", func() bool { return n.layout.Load().windows[0].After > kept.last() })
	_, err := n.remote.Set(0).Page(t.Context(), kept.at(kept.last()), PageQuery{Goal: kept.last()}, pastFork{&consumer{t: t}, 0})
	if pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE {
		t.Errorf("it answered with %v", err)
	}
}
