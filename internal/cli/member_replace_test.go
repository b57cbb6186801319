package cli

import (
	"testing"

	"github.com/driftproof/driftproof"
)

func TestAReplacementKeepsNoDeadVoterForAProblemOfTheNewOne(t *testing.T) {
	for _, c := range []struct {
		old, added string
		goesOn     bool
	}{
		{"unreachable", "follower", true},
		{"follower", "follower", false},
		{"unreachable", "learner", false},
		{"unreachable", "unreachable", false},
	} {
		status := driftproof.Status{Members: []driftproof.MemberStatus{
			{Member: driftproof.Member{ID: 3}, Role: c.old},
			{Member: driftproof.Member{ID: 4}, Role: c.added, Problem: "cannot read archived history"},
		}}
		if replacesDead(status, 3, 4) != c.goesOn {
			t.Errorf("want %+v", c)
		}
	}
}

func TestAReplacementKeepsALiveServerUntilTheNewOneHasJoinedItsSets(t *testing.T) {
	for role, want := range map[string]bool{"joining": false, "member": true} {
		status := driftproof.Status{
			Members: []driftproof.MemberStatus{{Member: driftproof.Member{ID: 2}, Role: "follower"}},
			Sets: []driftproof.StorageSet{{State: driftproof.SetActive, Nodes: []driftproof.StorageNodeStatus{
				{StorageNode: driftproof.StorageNode{ID: 2}, Role: role, DiskFreeBytes: 1 << 30},
			}}},
		}
		if isWholeServer(status, 2) != want {
			t.Errorf("a %s node counts as whole: %v", role, !want)
		}
	}
}
