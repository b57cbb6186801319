package storage

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/storage/salvage"
)

// An age rule that waits for a group trims up to the time of the group's position.
func TestAFeedTakesNoTimeFromTheMakingOfAStandIn(t *testing.T) {
	t.Parallel()
	h := newHistory(3, 40)
	n := setWith(t, h, nil)[0]
	for len(n.runs()) < 2 {
		h.grow(5)
		n.seal()
	}
	lost := n.runs().Joined(topLevel)
	h.trimAll()
	n.later = h.now + time.Hour
	n.apply()
	must(t, n.node.StandIn(t.Context(), 0, salvage.Holding{Extent: lost}))

	q := PageQuery{Goal: lost.Through}
	for q.From.GetAfter() < q.Goal {
		var err error
		q.From, err = n.node.Set(0).Page(t.Context(), h.at(h.last()), q, anySink{})
		must(t, err)
	}
	if reached := time.Duration(q.From.GetMilli()) * time.Millisecond; reached > h.now {
		t.Errorf("the feed has reached %v, and the events that it has yet to give are from %v or earlier", reached, h.now)
	}
}
