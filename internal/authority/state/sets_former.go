package state

import (
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// maxFormer bounds the nodes that a set remembers having dropped.
const maxFormer = 64

// noteFormer goes before a change of a set's state.
func (l *ledger) noteFormer(next *pb.SetState) {
	former := slices.DeleteFunc(slices.Concat(l.Former, sets.Nodes(l.State)), func(m *pb.SetMember) bool { return sets.Lists(next, m.Id) })
	l.Former = former[max(len(former)-maxFormer, 0):]
}

// FormerNodes returns the latest nodes that a set has dropped. The caller must not change them.
func (ts *setTable) FormerNodes(set wire.SetID) []*pb.SetMember { return ts.ledgers[set].Former }
