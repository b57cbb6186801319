package state

import (
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// maxFormer bounds the nodes that a set remembers having dropped.
const maxFormer = 64

// UnnamedNodes is the id that stands for the former nodes of which a set has no record.
const UnnamedNodes = 0

// noteFormer goes before a change of a set's state.
func (l *ledger) noteFormer(next *pb.SetState) {
	l.Former = slices.DeleteFunc(slices.Concat(l.Former, sets.Nodes(l.State)), func(m *pb.SetMember) bool { return sets.Lists(next, m.Id) })
	if extra := len(l.Former) - maxFormer; extra > 0 {
		l.Former = slices.Replace(l.Former, 0, extra, &pb.SetMember{Id: UnnamedNodes})
	}
}

// beginNotingFormer goes before the cluster's version is raised.
func (m *Machine) beginNotingFormer(to uint8) {
	for set, l := range m.ledgers {
		if to >= uint8(formerNodes) {
			l.Former = m.FormerNodes(wire.SetID(set))
		}
	}
}

// FormerNodes returns the nodes that a set has dropped, or may have. The caller must not change them.
func (m *Machine) FormerNodes(set wire.SetID) []*pb.SetMember {
	if !m.has(formerNodes) && m.ledgers[set].ChangeBegan != 0 {
		return []*pb.SetMember{{Id: UnnamedNodes}}
	}
	return m.ledgers[set].Former
}
