package driftproof

import (
	"context"
	"errors"

	"github.com/driftproof/driftproof/internal/pb"
)

// StorageNode is a process that `driftproof storage` runs. In set 0, and in a set that was removed into it, it is a server.
type StorageNode struct {
	// No server and no other storage node has the ID.
	ID       uint64
	PeerAddr string
}

// StorageNodeStatus says how one of a set's nodes is doing. Without a leader, only the Role is known.
type StorageNodeStatus struct {
	StorageNode
	// Role is member, joining or leaving.
	Role string
	// Problem says why the node is not a whole and working copy. It is empty if it is.
	Problem                                  string
	DiskFreeBytes, SealedBytes, SealedEvents uint64
}

// SetState says whether a set takes new appends, and whether its nodes are still needed.
type SetState string

const (
	// SetActive takes a share of new appends.
	SetActive SetState = pb.SetActive
	// SetDrained takes none, and still holds its events.
	SetDrained SetState = pb.SetDrained
	// SetRemoving is having its events copied by the nodes of the set HeldBy.
	SetRemoving SetState = pb.SetRemoving
	// SetRemoved is held by those nodes, which have all copied it. Its own nodes can be stopped for good.
	SetRemoved SetState = pb.SetRemoved
)

// StorageSet is 3 or 5 nodes that each hold a copy of some shards' events. Set 0 is the servers themselves.
type StorageSet struct {
	ID    int
	State SetState
	// HeldBy is the set whose nodes hold the events, or are to. It is ID until the set is removed.
	HeldBy int
	// Slots is how many of the 256 slots, among which the shards are spread, send their appends to the set.
	Slots int
	Nodes []StorageNodeStatus
	// Problem says why the set takes no appends, or what a change of its members is waiting for. It is empty if the set is well.
	Problem string
}

func setOf(s *pb.StorageSet) StorageSet {
	set := StorageSet{ID: int(s.GetId()), State: SetState(s.GetState()), HeldBy: int(s.GetHeldBy()), Slots: int(s.GetSlots()), Problem: s.GetProblem()}
	for _, n := range s.GetNodes() {
		set.Nodes = append(set.Nodes, StorageNodeStatus{
			StorageNode: StorageNode{ID: n.GetNode().GetId(), PeerAddr: n.GetNode().GetPeerAddr()}, Role: n.GetRole(), Problem: n.GetProblem(),
			DiskFreeBytes: n.GetDiskFreeBytes(), SealedBytes: n.GetSealedBytes(), SealedEvents: n.GetSealedEvents(),
		})
	}
	return set
}

// Sets describes every storage set, in the order of their ids. Like Status it needs no quorum, and a leader asks every node anew.
func (a Admin) Sets(ctx context.Context) ([]StorageSet, error) {
	status, err := a.Status(ctx)
	if err == nil && len(status.Sets) == 0 {
		err = &refusal{ErrUnavailable, pb.ErrSetsUnknown.GetMessage()}
	}
	return status.Sets, err
}

// AddSet makes a set of 3 or 5 storage nodes, gives it an even share of new appends, and returns its id.
// No stored event moves. It fails with ErrRefused unless all the nodes are running. Calling it twice changes nothing.
func (a Admin) AddSet(ctx context.Context, nodes ...StorageNode) (int, error) {
	return a.changeSets(ctx, &pb.ChangeSetsRequest{Action: pb.ChangeSetsRequest_ACTION_ADD}, nodes...)
}

// ReplaceStorageNode puts a running node in the place of another, which may be dead, and returns their set's id.
// The new node then copies the set's events. The old one can be stopped once Sets no longer lists it, and shows no problem with the others.
func (a Admin) ReplaceStorageNode(ctx context.Context, old uint64, node StorageNode) (int, error) {
	return a.changeSets(ctx, &pb.ChangeSetsRequest{Action: pb.ChangeSetsRequest_ACTION_REPLACE_NODE, OldNode: old}, node)
}

// DrainSet sends a set's new appends to the other sets. It keeps the events that it has, and serves reads of them.
func (a Admin) DrainSet(ctx context.Context, set int) error {
	return a.changeWholeSet(ctx, pb.ChangeSetsRequest_ACTION_DRAIN, set)
}

// ResumeSet gives a drained set a share of new appends again.
func (a Admin) ResumeSet(ctx context.Context, set int) error {
	return a.changeWholeSet(ctx, pb.ChangeSetsRequest_ACTION_RESUME, set)
}

// RemoveSet has the servers begin to copy a drained set's events. Keep its nodes running until Sets shows SetRemoved.
func (a Admin) RemoveSet(ctx context.Context, set int) error {
	return a.RemoveSetInto(ctx, set, 0)
}

// RemoveSetInto is RemoveSet with another set's nodes in the place of the servers.
func (a Admin) RemoveSetInto(ctx context.Context, set, into int) error {
	if !fitsUint32(set) || !fitsUint32(into) {
		return errSetID
	}
	_, err := a.changeSets(ctx, &pb.ChangeSetsRequest{Action: pb.ChangeSetsRequest_ACTION_REMOVE, Set: new(uint32(set)), Into: uint32(into)})
	return err
}

var errSetID = invalid(errors.New("a set's id is negative or too large"))

// CancelSetChange ends the replacement or removal that is under way in a set, if any. The set keeps the nodes that it had.
func (a Admin) CancelSetChange(ctx context.Context, set int) error {
	return a.changeWholeSet(ctx, pb.ChangeSetsRequest_ACTION_CANCEL, set)
}

func (a Admin) changeWholeSet(ctx context.Context, action pb.ChangeSetsRequest_Action, set int) error {
	if !fitsUint32(set) {
		return errSetID
	}
	_, err := a.changeSets(ctx, &pb.ChangeSetsRequest{Action: action, Set: new(uint32(set))})
	return err
}

func (a Admin) changeSets(ctx context.Context, req *pb.ChangeSetsRequest, nodes ...StorageNode) (int, error) {
	for _, n := range nodes {
		if err := checkNames(n.PeerAddr); err != nil {
			return 0, err
		}
		req.Nodes = append(req.Nodes, &pb.StorageNode{Id: n.ID, PeerAddr: n.PeerAddr})
	}
	reply, err := a.command(ctx, &pb.Request{Body: &pb.Request_ChangeSets{ChangeSets: req}})
	return int(reply.GetSet().GetId()), err
}
