package sets

import (
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

// An earlier release can leave a set on the servers, on its way back to a host whose removal was cancelled.
func TestAServerIsNeededByASetThatIsLeavingTheServers(t *testing.T) {
	views := []View{{ID: 1, SetState: &pb.SetState{Members: listed(1, 2, 3), Next: listed(7, 8, 9)}, Host: 2, Holder: 2, Removing: true}}
	if why := StillNeeded(CopiesOf(views, completeThrough(50, 50, 50)), 0, 3); !strings.Contains(why, "set 1 still lists node 3") {
		t.Errorf("the reason is %q", why)
	}
}

func TestARemovalDoesNotEndWhileAnotherSetHasYetToLeaveItsNodes(t *testing.T) {
	views := []View{
		{ID: 1, SetState: &pb.SetState{Members: listed(4, 5, 6), Next: listed(1, 2, 3)}, ChangeBegan: 50, OnServers: true, Removing: true},
		{ID: 2, SetState: &pb.SetState{Members: listed(4, 5, 6), Next: listed(7, 8, 9)}, ChangeBegan: 50, Host: 3, Holder: 3, Removing: true},
	}
	if steps := Decide(views, nil, completeThrough(50, 50, 50)); steps != nil {
		t.Errorf("the leader commits %v", steps)
	}
}

func TestAReplacementKeepsAnOldNodeThatOnlyFailsAtUpkeep(t *testing.T) {
	v := View{ID: 1, SetState: &pb.SetState{Members: listed(1, 2, 4), Next: listed(1, 2, 3)}, ChangeBegan: 50, Due: 40}
	const archive, store = "cannot archive old history: not mounted", "cannot store bundles: I/O error"
	for _, c := range []struct {
		node, own, other string
		ends             bool
	}{
		{archive, archive, "", false},
		{archive, "", archive, false},
		{"is behind with merging", "is behind with merging", "", false},
		{store, store, "", true},
		{archive, archive, store, true},
		{"cannot seal new history: no space", "cannot seal new history: no space", "", true},
		{"its disk has left a call unanswered for more than 3 s", archive, "", true},
	} {
		reports := completeThrough(50, 50, 10, 50)
		old := reports[4].NodeReport
		old.Problem, old.Sets[0].Problem = c.node, c.own
		old.Sets = append(old.Sets, &pb.SetReport{Set: 2, Problem: c.other})
		if ends := len(Decide([]View{v}, nil, reports).GetCopied()) > 0; ends != c.ends {
			t.Errorf("%+v, and the change ends: %v", c, ends)
		}
	}
}

func TestARemovalIntoASetIsNotRepeatedByOneToTheServers(t *testing.T) {
	views := []View{{OnServers: true}, {ID: 1, Drained: true, Host: 2, Holder: 2, Removing: true}, {ID: 2, Holder: 2}}
	for into, want := range map[uint32]bool{0: true, 2: false} {
		_, _, err := Plan(views, &pb.ChangeSetsRequest{Action: pb.ChangeSetsRequest_ACTION_REMOVE, Set: new(uint32(1)), Into: into})
		if refused := err != nil; refused != want {
			t.Errorf("into set %d: %v", into, err)
		}
	}
}
