package controller

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/version"
)

// See journal/rolling-upgrades.md.

// commitKnownVersion has a leader commit a version that it knows of and its state lacks. Data from before the program's
// oldest version is raised in this way, and so is a cluster that has lost the end of its log.
func (c *Controller) commitKnownVersion(s *RaftView) {
	if c.server.Inquiring() {
		return // the rest of this round must ask the nodes first
	}
	versions := c.cfg.Net.Versions()
	if v := uint32(versions.Current()); s.Leading && v > c.server.Version() {
		known := &pb.ClusterVersion{Version: v, Release: versions.Program.Release}
		_ = c.server.Submit(s.Ctx, s, &pb.Request{Body: &pb.Request_SetVersion{SetVersion: known}}) // or else the next round does
	}
}

// tellVersion shakes hands with a storage node that has not heard of the cluster's version.
func (c *Controller) tellVersion(ctx context.Context, node *pb.SetMember, report *pb.NodeReport) {
	if v := report.GetClusterVersion(); v != 0 && v < uint32(c.cfg.Net.Versions().Current()) {
		_, _ = c.cfg.Net.Identify(ctx, &pb.Member{Id: node.GetId(), PeerAddr: node.GetPeerAddr()}) // or else the next poll does
	}
}

// Identify asks every server and storage node anew what it runs. One that does not answer has the version 0.
//
// It leaves out a silent node that its sets are dropping. That change may be waiting for a loss to be accepted, which needs the upgrade.
func (c *Controller) Identify(ctx context.Context, s *RaftView) ([]*pb.NodeProgram, error) {
	views, err := c.viewSets(s)
	if err != nil {
		return nil, err
	}
	nodes := slices.Clone(s.Members)
	for _, v := range views {
		for _, m := range sets.Nodes(v) {
			if !slices.ContainsFunc(nodes, func(n *pb.Member) bool { return n.GetId() == m.GetId() }) {
				nodes = append(nodes, &pb.Member{Id: m.GetId(), PeerAddr: m.GetPeerAddr()})
			}
		}
	}
	ctx, cancel := clock.WithTimeout(ctx, c.cfg.Clock, 2*reportTimeout)
	defer cancel()
	programs := make([]*pb.NodeProgram, len(nodes))
	var asking sync.WaitGroup
	for i, m := range nodes {
		asking.Go(func() {
			p, _ := c.cfg.Net.Identify(ctx, m) // one that does not answer supports no version
			stays := func(v sets.View) bool { return sets.Find(sets.Target(v), m.GetId()) != nil }
			if p.Newest == 0 && i >= len(s.Members) && !slices.ContainsFunc(views, stays) {
				c.Nodes.hangUp(m.GetId()) // if it is only paused, it gets no ledger until it has shaken hands again
				return
			}
			programs[i] = DescribeProgram(m.GetId(), sets.Lists(views[0], m.GetId()) || i < len(s.Members), p)
		})
	}
	asking.Wait()
	return slices.DeleteFunc(programs, func(p *pb.NodeProgram) bool { return p == nil }), nil
}

func nodeName(id uint64, isServer bool) string {
	if isServer {
		return fmt.Sprintf("server %d", id)
	}
	return fmt.Sprintf("storage node %d", id)
}

// DescribeProgram says what a server or a storage node runs.
func DescribeProgram(id uint64, isServer bool, p version.Program) *pb.NodeProgram {
	return &pb.NodeProgram{Node: nodeName(id, isServer), Release: p.Release, NewestVersion: uint32(p.Newest)}
}

// storagePrograms says what the storage nodes that have reported run. Each server speaks for itself.
func storagePrograms(views []sets.View, reports map[uint64]sets.Report) (all []*pb.NodeProgram) {
	for _, v := range views {
		for _, m := range sets.Nodes(v) {
			if report := reports[m.GetId()]; report.NodeReport != nil && !sets.Lists(views[0], m.GetId()) {
				all = append(all, &pb.NodeProgram{Node: nodeName(m.GetId(), false), Release: report.GetRelease(), NewestVersion: report.GetNewestVersion()})
			}
		}
	}
	return all
}
