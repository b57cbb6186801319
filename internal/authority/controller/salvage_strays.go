package controller

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/remote"
)

// A set's events may also lie on nodes that it does not list, and in objects that its ledger does not name.
// Before anything is given up, its members take from those whatever they lack. See journal/searching-before-a-loss.md.

// strays has, by set, the nodes that answer, have files of it, and are not listed in it.
type strays struct {
	of      [sets.Max][]*pb.SetMember
	reports map[uint64]sets.Report
	// silent has, by set, its former nodes that do not answer.
	silent [sets.Max][]uint64
}

// surveyWithStrays surveys again for as long as that brings anything.
func (c *Controller) surveyWithStrays(ctx context.Context, s *RaftView) (*survey, error) {
	for {
		found, err := c.surveyTwice(ctx, s)
		if err != nil || len(found.lost)+len(found.holes)+len(found.rewrites) == 0 {
			return found, err
		} else if err := c.cfg.Archive.CheckNoOtherFolder(ctx); err != nil {
			return nil, refusedFor(err)
		} else if took, err := c.takeStrayCopies(ctx, found); !took { // one place may have a sound copy of what another has refused
			return found, err
		}
	}
}

func (c *Controller) findStrays(ctx context.Context, s *RaftView) (found strays, _ error) {
	polled, err := c.pollAfresh(ctx)
	if err != nil {
		return found, err
	}
	var former [sets.Max][]*pb.SetMember
	if _, err := c.server.ViewAs(s, func(m *state.Machine) error {
		for _, v := range polled.views {
			if v.ID != 0 || s.MembersIndex != state.Origin { // or else its only change was to list the founders
				former[v.ID] = m.FormerNodes(v.ID)
			}
		}
		return nil
	}); err != nil {
		return found, err
	}
	nodes := c.unlistedCallers(polled.views)
	for _, m := range slices.Concat(former[:]...) {
		if m.GetId() != state.UnnamedNodes && sets.Find(nodes, m.GetId()) == nil && sets.Listing(polled.views, m.GetId()) == nil {
			nodes = append(nodes, m)
		}
	}
	visited := make([]*pb.NodeReport, len(nodes))
	var visits sync.WaitGroup
	for i, m := range nodes {
		visits.Go(func() { visited[i] = c.visit(ctx, s, m) })
	}
	visits.Wait()
	found.reports = map[uint64]sets.Report{}
	for i, m := range nodes {
		found.reports[m.GetId()] = sets.Report{NodeReport: visited[i]}
	}
	for _, v := range polled.views {
		for _, m := range sets.Nodes(v) {
			if sets.Find(nodes, m.GetId()) == nil {
				nodes, found.reports[m.GetId()] = append(nodes, m), polled.reports[m.GetId()]
			}
		}
	}
	for _, v := range polled.views {
		found.of[v.ID] = slices.DeleteFunc(slices.Clone(nodes), func(m *pb.SetMember) bool {
			return found.reports[m.GetId()].Of(v.ID) == nil || sets.Lists(v, m.GetId())
		})
		for _, m := range former[v.ID] {
			if found.reports[m.GetId()].NodeReport == nil {
				found.silent[v.ID] = append(found.silent[v.ID], m.GetId())
			}
		}
	}
	return found, nil
}

// unaskedFor returns the silent former nodes of the sets that have held some streams.
func (c *Controller) unaskedFor(v *survey, streams []wire.ShardID) (nodes []uint64) {
	var seen [sets.Max]bool
	for _, id := range streams {
		for _, set := range c.holders(id) {
			if !seen[set] {
				seen[set], nodes = true, append(nodes, v.strays.silent[set]...)
			}
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

var errMissedPoll = errors.New("it did not answer in time, so try again")

// checkAnswered fails unless a node has answered the survey's poll.
func (s *strays) checkAnswered(m *pb.SetMember) error {
	if s.reports[m.GetId()].NodeReport == nil {
		return errMissedPoll
	}
	return nil
}

// onEachStray has a set's strays do something in turn. It goes on after a failure, and returns the first.
func (c *Controller) onEachStray(v *survey, set wire.SetID, do func(*pb.SetMember, storage.Salvager) error) (failure error) {
	for _, m := range v.strays.of[set] {
		err := v.strays.checkAnswered(m)
		if err == nil {
			node := storage.Dial(c.cfg.Net, c.cfg.Clock, m)
			err = do(m, node)
			node.Close()
		}
		if err != nil && failure == nil {
			failure = refused("node %d has files of set %d, which may hold lost events: %v", m.GetId(), set, err)
		}
	}
	return failure
}

func (c *Controller) takeStrayCopies(ctx context.Context, v *survey) (_ bool, failure error) {
	var took atomic.Bool
	take := func(src query.Source, from *pb.Member) error {
		var refusal atomic.Pointer[error] // which must not interrupt the other members
		err := onEachNode(ctx, src, func(ctx context.Context, m *pb.SetMember) error {
			if err := v.strays.checkAnswered(m); from.GetId() == 0 && err != nil {
				return err
			}
			some, err := c.salvager(m).TakeCopies(ctx, src.Set, from)
			if took.CompareAndSwap(false, some); pb.CodeOf(err) != pb.Code_CODE_REFUSED {
				return err
			}
			refusal.Store(&err)
			return nil
		})
		return cmp.Or(err, *cmp.Or(refusal.Load(), new(error)))
	}
	for _, src := range v.sources {
		failure = cmp.Or(failure, c.onEachStray(v, src.Set, func(m *pb.SetMember, _ storage.Salvager) error { return take(src, remote.Peer(m)) }))
		if !c.cfg.Archive.Any() {
			continue
		} else if err := take(src, new(pb.Member)); err != nil {
			failure = cmp.Or(failure, refused("the archive may hold events that set %d lacks: %v", src.Set, err))
		}
	}
	return took.Load(), failure
}
