package sets

import (
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// Copies says where a set's events are, by reports that were asked for after the operator's question.
type Copies struct {
	Set, Holder wire.SetID
	// Removing is as the function of that name says.
	Removing bool
	// Listed has the members and the next members. Whole has those members that have all the events.
	Listed, Members, Whole []uint64
	// Waits says what is not yet well with the set.
	Waits string
}

// CopiesOf returns what a leader knows of each set's copies.
func CopiesOf(views []View, reports map[uint64]Report) (all []Copies) {
	for _, v := range views {
		c := Copies{Set: v.ID, Holder: v.Holder, Removing: v.Removing, Waits: v.DescribeChange(reports)}
		for _, m := range Nodes(v) {
			c.Listed = append(c.Listed, m.GetId())
		}
		for _, m := range v.GetMembers() {
			c.Members = append(c.Members, m.GetId())
			if r := reports[m.GetId()]; v.HasCopy(m, r) && (v.hasCopied(r.Of(v.ID)) || v.waitsOnlyForArchive(r.Of(v.ID))) {
				c.Whole = append(c.Whole, m.GetId())
			}
		}
		all = append(all, c)
	}
	return all
}

// StillNeeded says why some nodes must keep their disks, or returns "". The nodes of the set holder have taken their
// place. Every command that tells an operator to stop a node asks here first.
//
// It goes by the nodes that each set lists, and not by the set's holder: a set on its way to one may be anywhere.
func StillNeeded(all []Copies, holder wire.SetID, nodes ...uint64) string {
	for _, c := range all {
		if i := slices.IndexFunc(nodes, func(id uint64) bool { return slices.Contains(c.Listed, id) }); i >= 0 {
			return fmt.Sprintf("set %d still lists node %d, since %s", c.Set, nodes[i], c.Waits)
		}
		if c.Holder == holder && !c.Removing && 2*len(c.Whole) <= len(c.Members) {
			return fmt.Sprintf("most of the others do not have all the events of set %d", c.Set)
		}
	}
	return ""
}
