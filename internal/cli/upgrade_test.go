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

func TestAVouchForAServerIsRefusedOnlyBesideANewerServer(t *testing.T) {
	for other, refused := range map[driftproof.NodeProgram]bool{
		{Node: "server 1", NewestVersion: 6}: true, {Node: "server 1", NewestVersion: 5}: false, {Node: "gateway a:1", NewestVersion: 6}: false,
	} {
		s := driftproof.Status{Programs: []driftproof.NodeProgram{other, {Node: "server 2", NewestVersion: 5}}}
		if err := checkSameRelease(s, 2); (err != nil) != refused {
			t.Errorf("beside %+v, the vouch gave %v", other, err)
		}
	}
}
