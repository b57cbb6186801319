package web

import (
	"testing"

	"github.com/driftproof/driftproof/internal/sys/wake"
)

func TestAPushEndsAtThePageThatDoesNotFitAndFreesAll(t *testing.T) {
	var budget pageBudget
	full := &pushedReplies{budget: &budget, arrived: wake.NewBell()}
	full.add([]byte("first"))
	budget.used.Add(roomyPageBytes)
	full.add([]byte("does not fit"))
	budget.used.Add(-roomyPageBytes)
	full.add([]byte("would leave a gap"))
	if first, second := full.next(t.Context()), full.next(t.Context()); string(first) != "first" || second != nil {
		t.Errorf("the follower got %q and %q", first, second)
	}

	left := &pushedReplies{budget: &budget, arrived: wake.NewBell()}
	left.add([]byte("unread"))
	left.hold(100)
	left.close()
	if left.add([]byte("late")); budget.used.Load() != 0 {
		t.Errorf("%d bytes are still counted", budget.used.Load())
	}
}
