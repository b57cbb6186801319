package sets

import (
	"slices"

	"github.com/driftproof/driftproof/internal/pb"
)

// Sets that share nodes change together, in one log entry. So a removed set is always on the nodes that its host would
// keep after a cancel, and a node that its own set has dropped holds no other set. Operators rely on both.

// endingChanges returns a step for each change of members that can end now.
func endingChanges(views []View, reports map[uint64]Report) (steps []*pb.SetSteps_Reached) {
	var ending, staying []View
	copied := func(v View) *pb.SetSteps_Reached { return v.reached(v.ChangeBegan, reports, v.hasCopiedFor(reports)) }
	for _, v := range views {
		switch {
		case len(v.GetNext()) == 0:
		case v.copiedBy(Receipts(copied(v).GetNodes()), reports):
			ending = append(ending, v)
		default:
			staying = append(staying, v)
		}
	}
	for i := 0; i < len(staying); i++ {
		ending = slices.DeleteFunc(ending, func(v View) bool {
			waits := v.waitsFor(staying[i], views)
			if waits {
				staying = append(staying, v)
			}
			return waits
		})
	}
	for _, v := range ending {
		steps = append(steps, copied(v))
	}
	return steps
}

// SilentLeavers returns the nodes that a change drops, and that do not answer. If events are missing, the change waits. It must: a node
// that is only paused may have the last copy, and put it back. But an operator may accept the loss without those nodes.
func (v View) SilentLeavers(reports map[uint64]Report) (ids []uint64) {
	for _, m := range v.GetMembers() {
		if r, asked := reports[m.GetId()]; len(v.GetNext()) > 0 && v.drops(m) && asked && r.NodeReport == nil {
			ids = append(ids, m.GetId())
		}
	}
	return ids
}

// waitsFor reports whether the set's change must not end before that of another set does.
func (v View) waitsFor(other View, views []View) bool {
	if slices.ContainsFunc(other.Guests(views), func(guest View) bool { return guest.ID == v.ID }) {
		return !other.followsServers() // a cancel would take the host's new nodes away again
	}
	return !v.followsServers() && other.Removed() && slices.ContainsFunc(other.GetMembers(), v.drops)
}

// followsServers reports whether the set's change is one of the servers. Nobody can cancel that, and StillNeeded
// decides when a server can go.
func (v View) followsServers() bool { return v.OnServers && !v.Removing }

// drops reports whether a node is a member that the set's change does away with.
func (v View) drops(m *pb.SetMember) bool {
	return Find(v.GetMembers(), m.GetId()) != nil && Find(Target(v), m.GetId()) == nil
}
