package sets

import (
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// Receipts returns the members' ids and incarnations.
func Receipts(members []*pb.SetMember) (all []wire.Receipt) {
	for _, m := range members {
		all = append(all, wire.Receipt{Node: m.GetId(), Incarnation: m.GetIncarnation()})
	}
	return all
}

// Membership is a message that lists a set's members.
type Membership interface {
	GetMembers() []*pb.SetMember
	GetNext() []*pb.SetMember
}

// QuorumOf returns a set's quorum.
func QuorumOf(m Membership) Quorum { return Quorum{Receipts(m.GetMembers()), Receipts(m.GetNext())} }

// Find returns the member with an id, or nil.
func Find(members []*pb.SetMember, id uint64) *pb.SetMember {
	if i := slices.IndexFunc(members, func(m *pb.SetMember) bool { return m.GetId() == id }); i >= 0 {
		return members[i]
	}
	return nil
}

// Nodes returns a set's members and next members, each once.
func Nodes(m Membership) []*pb.SetMember {
	all := slices.Clone(m.GetMembers())
	for _, next := range m.GetNext() {
		if Find(all, next.GetId()) == nil {
			all = append(all, next)
		}
	}
	return all
}

// Target returns the members that a set has once any change has ended.
func Target(m Membership) []*pb.SetMember {
	if len(m.GetNext()) > 0 {
		return m.GetNext()
	}
	return m.GetMembers()
}

// SameNodes reports whether two lists, sorted by id, have the same nodes at the same addresses.
func SameNodes(a, b []*pb.SetMember) bool {
	return slices.EqualFunc(a, b, func(x, y *pb.SetMember) bool { return x.GetId() == y.GetId() && x.GetPeerAddr() == y.GetPeerAddr() })
}

// PlacementOf returns a layout's placement.
func PlacementOf(l *pb.Layout) Placement {
	p := Placement{Owners: Owners(l.GetOwners())}
	for _, e := range l.GetExtents() {
		p.Extents = append(p.Extents, Extent{wire.ShardID(e.GetFirst()), e.GetCount(), e.GetIndex(), e.GetPool(), max(e.GetBlock(), 1), e.GetShares()})
	}
	return p
}

// Owners decodes the slots' sets.
func Owners(coded []byte) (owners []wire.SetID) {
	for _, set := range coded {
		owners = append(owners, wire.SetID(set))
	}
	return owners
}

// Lists reports whether a node is one of a set's members or next members.
func Lists(set Membership, id uint64) bool {
	return Find(set.GetMembers(), id) != nil || Find(set.GetNext(), id) != nil
}

// Holds reports whether a node has a set's history or is to copy it. Before set 0 has members, every founder has it.
func Holds(set Membership, id uint64) bool { return len(set.GetMembers()) == 0 || Lists(set, id) }
