package controller

import (
	"context"
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// checkStrayCopies refuses to give up a set's history while a node that the set does not list has files of it. A removal that
// was cancelled, or that the log has lost, leaves such copies, and a survey cannot read them.
func (c *Controller) checkStrayCopies(ctx context.Context, lost []lostPiece, plan *lossPlan) error {
	harmed := map[wire.SetID]bool{}
	for _, p := range lost {
		harmed[p.set] = true
	}
	for id := range plan.streams {
		for _, set := range c.holders(id) {
			harmed[set] = true
		}
	}
	if len(harmed) == 0 {
		return nil
	}
	found, err := c.pollAfresh(ctx)
	if err != nil {
		return err
	}
	for _, v := range found.views {
		if !harmed[v.ID] {
			continue
		}
		for _, node := range slices.Sorted(maps.Keys(found.reports)) {
			if own := sets.Listing(found.views, node); own != nil && found.reports[node].Of(v.ID) != nil && sets.Find(sets.Nodes(v), node) == nil {
				return pb.Errorf(pb.Code_CODE_REFUSED, "nothing was changed, because node %[1]d has files of set %[2]d, which may hold the lost events: "+
					"run `driftproof set remove %[2]d --into %[3]d` to use them, or else stop that node and move its folder sets/%[2]d away", node, v.ID, own.Holder)
			}
		}
	}
	return nil
}
