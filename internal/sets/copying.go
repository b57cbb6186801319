package sets

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/wire"
)

// Removing reports whether the servers are taking a set over from storage nodes of its own. The servers' members
// change one at a time, so a set that they already hold keeps some of them.
func Removing(onServers bool, set, servers Membership) bool {
	isServer := func(m *pb.SetMember) bool { return Find(Nodes(servers), m.GetId()) != nil }
	return onServers && len(set.GetNext()) > 0 && len(set.GetMembers()) >= 3 && !slices.ContainsFunc(set.GetMembers(), isServer)
}

func (v View) hasCopied(s *pb.SetReport) bool { return s.GetComplete() >= v.ChangeBegan }

// copiedBy reports whether a change can end once some nodes have the set's events. A majority is safe. But the operator
// deletes all of a removed set's disks at once, so that takes every server.
func (v View) copiedBy(nodes []wire.Receipt) bool {
	next := Receipts(v.GetNext())
	return Majority(next, nodes) && (!v.Removing || !slices.ContainsFunc(next, func(n wire.Receipt) bool { return !slices.Contains(nodes, n) }))
}

// DescribeChange says what a change of a set's members is waiting for.
func (v View) DescribeChange(reports map[uint64]Report) string {
	var waits []string
	for _, m := range Nodes(v) {
		r, stays := reports[m.GetId()], Find(v.GetNext(), m.GetId()) != nil
		if trouble := v.Trouble(m, r); stays && !v.hasCopied(r.Of(v.ID)) || trouble != "" {
			waits = append(waits, fmt.Sprintf("node %d %s", m.GetId(), cmp.Or(trouble, "is copying its events")))
		}
	}
	if len(waits) == 0 {
		return changing
	}
	return changing + ", and " + strings.Join(waits, "; ")
}

// CatchingUp reports whether a node is well, and only has yet to show the latest verdicts of some set.
func CatchingUp(node uint64, views []View, report *pb.NodeReport) (behind bool) {
	for _, v := range views {
		if m, r := Find(Nodes(v), node), (Report{NodeReport: report}); m != nil {
			if v.Trouble(m, r) != "" {
				return false
			}
			v.Due = v.Latest
			behind = behind || !v.HasCopy(m, r)
		}
	}
	return behind
}

// StillNeeded says why a server that is no longer a voter must keep its disk, or returns "".
func StillNeeded(server uint64, views []View, reports map[uint64]Report) string {
	for _, v := range views {
		whole := slices.DeleteFunc(slices.Clone(v.GetMembers()), func(m *pb.SetMember) bool { return !v.HasCopy(m, reports[m.GetId()]) })
		switch {
		case !v.OnServers:
		case Find(Nodes(v), server) != nil:
			return fmt.Sprintf("set %d still lists it, since %s", v.ID, v.DescribeChange(reports))
		case !v.Removing && !Majority(Receipts(v.GetMembers()), Receipts(whole)):
			return fmt.Sprintf("most of the others do not have all the events of set %d", v.ID)
		}
	}
	return ""
}
