package replica

import (
	"context"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// The steward is the leader's care for the sets: it polls every storage node, feeds those that are not servers,
// and commits what sets.Decide makes of their reports.

const reportTimeout = sets.ReportTimeout

func (r *Replica) steward() {
	for {
		pulse := r.pulse.Wait()
		if r.storage.Hung() { // a read of this server's own disk could not be given up
			r.nodes.own.shunnedUntil.Store(r.beats.Load() + shunBeats)
		}
		r.tendSets(r.standing.Load())
		select {
		case <-pulse:
		case <-r.news:
		case <-r.ctx.Done():
			return
		}
	}
}

func (r *Replica) viewSets(s *standing) (views []sets.View, err error) {
	_, err = r.viewAs(s, func(m *state.Machine) error {
		views = m.Sets()
		return nil
	})
	return views, err
}

func votersOf(s *standing) (voters []*pb.SetMember) {
	for _, m := range s.Members {
		if !m.GetLearner() && s.MembersIndex != 0 {
			voters = append(voters, &pb.SetMember{Id: m.GetId(), PeerAddr: m.GetPeerAddr()})
		}
	}
	return voters
}

func (r *Replica) tendSets(s *standing) {
	erasure := r.erasure() // first, so that the views have every set that it concerns
	views, err := r.viewSets(s)
	if err == nil {
		r.nodes.keepOnly(views)
	}
	fed, reports := []*storageNode{r.nodes.own}, map[uint64]sets.Report{}
	if err != nil || !s.Leading {
		r.nodes.fed.Store(&fed)
		r.health.Store(nil)
		return
	}
	for _, v := range views {
		for _, m := range sets.Nodes(v) {
			n, isServer := r.storageNode(m), lists(views[0], m.GetId())
			if n.watched != s.Term {
				r.watchNode(s, n, m, isServer)
			}
			if !isServer && !slices.Contains(fed, n) {
				fed = append(fed, n)
			}
			if report := n.report.Load(); report != nil {
				reports[n.id] = *report
			}
		}
	}
	r.nodes.fed.Store(&fed)
	r.tendVersion(s)
	r.judgeNodes(views)
	health := judgeSets(views, votersOf(s), reports)
	if health.isNewsAfter(r.health.Swap(health)) {
		r.announce()
	}
	if steps := sets.DecideErasure(sets.Decide(views, votersOf(s), reports), erasure, views, s.Members, reports); steps != nil {
		steps.WindowBytes = uint64(r.cfg.Limits.WindowBytes)
		_ = r.submit(s.ctx, s, &pb.Request{Body: &pb.Request_SetSteps{SetSteps: steps}}) // or else the next round does
	}
}

// watchNode polls a node for as long as this server leads. A server sees to its own node's upkeep.
func (r *Replica) watchNode(s *standing, n *storageNode, m *pb.SetMember, isServer bool) {
	n.watched = s.Term
	n.report.Store(nil)
	n.timedOut.Store(false)
	n.speed.trips.clear()
	ctx, cancel := context.WithCancel(s.ctx)
	stop := context.AfterFunc(n.ctx, cancel)
	if !isServer {
		n.feeder.reset()
		r.startUpkeep(ctx, n)
	}
	r.tasks.Go(func() {
		defer cancel()
		defer stop()
		for ctx.Err() == nil {
			pulse := r.pulse.Wait()
			r.poll(ctx, s, n)
			if report := n.report.Load(); report != nil && !isServer {
				r.tellVersion(ctx, m, report.NodeReport)
			}
			select {
			case <-pulse:
			case <-ctx.Done():
			}
		}
	})
}

func (r *Replica) poll(leading context.Context, s *standing, n *storageNode) {
	var report sets.Report
	if _, err := r.viewAs(s, func(m *state.Machine) error {
		report.Asked, report.AskedAt = m.Incarnation(n.id), r.index
		for set := range wire.SetID(m.SetCount()) {
			report.Due = append(report.Due, m.Due(set))
		}
		return nil
	}); err != nil {
		return
	}
	ctx, cancel := clock.WithTimeout(leading, r.cfg.Clock, reportTimeout)
	defer cancel()
	asked := r.cfg.Clock.Now()
	report.NodeReport, _ = n.Report(ctx) // status says that it does not answer
	if leading.Err() == nil {
		n.speed.note(report.NodeReport, r.cfg.Clock.Now().Sub(asked))
		n.timedOut.Store(report.NodeReport == nil && ctx.Err() != nil)
		n.report.Store(&report)
		r.news.Ring()
	}
}

// awaitLeaving waits until the disk of a server that has been removed is no longer needed.
func (r *Replica) awaitLeaving(ctx context.Context, id uint64) error {
	why := "the others are still copying its events"
	for ctx.Err() == nil {
		pulse := r.pulse.Wait()
		if found, err := r.inquire(ctx); err == nil {
			if why = sets.StillNeeded(id, found.views, found.reports); why == "" {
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
	return r.unavailable(fmt.Sprintf("has removed server %d as a voter, but %s: keep it running, and ask again", id, why))
}
