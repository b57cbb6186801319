package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// checkStrayCopies refuses to give up a set's history while a node that the set does not list has files of it. A removal that
// was cancelled, or that the log has lost, leaves such copies, and a survey cannot read them.
func (c *Controller) checkStrayCopies(ctx context.Context, surveyed *survey, plan *lossPlan) error {
	harmed := harmedSets(surveyed, plan, c.holders)
	if len(harmed) == 0 {
		return nil
	}
	found, err := c.pollAfresh(ctx)
	if err != nil {
		return err
	}
	for _, node := range slices.Sorted(maps.Keys(found.reports)) {
		var folders []string // all at once, since what a replay has copied passes for the node's own after a restart
		var stray *sets.View
		for i, v := range found.views {
			if held := found.reports[node].Of(v.ID); harmed[v.ID] && held != nil && sets.Find(sets.Nodes(v), node) == nil {
				if folders = append(folders, fmt.Sprint("sets/", v.ID)); stray == nil && !held.GetNoOwnFiles() {
					stray = &found.views[i]
				}
			}
		}
		if own := sets.Listing(found.views, node); own != nil && stray != nil {
			return pb.Errorf(pb.Code_CODE_REFUSED, "nothing was changed, because node %d has files of set %d, which may hold the lost events: "+
				"run `driftproof set remove %d --into %d` to use them, or else stop that node and move %s out of its folder",
				node, stray.ID, stray.Holder, own.Holder, strings.Join(folders, " and "))
		}
	}
	return nil
}

// harmedSets returns the sets that have lost a piece or an object, or have a damaged run. If a stream has been in none of those,
// or has freed events that it should keep, then a trim was lost. So it also returns every set that has held such a stream.
func harmedSets(found *survey, plan *lossPlan, holders func(wire.ShardID) []wire.SetID) map[wire.SetID]bool {
	harmed := map[wire.SetID]bool{}
	for _, p := range found.lost {
		harmed[p.set] = true
	}
	for damaged := range found.damage.listed {
		harmed[damaged.set] = true
	}
	for _, src := range found.sources {
		if len(found.sets[src.Set].objects.lost().Spans) > 0 {
			harmed[src.Set] = true
		}
	}
	lacking := maps.Clone(harmed)
	for id := range plan.streams {
		held := holders(id)
		if found.freed[id] > found.readable.firsts[id] || !slices.ContainsFunc(held, func(set wire.SetID) bool { return lacking[set] }) {
			for _, set := range held {
				harmed[set] = true
			}
		}
	}
	return harmed
}
