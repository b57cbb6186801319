package replica

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const memberTimeout = 10 * time.Second

func (a asked) changeMembers(stamp uint64, req *pb.MemberRequest) error {
	return a.inMemberTurn(stamp, func(ctx context.Context) error { return a.actOnMembers(ctx, stamp, req) })
}

// inMemberTurn acts on a request about servers or sets once the log has given it the turn. That checks its key
// against the present state, and refuses a copy that comes after its answer or after a later request.
func (a asked) inMemberTurn(stamp uint64, act func(context.Context) error) error {
	ctx, cancel := clock.WithTimeout(a.ctx, a.cfg.Clock, memberTimeout)
	defer cancel()
	select {
	case a.changingMembers <- struct{}{}:
		defer func() { <-a.changingMembers }()
	case <-ctx.Done():
		return a.unavailable("is busy with another change of members")
	}
	if err := a.memberTurn(ctx, stamp, false); err != nil {
		return err
	}
	err := act(ctx)
	if code := pb.CodeOf(err); err == nil || code != pb.Code_CODE_UNAVAILABLE && code != pb.Code_CODE_UNSPECIFIED {
		// This fails if the request has made another server the leader. That is harmless, since only a refusal must be
		// recorded.
		_ = a.memberTurn(ctx, stamp, true)
	}
	return err
}

func (a asked) memberTurn(ctx context.Context, stamp uint64, over bool) error {
	err := a.submit(ctx, a.raft.Load(), &pb.Request{KeyId: a.key, Stamp: stamp, Body: &pb.Request_MemberTurn{MemberTurn: &pb.MemberTurn{Over: over}}})
	if err != nil && ctx.Err() != nil {
		return a.unavailable("cannot commit to the log: see `driftproof status`")
	}
	return err
}

func (a asked) actOnMembers(ctx context.Context, stamp uint64, req *pb.MemberRequest) error {
	switch req.GetAction() {
	case pb.MemberRequest_ACTION_ADD:
		if err := a.controller.CheckNewServer(req.GetMember().GetId()); err != nil {
			return err
		}
		if err := a.controller.CheckServerZones(ctx, req); err != nil {
			return err
		}
		return a.node.AddMember(ctx, req.GetMember())
	case pb.MemberRequest_ACTION_REMOVE:
		if err := a.controller.CheckServerZones(ctx, req); err != nil {
			return err
		}
		return a.removeMember(ctx, req.GetMember().GetId())
	case pb.MemberRequest_ACTION_REVOKE_CERTIFICATE:
		return a.revokeCertificate(ctx, stamp, req.GetMember().GetId())
	case pb.MemberRequest_ACTION_TRANSFER_LEADERSHIP:
		return a.node.Transfer(ctx, req.GetMember().GetId())
	}
	return pb.Errorf(pb.Code_CODE_INVALID, "a member request needs an action")
}

// removeMember can be repeated, so it also succeeds for a server that has been removed.
func (r *Replica) removeMember(ctx context.Context, id uint64) error {
	if err := r.controller.CheckRemoval(id); err != nil {
		return err
	}
	if err := r.node.RemoveMember(ctx, id); err != nil {
		return err
	}
	if err := r.controller.AwaitLeaving(ctx, id); err != nil {
		return err
	}
	if was, err := r.node.WasMember(id); was || err != nil {
		return err
	}
	return pb.Errorf(pb.Code_CODE_NOT_FOUND, "server %d was not found among the present or earlier members: see `driftproof member list`", id)
}
