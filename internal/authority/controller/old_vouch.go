package controller

import (
	"context"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/recovery"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A vouch of version 4 began no epoch, so nothing has brought the storage nodes into line with it.

// missedOldVouch reports whether the log that a node has followed parts from this one just where such a vouch gave it up.
// What the node knows beyond that is then no news of a loss.
func missedOldVouch(m *state.Machine, r *pb.SetReport) bool {
	order := recovery.Order{RecoverCall: &pb.RecoverCall{Earlier: m.Lineage().AllEarlier()}}
	vouch, fork := m.OldVouch(), order.Fork(r.GetLoan())
	return vouch != 0 && r.GetSeen().GetEpoch() == 0 && vouch-1 <= fork && fork < m.Lineage().FirstLabelled(vouch)
}

// findOldTrims has a node look for the trims that such a vouch has lost, for as long as this server leads.
func (c *Controller) findOldTrims(ctx context.Context, s *RaftView, n *Node) {
	for !c.tryOldTrims(ctx, s, n) && clock.Sleep(ctx, c.cfg.Clock, UpkeepPause) == nil {
		continue
	}
}

func (c *Controller) tryOldTrims(ctx context.Context, s *RaftView, n *Node) (done bool) {
	var vouch uint64
	var listed []wire.SetID
	if _, err := c.server.ViewAs(s, func(m *state.Machine) error {
		vouch = m.OldVouch()
		for set := range wire.SetID(m.SetCount()) {
			if sets.Lists(m.SetState(set), n.id) {
				listed = append(listed, set)
			}
		}
		return nil
	}); err != nil || vouch == 0 {
		return err == nil
	}
	for _, set := range listed {
		order, err := c.orderFor(ctx, s, &pb.SetReport{Set: uint32(set)})
		if err != nil {
			return false
		}
		if order.OldVouch, order.Verdicts = vouch, nil; n.Recover(ctx, order) != nil {
			return false
		}
	}
	return true
}
