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
	copied := func(v View) *pb.SetSteps_Reached {
		deadOnly := v.dropsOnlySilent(reports)
		return v.reached(v.ChangeBegan, reports, func(s *pb.SetReport) bool { return v.hasCopied(s) || deadOnly && s.GetCopied() >= v.ChangeBegan })
	}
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

// dropsOnlySilent reports whether a change replaces a minority of a set's own nodes, none of which answers. It then does not wait for
// the others to open the archived runs: one may be lost, and a loss cannot be accepted while a dead node is a member.
func (v View) dropsOnlySilent(reports map[uint64]Report) bool {
	leaving := slices.DeleteFunc(slices.Clone(v.GetMembers()), func(m *pb.SetMember) bool { return !v.drops(m) })
	mayAnswer := func(m *pb.SetMember) bool { r, asked := reports[m.GetId()]; return !asked || r.NodeReport != nil }
	return !v.OnServers && !v.Removing && len(leaving) > 0 && 2*len(leaving) < len(v.GetMembers()) && !slices.ContainsFunc(leaving, mayAnswer)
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
