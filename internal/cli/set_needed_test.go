package cli

import (
	"strings"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/pb"
)

func wholeNodes(role string, ids ...uint64) (all []driftproof.StorageNodeStatus) {
	for _, id := range ids {
		all = append(all, driftproof.StorageNodeStatus{StorageNode: driftproof.StorageNode{ID: id}, Role: role, DiskFreeBytes: 1})
	}
	return all
}

// A leader of an earlier release can leave set 1 on the nodes of set 3, on its way back to set 2.
func TestCommandsKeepTheNodesOfAnotherRemovedSet(t *testing.T) {
	cluster := func(one, three driftproof.StorageSet) []driftproof.StorageSet {
		return []driftproof.StorageSet{
			{State: driftproof.SetActive, Nodes: wholeNodes(pb.NodeMember, 1, 2, 3)}, one,
			{ID: 2, HeldBy: 2, State: driftproof.SetActive, Nodes: wholeNodes(pb.NodeMember, 7, 8, 9)}, three,
		}
	}
	returning := driftproof.StorageSet{ID: 1, HeldBy: 2, State: driftproof.SetRemoving, Nodes: append(wholeNodes(pb.NodeLeaving, 10, 11, 12), wholeNodes(pb.NodeJoining, 7, 8, 9)...)}
	back := driftproof.StorageSet{ID: 1, HeldBy: 2, State: driftproof.SetRemoved, Nodes: wholeNodes(pb.NodeMember, 7, 8, 9)}
	drained := driftproof.StorageSet{ID: 3, HeldBy: 3, State: driftproof.SetDrained, Nodes: wholeNodes(pb.NodeMember, 10, 11, 12)}
	removed := driftproof.StorageSet{ID: 3, State: driftproof.SetRemoved, Nodes: wholeNodes(pb.NodeMember, 1, 2, 3)}

	for run, before := range map[string]driftproof.StorageSet{"the first run": drained, "a second run": removed} {
		freed, now := freedByRemoval(cluster(returning, before), 3), cluster(returning, removed)
		if why := stillNeeded(now, 3, freed(now)); !strings.Contains(why, "set 1 still lists node 10") {
			t.Errorf("%s of the removal waits because %q", run, why)
		}
		now = cluster(back, removed)
		if why := stillNeeded(now, 3, freed(now)); why != "" {
			t.Errorf("with set 1 back, %s of the removal waits because %q", run, why)
		}
	}
	if text := describeNeeds(cluster(returning, removed), 2); !strings.Contains(text, "needs the nodes 10, 11, 12") {
		t.Errorf("a cancel says %q", text)
	}
}
