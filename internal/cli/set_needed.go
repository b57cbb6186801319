package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// stillNeeded says why the nodes that a set has given up cannot be stopped yet, or returns "".
func stillNeeded(all []driftproof.StorageSet, id int, nodes []uint64) string {
	var copies []sets.Copies
	for _, set := range all {
		c := sets.Copies{Set: wire.SetID(set.ID), Holder: wire.SetID(set.HeldBy), Removing: set.State == driftproof.SetRemoving, Waits: waitOf(set)}
		for _, n := range set.Nodes {
			if c.Listed = append(c.Listed, n.ID); n.Role == pb.NodeJoining {
				continue
			}
			if c.Members = append(c.Members, n.ID); !lacksCopy(n) {
				c.Whole = append(c.Whole, n.ID)
			}
		}
		copies = append(copies, c)
	}
	return sets.StillNeeded(copies, copies[id].Holder, nodes...)
}

// freedNodes says which nodes a command gives up, given the sets as they are now.
type freedNodes func(now []driftproof.StorageSet) []uint64

// freedByRemoval takes the sets as they were before the removal of one was asked for. Once a removal has ended nothing says
// which nodes the set had, so it then names all that they could be: those that other removed sets have yet to leave.
func freedByRemoval(before []driftproof.StorageSet, id int) freedNodes {
	return func(now []driftproof.StorageSet) (nodes []uint64) {
		if id < len(before) && before[id].State != driftproof.SetRemoved {
			return ownNodes(before[id])
		}
		for _, set := range now {
			if set.State == driftproof.SetRemoving {
				nodes = append(nodes, ownNodes(set)...)
			}
		}
		return nodes
	}
}

// ownNodes leaves out the nodes that the set is being removed to.
func ownNodes(set driftproof.StorageSet) (nodes []uint64) {
	for _, n := range set.Nodes {
		if set.State != driftproof.SetRemoving || n.Role == pb.NodeLeaving {
			nodes = append(nodes, n.ID)
		}
	}
	return nodes
}

// describeNeeds names the nodes of a set that has no change under way, and of each removed set that has one.
func describeNeeds(all []driftproof.StorageSet, id int) string {
	nodesOf := func(set driftproof.StorageSet) string {
		var ids []string
		for _, n := range set.Nodes {
			ids = append(ids, fmt.Sprint(n.ID))
		}
		return strings.Join(ids, ", ")
	}
	text := fmt.Sprintf("Set %d has no change under way, and needs the nodes %s. A replacement that had already ended is not undone.\n", id, nodesOf(all[id]))
	for _, set := range all {
		if set.HeldBy != set.ID && slices.ContainsFunc(set.Nodes, func(n driftproof.StorageNodeStatus) bool { return n.Role == pb.NodeLeaving }) {
			text += fmt.Sprintf("Set %d is still being copied, and needs the nodes %s. Keep those running too.\n", set.ID, nodesOf(set))
		}
	}
	return text
}
