package door

import (
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// strandedGateways gives a reason for each gateway that has a link to some server, and none to the leader.
func strandedGateways(status *pb.ClusterStatus, views []*pb.ClusterStatus) (reasons []string) {
	for _, v := range views {
		for _, addr := range v.GetGateways() {
			if status.GetLeader() != 0 && !slices.Contains(status.GetGateways(), addr) {
				reasons = append(reasons, fmt.Sprintf("the gateway at %s reaches another server, but not the leader: check its network to server %d", addr, status.GetLeader()))
			}
		}
	}
	slices.Sort(reasons)
	return slices.Compact(reasons)
}

// unreadableSets gives a reason for each server that cannot read a set which answers the leader.
func unreadableSets(status *pb.ClusterStatus, links []upstream.LinkView) (reasons []string) {
	for _, l := range links {
		for _, set := range status.GetSets() {
			if l.Alive && slices.Contains(l.Topology.GetUnreadableSets(), set.GetId()) && set.GetProblem() != sets.NoMajority && set.GetProblem() != sets.Unreadable {
				reasons = append(reasons, fmt.Sprintf("server %d: no node of set %d answers its reads: check its network to that set's nodes", l.Server, set.GetId()))
			}
		}
	}
	return reasons
}
