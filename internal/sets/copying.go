package sets

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// Removing reports whether the holder's nodes are taking a removed set over from others. The holder's members
// change one at a time, so a set that they already hold keeps some of them.
func Removing(removed bool, set, holder Membership) bool {
	holds := func(m *pb.SetMember) bool { return Find(Nodes(holder), m.GetId()) != nil }
	return removed && len(set.GetNext()) > 0 && len(set.GetMembers()) >= 3 && !slices.ContainsFunc(set.GetMembers(), holds)
}

// Removed reports whether another set's nodes hold the set, or are to.
func (v View) Removed() bool { return v.Holder != v.ID }

// Guests returns the sets that were removed into this one, or into one of those.
func (v View) Guests(views []View) (guests []View) {
	for _, other := range views {
		if other.Host == v.ID && v.ID != 0 {
			guests = append(append(guests, other), other.Guests(views)...)
		}
	}
	return guests
}

func (v View) hasCopied(s *pb.SetReport) bool { return s.GetComplete() >= v.ChangeBegan }

// copiedBy reports whether a change can end once some nodes have the set's events. A majority is safe. But the operator
// deletes all of a removed set's disks at once, so that takes every node.
//
// The nodes that stay are a majority at once. So a replacement waits for the new node, which keeps every copy and lets the operator
// cancel. It does not wait once the old node fails: both lists are in force, and the next failure would stop appends.
func (v View) copiedBy(nodes []wire.Receipt, reports map[uint64]Report) bool {
	lacks := func(m *pb.SetMember) bool {
		return !slices.Contains(nodes, wire.Receipt{Node: m.GetId(), Incarnation: m.GetIncarnation()})
	}
	joinsAndLacks := func(m *pb.SetMember) bool { return Find(v.GetMembers(), m.GetId()) == nil && lacks(m) }
	leavesAndFails := func(m *pb.SetMember) bool {
		r, asked := reports[m.GetId()]
		return v.drops(m) && asked && v.failed(m, r)
	}
	switch {
	case !Majority(Receipts(v.GetNext()), nodes):
		return false
	case v.Removing:
		return !slices.ContainsFunc(v.GetNext(), lacks)
	}
	return v.OnServers || !slices.ContainsFunc(v.GetNext(), joinsAndLacks) || slices.ContainsFunc(v.GetMembers(), leavesAndFails)
}

// DescribeChange says what a change of a set's members is waiting for.
func (v View) DescribeChange(reports map[uint64]Report) string {
	var waits []string
	var size uint64
	for _, m := range v.GetMembers() {
		size = max(size, reports[m.GetId()].Of(v.ID).GetRunBytes())
	}
	for _, m := range Nodes(v) {
		r, stays := reports[m.GetId()], Find(v.GetNext(), m.GetId()) != nil
		if trouble := v.Trouble(m, r); stays && !v.hasCopied(r.Of(v.ID)) || trouble != "" {
			wait := fmt.Sprintf("node %d %s", m.GetId(), cmp.Or(trouble, "is copying its events"))
			if own := r.Of(v.ID); own != nil && own.GetRunBytes()>>20 < size>>20 && Find(v.GetMembers(), m.GetId()) == nil {
				wait += fmt.Sprintf(" (it has %d of %d MiB)", own.GetRunBytes()>>20, size>>20)
			}
			waits = append(waits, wait)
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
