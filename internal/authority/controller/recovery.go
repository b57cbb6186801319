package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/recovery"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A node whose folder is of an earlier epoch counts for nothing until the leader has had it cut at the fork. That is the same
// for one that was there during the recovery, one that was away, and one whose old disk comes back a year later.
// See journal/epochs-in-storage.md.

// askReport gets a node's report, less all that it says of another history. It also returns the sets that must enter the epoch.
func (c *Controller) askReport(ctx context.Context, n *Node) (_ *pb.NodeReport, due []*pb.SetReport, _ error) {
	report, err := n.Report(ctx)
	if err != nil {
		return nil, nil, err
	}
	var foreign []int
	var lacked *pb.LogMark
	var problem string
	m, _ := c.server.RLock()
	for i, r := range report.GetSets() {
		switch {
		case m == nil:
		case m.Lacks(r.GetSeen()) && missedOldVouch(m, r):
			problem, foreign = "it was away during a vouch under an earlier release: move its data folder aside, and start it on an empty one", append(foreign, i)
		case m.Lacks(r.GetSeen()):
			lacked, foreign = r.GetSeen(), append(foreign, i)
		case int(r.GetSet()) < m.SetCount() && recovery.Due(r.GetEpochs(), m.Epochs()):
			due, foreign = append(due, r), append(foreign, i)
		}
	}
	c.server.RUnlock()
	if len(foreign) == 0 {
		return report, nil, nil
	}
	report = proto.CloneOf(report)
	if lacked != nil {
		c.server.NoteSeen(fmt.Sprint("storage node ", n.id), lacked)
		problem, due = "it has seen a commit that the servers' log lacks, so their disks have gone back", nil
	}
	report.Incarnation, report.Problem = 0, cmp.Or(problem, report.GetProblem(), "its files have yet to be cut at the fork of the cluster's recovery")
	for _, i := range foreign {
		report.Sets[i] = &pb.SetReport{Set: report.Sets[i].GetSet(), RunBytes: report.Sets[i].GetRunBytes(), Problem: report.GetProblem()}
	}
	return report, due, nil
}

// recoverNode has a node's folders enter the cluster's epoch, unless that is under way. The node reports any failure.
func (c *Controller) recoverNode(ctx context.Context, s *RaftView, n *Node, due []*pb.SetReport) {
	if len(due) == 0 || n.recovering.Swap(true) {
		return
	}
	c.tasks.Go(func() {
		defer n.recovering.Store(false)
		c.recoverSets(ctx, s, n, due)
		c.Wake()
	})
}

func (c *Controller) recoverSets(ctx context.Context, s *RaftView, n *Node, due []*pb.SetReport) {
	for _, r := range due {
		order, err := c.orderFor(ctx, s, r)
		if err == nil {
			err = n.Recover(ctx, order)
		}
		if err != nil {
			_ = clock.Sleep(ctx, c.cfg.Clock, UpkeepPause)
		}
	}
}

// visitEvery gives a node that calls in several visits during a leader's inquiry.
const visitEvery = 500 * time.Millisecond

// visitCallers has the leader treat the nodes that call in as it does the listed ones: it reads their marks, and has them enter its epoch.
func (c *Controller) visitCallers() {
	s := c.server.Raft()
	if views, err := c.viewSets(s); err == nil && s.Leading {
		var visits sync.WaitGroup
		for _, m := range c.unlistedCallers(views) {
			visits.Go(func() { c.visit(s.Ctx, s, m) })
		}
		visits.Wait()
	}
}

func (c *Controller) unlistedCallers(views []sets.View) []*pb.SetMember {
	return slices.DeleteFunc(c.Nodes.own.Callers(), func(m *pb.SetMember) bool { return sets.Listing(views, m.GetId()) != nil })
}

// visit returns an unlisted node's report, or nil if it does not answer.
func (c *Controller) visit(ctx context.Context, s *RaftView, m *pb.SetMember) *pb.NodeReport {
	remote := storage.Dial(c.cfg.Net, c.cfg.Clock, m)
	defer remote.Close()
	n := &Node{Host: remote, id: m.GetId()}
	report, due, _ := c.askReport(ctx, n)
	if report != nil { // its own list may be from a lost history, and bar nodes that need its events
		c.cfg.Net.TellBars(ctx, &pb.Member{Id: m.GetId(), PeerAddr: m.GetPeerAddr()})
	}
	c.recoverSets(ctx, s, n, due)
	return report
}

func (c *Controller) orderFor(ctx context.Context, s *RaftView, r *pb.SetReport) (order recovery.Order, err error) {
	set := wire.SetID(r.GetSet())
	var fork *pb.SetsRecovery_Fork
	var ends, lastAppends []uint64
	_, err = c.server.ViewAs(s, func(m *state.Machine) error {
		fork, order.Verdicts = m.ForkAfter(r.GetEpochs()), m.Verdicts(set, 0)
		if ends, lastAppends = m.DrainedEnds(set); ends == nil {
			ends, lastAppends = fork.GetEnds(), fork.GetLastAppends()
		}
		order.RecoverCall = &pb.RecoverCall{Set: r.GetSet(), From: r.GetEpochs(), State: stateToTell(m, m.Mark().GetIndex(), set, true), Streams: uint32(m.Shards()), Dated: fork != nil,
			Earlier: m.Lineage().AllEarlier()}
		return nil
	})
	if err == nil && int(set) < len(fork.GetWindows()) {
		order.Window = fork.GetWindows()[set]
	}
	order.Stream = func(id wire.ShardID) (stream recovery.Stream) {
		m, _ := c.server.RLock()
		defer c.server.RUnlock()
		if int(id) < m.Shards() {
			stream.First, _ = m.Bounds(id)
			stream.Token = m.Token(id)
		}
		if int(id) < min(len(ends), len(lastAppends), len(fork.GetEnds())) { // the earlier of the drain and the recovery counts
			stream.End, stream.LastAppend = wire.Seq(min(ends[id], fork.GetEnds()[id])), min(lastAppends[id], fork.GetLastAppends()[id])
			stream.Elsewhere = !slices.ContainsFunc(m.Stays(id), func(stay state.Stay) bool {
				return stay.Set == set && stay.After < stream.LastAppend && stream.LastAppend <= stay.Through
			})
		}
		return stream
	}
	order.Commit = func(found *pb.RolledForward) error {
		request := &pb.Request{Body: &pb.Request_TrimMany{TrimMany: &pb.TrimMany{ShardIds: found.GetShardIds(), Before: found.GetBefore()}}}
		if err := c.server.Submit(ctx, s, request); err != nil || len(found.GetArchived()) == 0 {
			return err
		}
		change := &pb.ArchiveChange{Set: r.GetSet()}
		for _, name := range found.GetArchived() {
			change.Add = append(change.Add, &pb.ArchivedRun{Name: name, Set: r.GetSet()})
		}
		return c.server.Submit(ctx, s, &pb.Request{Body: &pb.Request_Archive{Archive: change}})
	}
	return order, err
}
