package sets

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestAServerThatCannotReachTheArchiveVotesAndFreesNoOther(t *testing.T) {
	views := []View{{ID: 1, SetState: &pb.SetState{Members: listed(1), Next: listed(2)}, ChangeBegan: 50, Due: 40, OnServers: true}}
	reports := completeThrough(50, 10)
	own := reports[2].Of(1)
	if own.Held, own.Copied = 50, 30; HasServersEvents(2, views, reports[2]) {
		t.Error("it may vote, and lacks sealed runs")
	}
	if own.Copied = 50; !HasServersEvents(2, views, reports[2]) {
		t.Error("it may not vote, and lacks only the archive")
	}
	if steps := Decide(views, listed(2), reports); steps != nil {
		t.Errorf("the leader commits %v", steps)
	}
	if StillNeeded(CopiesOf(views, reports), 0, 1) == "" {
		t.Error("the only server that reaches the archive can be stopped")
	}
}
