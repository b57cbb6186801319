package replica

import (
	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func (a asked) resizeGroup(req *pb.Request) error {
	if err := wire.CheckName(req.GetResizeGroup().GetName()); err != nil { // which bounds what is logged
		return pb.Errorf(pb.Code_CODE_INVALID, "%v", err)
	}
	s, split := a.raft.Load(), new(pb.Request_SplitGroup)
	var cause error
	if _, err := a.viewAs(s, func(m *state.Machine) error {
		split.SplitGroup, cause = query.SplitGroup(m, a.cfg.Cluster, a.key, req.GetResizeGroup())
		return nil
	}); err != nil {
		return err
	}
	err := a.submit(a.ctx, s, &pb.Request{KeyId: a.key, Stamp: req.GetStamp(), StampedByDoor: req.GetStampedByDoor(), Body: split})
	if cause != nil && pb.CodeOf(err) == pb.Code_CODE_INVALID {
		return cause
	}
	return err
}
