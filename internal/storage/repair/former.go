package repair

import (
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A node that left the set before a merge has some parts of the merged run. They cannot take its place, so their events are read
// like those of the archive's other objects. See journal/searching-before-a-loss.md.

// formerNode is such a node, with its runs that have events.
type formerNode struct {
	member *pb.Member
	runs   catalog.Runs
}

// UseFormer has a former node's runs serve as spares from now on, and reports whether that is news. It fails if it cannot open one.
func (rp *Repairer) UseFormer(ctx context.Context, member *pb.Member, runs catalog.Runs) (news bool, _ error) {
	for _, r := range runs {
		if _, err := run.Open(r.Info, rp.Set.OpenAsItIs(ctx, member, r)); err != nil {
			return false, err
		}
	}
	before, known := rp.former.Swap(member.GetId(), formerNode{member, runs})
	return slices.ContainsFunc(runs, func(r catalog.Run) bool { return !known || !slices.Contains(before.(formerNode).runs, r) }), nil
}

// formerSpares opens those that overlap a run. It fails once for a node that has stopped answering, and then forgets it.
func (rp *Repairer) formerSpares(ctx context.Context, r catalog.Run) (spares Spares, _ error) {
	h, err := rp.Catalog.Hold(r)
	if err != nil {
		return nil, err
	}
	defer h.Release()
	for id, known := range rp.former.Range {
		node := known.(formerNode)
		for _, part := range node.runs.Overlap(r.After, r.Through) {
			file := rp.Set.OpenAsItIs(ctx, node.member, part)
			index, err := run.Open(part.Info, file)
			if err != nil {
				rp.former.Delete(id)
				return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the former node %d no longer gives its run: %v", id, err)
			}
			spares = append(spares, &spare{Reader: index, blocks: file, through: lastSharedCut(h.Reader, index)})
		}
	}
	return spares, nil
}
