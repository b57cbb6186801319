package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/version"
)

// See journal/rolling-upgrades.md.

func (r *Replica) versions() *version.Tracker { return r.cfg.Net.Versions() }

// noteVersion takes the machine's version, before the next entry is applied.
func (r *Replica) noteVersion(v uint8, release string) error {
	if uint32(v) == r.version.Load() {
		return nil
	}
	if err := r.versions().Learn(v, release); err != nil {
		return err
	}
	r.version.Store(uint32(v))
	return nil
}

// clusterVersion is the highest version that this server knows the cluster to have reached.
func (r *Replica) clusterVersion() *pb.ClusterVersion {
	return &pb.ClusterVersion{Version: uint32(r.versions().Current()), Release: r.versions().Program.Release}
}

func (r *Replica) commitVersion(ctx context.Context, s *standing, v *pb.ClusterVersion) error {
	return r.submit(ctx, s, &pb.Request{Body: &pb.Request_SetVersion{SetVersion: v}})
}

// tendVersion has a leader commit a version that it knows of and its state lacks. A new cluster gets its
// version in this way, and so does one that has lost the end of its log.
func (r *Replica) tendVersion(s *standing) {
	if known := r.clusterVersion(); known.GetVersion() > max(r.version.Load(), version.First) {
		_ = r.commitVersion(s.ctx, s, known) // or else the next round does
	}
}

// tellVersion shakes hands with a storage node that has not heard of the cluster's version.
func (r *Replica) tellVersion(ctx context.Context, node *pb.SetMember, report *pb.NodeReport) {
	if v := report.GetClusterVersion(); v != 0 && v < uint32(r.versions().Current()) {
		_, _ = r.cfg.Net.Identify(ctx, &pb.Member{Id: node.GetId(), PeerAddr: node.GetPeerAddr()}) // or else the next poll does
	}
}

// raiseVersion acts on an operator's request. It takes turns with changes of the servers and of the sets,
// so that no node is added between the check and the commit.
func (a asked) raiseVersion(stamp uint64, to uint32) error {
	return a.inMemberTurn(stamp, func(ctx context.Context) error {
		s, now := a.standing.Load(), a.version.Load()
		switch {
		case to == now:
			return nil
		case to < now:
			return pb.Errorf(pb.Code_CODE_INVALID, "the cluster is at version %d, and cannot go back to %d", now, to)
		}
		obstacles, err := a.obstaclesTo(ctx, s, wire.ClusterVersion(to))
		if err != nil {
			return err
		}
		if len(obstacles) > 0 {
			return pb.Errorf(pb.Code_CODE_REFUSED, "the cluster stays at version %d, because not every node is known to support version %d: %s", now, to, strings.Join(obstacles, "; "))
		}
		err = a.commitVersion(ctx, s, &pb.ClusterVersion{Version: to, Release: a.versions().Program.Release})
		if err != nil && ctx.Err() != nil {
			return a.unavailable("cannot commit to the log: see `driftproof status`")
		}
		return err
	})
}

// obstaclesTo asks every server and storage node anew what it runs. A gateway said so when it made its present link.
func (r *Replica) obstaclesTo(ctx context.Context, s *standing, to uint8) ([]string, error) {
	views, err := r.viewSets(s)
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
	ctx, cancel := clock.WithTimeout(ctx, r.cfg.Clock, 2*reportTimeout)
	defer cancel()
	programs := make([]*pb.NodeProgram, len(nodes))
	var asking sync.WaitGroup
	for i, m := range nodes {
		asking.Go(func() {
			p, _ := r.cfg.Net.Identify(ctx, m) // one that does not answer supports no version
			programs[i] = describeProgram(nodeName(m.GetId(), lists(views[0], m.GetId()) || i < len(s.Members)), p)
		})
	}
	asking.Wait()
	var obstacles []string
	for _, p := range append(programs, r.doors.programs()...) {
		switch {
		case p.GetNewestVersion() == 0:
			obstacles = append(obstacles, p.GetNode()+" does not answer")
		case p.GetNewestVersion() < uint32(to):
			obstacles = append(obstacles, fmt.Sprintf("%s runs release %s", p.GetNode(), p.GetRelease()))
		}
	}
	return obstacles, nil
}

func nodeName(id uint64, isServer bool) string {
	if isServer {
		return fmt.Sprintf("server %d", id)
	}
	return fmt.Sprintf("storage node %d", id)
}

func describeProgram(node string, p version.Program) *pb.NodeProgram {
	return &pb.NodeProgram{Node: node, Release: p.Release, NewestVersion: uint32(p.Newest)}
}

// programs says what the linked gateways run.
func (d *doors) programs() (all []*pb.NodeProgram) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for _, l := range d.links {
		if l.gateway != "" {
			all = append(all, &pb.NodeProgram{Node: "gateway " + l.gateway, Release: l.program.GetRelease(), NewestVersion: l.program.GetNewestVersion()})
		}
	}
	slices.SortFunc(all, func(a, b *pb.NodeProgram) int { return cmp.Compare(a.GetNode(), b.GetNode()) })
	return all
}

// storagePrograms says what the storage nodes that have reported run. Each server speaks for itself.
func storagePrograms(views []sets.View, reports map[uint64]sets.Report) (all []*pb.NodeProgram) {
	for _, v := range views {
		for _, m := range sets.Nodes(v) {
			if report := reports[m.GetId()]; report.NodeReport != nil && !lists(views[0], m.GetId()) {
				all = append(all, &pb.NodeProgram{Node: nodeName(m.GetId(), false), Release: report.GetRelease(), NewestVersion: report.GetNewestVersion()})
			}
		}
	}
	return all
}
