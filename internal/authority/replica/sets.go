package replica

import (
	"context"

	"github.com/driftproof/driftproof/internal/authority/controller"
	"github.com/driftproof/driftproof/internal/pb"
)

// changeSets acts on an operator's request about the sets. It takes turns with changes of the servers, so that
// the two cannot give out one id.
func (a asked) changeSets(r *pb.Request) (*pb.Response, error) {
	stamp, req := r.GetStamp(), r.GetChangeSets()
	if action := req.GetAction(); action == pb.ChangeSetsRequest_ACTION_FIND_LOSS || action == pb.ChangeSetsRequest_ACTION_ACCEPT_LOSS {
		return a.answerLoss(lossQuestion{a.key, stamp, action == pb.ChangeSetsRequest_ACTION_FIND_LOSS}, req)
	}
	changed := new(pb.Response_Set)
	return &pb.Response{Body: changed}, a.inMemberTurn(stamp, func(ctx context.Context) (err error) {
		if err = a.noteLeavers(req); err == nil {
			changed.Set, err = a.controller.ChangeSets(ctx, r)
		}
		return err
	})
}

type lossQuestion struct {
	key, stamp uint64
	dryRun     bool
}

type lossAnswer struct {
	lossQuestion
	set *pb.StorageSet
	err error
}

// answerLoss gives every copy of a request the answer to the first. A survey lasts longer than a client waits at one door,
// so the first copy's answer is often lost, and so would be that of a new request.
func (a asked) answerLoss(q lossQuestion, req *pb.ChangeSetsRequest) (*pb.Response, error) {
	answer := func() *lossAnswer {
		if last := a.lastLoss.Load(); last != nil && last.lossQuestion == q {
			return last
		}
		return nil
	}
	var found *lossAnswer
	err := a.inMemberTurn(q.stamp, func(context.Context) error {
		if found = answer(); found == nil {
			found = &lossAnswer{lossQuestion: q}
			r := controller.LossRequest{Key: q.key, Stamp: q.stamp, DryRun: q.dryRun, Gone: req.GetGoneNodes(), Listing: req.GetListing()}
			if found.set, found.err = a.controller.AcceptLoss(a.raft.Load(), r); found.err == nil || pb.CodeOf(found.err) == pb.Code_CODE_REFUSED {
				a.lastLoss.Store(found)
			}
		}
		return found.err
	})
	if pb.CodeOf(err) == pb.Code_CODE_SUPERSEDED {
		found = answer()
	}
	if found == nil {
		return nil, err
	}
	return &pb.Response{Body: &pb.Response_Set{Set: found.set}}, found.err
}
