package sets

import "github.com/driftproof/driftproof/internal/pb"

// These are a set's problems.
const (
	NoMajority = "it has no majority, so its shards take no appends"
	NoSpace    = "too few of its nodes have disk space, so its shards take no appends"
	CannotSeal = "too few of its nodes can seal its events, so its shards take no appends"
	// Unreadable stands for NoMajority in a set that takes no appends in any case.
	Unreadable = "it has no majority, so reads of its events, feeds and backups may have to wait"
	changing   = "its members are changing"
)

// Describe says what the state machine knows of each set. It leaves out what only the nodes' reports can tell.
func Describe(views []View) (all []*pb.StorageSet) {
	for _, v := range views {
		set := &pb.StorageSet{Id: uint32(v.ID), State: v.stage(), Slots: uint32(v.Slots), HeldBy: uint32(v.Holder)}
		for _, m := range Nodes(v) {
			node := &pb.StorageNodeStatus{Node: &pb.StorageNode{Id: m.GetId(), PeerAddr: m.GetPeerAddr()}, Role: pb.NodeMember}
			if Find(v.GetMembers(), m.GetId()) == nil {
				node.Role = pb.NodeJoining
			} else if Find(Target(v), m.GetId()) == nil {
				node.Role = pb.NodeLeaving
			}
			set.Nodes = append(set.Nodes, node)
		}
		all = append(all, set)
	}
	return all
}

func (v View) stage() string {
	switch {
	case !v.Drained:
		return pb.SetActive
	case !v.Removed():
		return pb.SetDrained
	case v.Removing:
		return pb.SetRemoving
	}
	return pb.SetRemoved
}

// Stopped reports whether a set has shards and cannot take their appends.
func Stopped(set *pb.StorageSet) bool {
	return set.GetProblem() == NoMajority || set.GetProblem() == NoSpace || set.GetProblem() == CannotSeal
}
