package sets

import (
	"cmp"
	"slices"

	"github.com/driftproof/driftproof/internal/pb"
)

// Plan turns an operator's request into the command for the log, which checks the rest. It also returns the nodes
// that no set lists yet. A request that has been carried out gives a command that changes nothing.
func Plan(views []View, req *pb.ChangeSetsRequest) (command *pb.SetRequest, fresh []*pb.SetMember, err error) {
	var nodes []*pb.SetMember
	for _, n := range req.GetNodes() {
		node := &pb.SetMember{Id: n.GetId(), PeerAddr: n.GetPeerAddr()}
		if nodes = append(nodes, node); Listing(views, n.GetId()) == nil {
			fresh = append(fresh, node)
		}
	}
	slices.SortFunc(nodes, func(a, b *pb.SetMember) int { return cmp.Compare(a.GetId(), b.GetId()) })
	switch req.GetAction() {
	case pb.ChangeSetsRequest_ACTION_ADD:
		if len(nodes) != 3 && len(nodes) != 5 {
			return nil, nil, invalid("a set has 3 or 5 storage nodes, not %d", len(nodes))
		}
		command = &pb.SetRequest{Action: pb.SetRequest_ACTION_ADD, Set: uint32(len(views)), Members: nodes}
		if v := Listing(views, nodes[0].GetId()); v != nil && !v.OnServers && !v.Removed() && SameNodes(v.GetMembers(), nodes) {
			command.Set = uint32(v.ID)
		}
		return command, fresh, nil
	case pb.ChangeSetsRequest_ACTION_REPLACE_NODE:
		if len(nodes) != 1 {
			return nil, nil, invalid("one node takes the place of another, not %d", len(nodes))
		}
		command, err = planReplacement(views, req.GetOldNode(), nodes[0])
		return command, fresh, err
	}
	action, known := wholeSetActions[req.GetAction()]
	if !known || req.Set == nil || len(nodes) > 0 {
		return nil, nil, invalid("a change of the sets needs an action, and one that drains, resumes, removes or cancels needs a set and no nodes")
	}
	if req.GetInto() != 0 && action != pb.SetRequest_ACTION_REMOVE {
		return nil, nil, invalid("only a removal names a set to remove into")
	}
	if set := int(req.GetSet()); action == pb.SetRequest_ACTION_RESUME && set < len(views) && views[set].Removing {
		return nil, nil, invalid("set %d is being removed, and its nodes are still needed: to keep it, run `driftproof set cancel %[1]d` first", set)
	}
	// The log takes a removal that names no set as a repeat of any other.
	if set := int(req.GetSet()); action == pb.SetRequest_ACTION_REMOVE && req.GetInto() == 0 && set < len(views) && !views[set].OnServers && views[set].Removing {
		return nil, nil, invalid("set %d is being removed into set %d: to wait for that, add `--into %[2]d`; to use the servers, run `driftproof set cancel %[1]d` first", set, views[set].Host)
	}
	return &pb.SetRequest{Action: action, Set: req.GetSet(), Into: req.GetInto()}, nil, nil
}

var wholeSetActions = map[pb.ChangeSetsRequest_Action]pb.SetRequest_Action{
	pb.ChangeSetsRequest_ACTION_DRAIN:  pb.SetRequest_ACTION_DRAIN,
	pb.ChangeSetsRequest_ACTION_RESUME: pb.SetRequest_ACTION_RESUME,
	pb.ChangeSetsRequest_ACTION_REMOVE: pb.SetRequest_ACTION_REMOVE,
	pb.ChangeSetsRequest_ACTION_CANCEL: pb.SetRequest_ACTION_CANCEL,
}

func planReplacement(views []View, old uint64, node *pb.SetMember) (*pb.SetRequest, error) {
	v := cmp.Or(Listing(views, old), Listing(views, node.GetId()))
	switch {
	case old == node.GetId():
		return nil, invalid("the new storage node needs an id of its own, not %d; a node that only lost its disk needs no replacing: start it again", old)
	case v == nil:
		return nil, pb.Errorf(pb.Code_CODE_NOT_FOUND, "no set has a storage node %d: see `driftproof set list`", old)
	}
	members, present := slices.Clone(Target(v)), Find(Target(v), node.GetId())
	switch i := slices.Index(members, Find(members, old)); {
	case i >= 0 && present == nil:
		members[i] = node
	case i >= 0 || present != nil && present.GetPeerAddr() != node.GetPeerAddr():
		return nil, invalid("the id %d belongs to a node of set %d", node.GetId(), v.ID)
	case present == nil:
		return nil, invalid("storage node %d is already leaving set %d: name the node that is taking its place", old, v.ID)
	}
	return &pb.SetRequest{Action: pb.SetRequest_ACTION_REPLACE, Set: uint32(v.ID), Members: members}, nil
}

// Listing returns the set that a node belongs to, or else one that lists it, or nil.
func Listing(views []View, id uint64) (found *View) {
	for i, v := range views {
		if Find(Nodes(v), id) != nil && (found == nil || !v.Removed() && found.Removed()) {
			found = &views[i]
		}
	}
	return found
}

func invalid(format string, args ...any) error {
	return pb.Errorf(pb.Code_CODE_INVALID, format, args...)
}
