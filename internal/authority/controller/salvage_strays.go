package controller

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/remote"
	"github.com/driftproof/driftproof/internal/version"
)

// A removal that was cancelled, or a change of members that the log has lost, leaves a set's files on nodes that it does not list.
// Before anything is given up, its members take from those whatever they lack.

// surveyWithStrays surveys again for as long as that brings anything.
func (c *Controller) surveyWithStrays(ctx context.Context, s *RaftView) (*survey, error) {
	for {
		found, err := c.surveyTwice(ctx, s)
		if err != nil || len(found.lost)+len(found.holes)+len(found.rewrites) == 0 {
			return found, err
		} else if took, err := c.takeStrayCopies(ctx, s, found); !took || err != nil {
			return found, err
		}
	}
}

func (c *Controller) takeStrayCopies(ctx context.Context, s *RaftView, surveyed *survey) (bool, error) {
	polled, err := c.pollAfresh(ctx)
	if err != nil {
		return false, err
	}
	nodes, reports := c.unlistedCallers(polled.views), map[uint64]sets.Report{}
	for _, m := range nodes {
		reports[m.GetId()] = sets.Report{NodeReport: c.visit(ctx, s, m)}
	}
	for _, v := range polled.views {
		for _, m := range sets.Nodes(v) {
			if sets.Find(nodes, m.GetId()) == nil {
				nodes, reports[m.GetId()] = append(nodes, m), polled.reports[m.GetId()]
			}
		}
	}
	var took atomic.Bool
	for _, src := range surveyed.sources {
		for _, stray := range nodes {
			if reports[stray.GetId()].Of(src.Set) == nil || sets.Lists(polled.views[src.Set], stray.GetId()) {
				continue
			} else if reports[stray.GetId()].GetNewestVersion() < version.V5 {
				return false, pb.Errorf(pb.Code_CODE_REFUSED, "nothing was changed, because node %d has files of set %d, which may hold the lost events: upgrade it first", stray.GetId(), src.Set)
			}
			if err := onEachNode(ctx, src, func(ctx context.Context, m *pb.SetMember) error {
				some, err := c.salvager(m).TakeCopies(ctx, src.Set, remote.Peer(stray))
				if took.CompareAndSwap(false, some); err != nil {
					return fmt.Errorf("it cannot copy the files that node %d has of that set, which may hold the lost events: %w", stray.GetId(), err)
				}
				return nil
			}); err != nil {
				return false, err
			}
		}
	}
	return took.Load(), nil
}
