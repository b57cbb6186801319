package cli

import (
	"testing"

	"github.com/driftproof/driftproof"
)

func TestAReplacementKeepsNoDeadVoterForAProblemOfTheNewOne(t *testing.T) {
	for _, c := range []struct {
		version    int
		old, added string
		goesOn     bool
	}{
		{4, "unreachable", "follower", true},
		{4, "follower", "follower", false},
		{4, "unreachable", "learner", false},
		{4, "unreachable", "unreachable", false},
		{3, "unreachable", "follower", false},
	} {
		status := driftproof.Status{ClusterVersion: c.version, Members: []driftproof.MemberStatus{
			{Member: driftproof.Member{ID: 3}, Role: c.old},
			{Member: driftproof.Member{ID: 4}, Role: c.added, Problem: "cannot read archived history"},
		}}
		if replacesDead(status, 3, 4) != c.goesOn {
			t.Errorf("want %+v", c)
		}
	}
}
