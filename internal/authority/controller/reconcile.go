package controller

import (
	"context"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/health"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

const reportTimeout = sets.ReportTimeout

func (c *Controller) run() {
	for {
		pulse := c.pulse.Wait()
		if c.cfg.Hung() {
			c.Nodes.avoid(c.Nodes.own)
		}
		c.reconcile(c.server.Raft())
		select {
		case <-pulse:
		case <-c.news:
		case <-c.ctx.Done():
			return
		}
	}
}

func votersOf(s *RaftView) (voters []*pb.SetMember) {
	for _, m := range s.Members {
		if !m.GetLearner() && s.MembersIndex != 0 {
			voters = append(voters, &pb.SetMember{Id: m.GetId(), PeerAddr: m.GetPeerAddr()})
		}
	}
	return voters
}

// reconcile is one round of the leader's work: it commits what sets.Decide makes of the latest reports.
func (c *Controller) reconcile(s *RaftView) {
	c.commitKnownVersion(s)
	erasure := c.server.Erasure() // before the views, so that they have every set that it concerns
	views, err := c.viewSets(s)
	if err == nil {
		c.Nodes.keepOnly(views)
		c.findUnreadable(views)
	}
	managed, reports := []*Node{c.Nodes.own}, map[uint64]sets.Report{}
	if err != nil || !s.Leading {
		c.managed.Store(&managed)
		c.health.Store(nil)
		return
	}
	for _, v := range views {
		for _, m := range sets.Nodes(v) {
			n, isServer := c.Nodes.Of(m), sets.Lists(views[0], m.GetId())
			if n.watched != s.Term {
				c.watchNode(s, n, m, isServer)
			}
			if !isServer && !slices.Contains(managed, n) {
				managed = append(managed, n)
				n.measureDelivery(c.Nodes.beats.Load())
			}
			if report := n.report.Load(); report != nil {
				reports[n.id] = *report
			}
		}
	}
	c.managed.Store(&managed)
	if c.server.Inquiring() {
		c.noteAsked(s, views)
	}
	c.judgeNodes(views)
	found := judgeSets(views, votersOf(s), reports)
	found.Unserved = c.unserved(views, reports)
	c.Placement().describe(found, views)
	if found.isNewsAfter(c.health.Swap(found)) {
		c.server.Announce()
	}
	steps := c.spareLeftCopies(s, views, sets.Decide(views, c.holdersOf(s, views, reports), reports))
	if steps = sets.DecideErasure(steps, erasure, views, s.Members, reports); steps != nil {
		steps.WindowBytes = uint64(c.cfg.WindowBytes)
		_ = c.server.Submit(s.Ctx, s, &pb.Request{Body: &pb.Request_SetSteps{SetSteps: steps}}) // or else the next round does
	}
}

// watchNode polls a node for as long as this server leads. A server sees to its own node's upkeep.
func (c *Controller) watchNode(s *RaftView, n *Node, m *pb.SetMember, isServer bool) {
	n.watched = s.Term
	n.report.Store(nil)
	n.timedOut.Store(false)
	n.polled.Store(false)
	n.delivery.restart()
	n.speed.meter = health.Meter{}
	ctx, cancel := context.WithCancel(s.Ctx)
	stop := context.AfterFunc(n.ctx, cancel)
	if !isServer {
		n.ledgers.reset(s.Term)
		c.startUpkeep(ctx, n)
	}
	c.tasks.Go(func() { c.findOldTrims(ctx, s, n) })
	c.tasks.Go(func() {
		defer cancel()
		defer stop()
		for ctx.Err() == nil {
			pulse := c.pulse.Wait()
			c.poll(ctx, s, n)
			if report := n.report.Load(); report != nil && !isServer {
				c.tellVersion(ctx, m, report.NodeReport)
			}
			select {
			case <-pulse:
			case <-ctx.Done():
			}
		}
	})
}

func (c *Controller) poll(leading context.Context, s *RaftView, n *Node) {
	var report sets.Report
	var open []uint64
	var err error
	if report.AskedAt, err = c.server.ViewAs(s, func(m *state.Machine) error {
		report.Asked = m.Incarnation(n.id)
		for set := range wire.SetID(m.SetCount()) {
			report.Due, open = append(report.Due, m.Due(set)), append(open, m.OpenWindow(set))
		}
		return nil
	}); err != nil {
		return
	}
	ctx, cancel := c.Nodes.withReportTimeout(leading, c.cfg.Clock, n)
	defer cancel()
	asked := c.cfg.Clock.Now()
	var due []*pb.SetReport
	report.NodeReport, due, err = c.askReport(ctx, n)
	report.Unknown = c.Nodes.isUnknown(n, err)
	if leading.Err() == nil {
		c.recoverNode(leading, s, n, due)
		c.noteSpeed(n, report.NodeReport, c.cfg.Clock.Now().Sub(asked))
		n.timedOut.Store(report.NodeReport == nil && ctx.Err() != nil)
		report.Follow(n.report.Load(), open)
		n.report.Store(&report)
		n.polled.Store(!n.timedOut.Load())
		c.news.Ring()
	}
}

// AwaitLeaving waits until the disk of a server that has been removed is no longer needed.
func (c *Controller) AwaitLeaving(ctx context.Context, id uint64) error {
	why := "the others are still copying its events"
	for ctx.Err() == nil {
		pulse := c.pulse.Wait()
		if found, err := c.pollAfresh(ctx); err == nil {
			if v := sets.Listing(found.views, id); v != nil && v.ID != 0 && !v.Removed() {
				return pb.Errorf(pb.Code_CODE_INVALID, "the id %d belongs to a storage node of set %d, which needs it: see `driftproof set replace`", id, v.ID)
			}
			if why = sets.StillNeeded(sets.CopiesOf(found.views, found.reports), 0, id); why == "" {
				return nil
			}
		} else if ctx.Err() == nil {
			return err
		}
		select {
		case <-pulse:
		case <-ctx.Done():
		}
	}
	return c.unavailable(fmt.Sprintf("has removed server %d as a voter, but %s: keep it running, and ask again", id, why))
}
