package storage

import (
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

type steadyByHand struct {
	clock.System
	hand *clock.Manual
}

func (c steadyByHand) Steady() clock.Clock { return c.hand }

// longHistory returns a node with twelve large runs, each of which has ten streams of its own.
func longHistory(t *testing.T) (n *node, hand *clock.Manual, trim func(from, end int) (rewrote bool)) {
	t.Parallel()
	h := newHistory(1, 120)
	n, hand = newNode(t, h, newMem(1), Options{FanIn: 16, SegmentBytes: small.SegmentBytes, SmallGroup: 1}), new(clock.Manual)
	n.shut()
	n.clock, h.windowWeight = steadyByHand{hand: hand}, 1<<30
	n.open()
	for id := range 120 {
		if h.addNoise(wire.ShardID(id), 2000); id%10 == 9 {
			h.cut()
		}
	}
	n.settle()
	return n, hand, func(from, end int) bool {
		for id := from; id < end; id++ {
			h.trim(wire.ShardID(id), 1<<40)
		}
		n.apply()
		before := n.runs()
		n.reclaim(false)
		return !slices.Equal(before, n.runs())
	}
}

func TestARunThatExpiresBitByBitIsRewrittenOnce(t *testing.T) {
	n, hand, trim := longHistory(t)
	for id := range 10 {
		if hand.Advance(10 * time.Second); trim(id, id+1) {
			t.Fatalf("it was rewritten with %d tenths trimmed", id+1)
		}
	}
	if hand.Advance(30 * time.Second); !trim(0, 0) || n.runs()[0].Events != 0 {
		t.Errorf("in the end the runs are %v", n.runs())
	}
	n.check()
}

func TestARunIsRewrittenOnceItsTrimsHaveStopped(t *testing.T) {
	n, hand, trim := longHistory(t)
	trim(0, 7)
	if hand.Advance(shortestTrimPause); !trim(0, 0) || n.runs()[0].Events != 3 {
		t.Errorf("the runs are %v", n.runs())
	}
}

func TestALargeTrimDoesNotWait(t *testing.T) {
	if n, _, trim := longHistory(t); !trim(0, 17) || n.runs()[0].Events != 0 || n.runs()[1].Events != 3 {
		t.Errorf("the runs are %v", n.runs())
	}
}
