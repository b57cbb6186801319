package cli

import (
	"testing"

	"github.com/driftproof/driftproof"
)

func TestAnOldGatewayThatOnlyFollowersKnowStopsAnUpgrade(t *testing.T) {
	for newest, refused := range map[int]bool{3: true, 4: false} {
		s := driftproof.Status{ClusterVersion: 3, Programs: []driftproof.NodeProgram{{Node: "gateway a:1", NewestVersion: newest}}}
		if err := checkStrayGateways(s, 4); (err != nil) != refused {
			t.Errorf("with a gateway for versions up to %d: %v", newest, err)
		}
	}
}
