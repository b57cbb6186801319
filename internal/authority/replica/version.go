package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/authority/controller"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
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

// checkVersion fails while the state is of a version at which this program does not serve. A leader ends that at once.
func (r *Replica) checkVersion() error {
	if v, oldest := r.version.Load(), r.versions().Program.Oldest; v != 0 && v < uint32(oldest) {
		return r.unavailable(fmt.Sprintf("has data of version %d, and serves once a leader has committed version %d: see `driftproof status`", v, oldest))
	}
	return nil
}

// clusterVersion is the highest version that this server knows the cluster to have reached.
func (r *Replica) clusterVersion() *pb.ClusterVersion {
	return &pb.ClusterVersion{Version: uint32(r.versions().Known()), Release: r.versions().Program.Release}
}

func (r *Replica) commitVersion(ctx context.Context, s *controller.RaftView, v *pb.ClusterVersion) error {
	return r.submit(ctx, s, &pb.Request{Body: &pb.Request_SetVersion{SetVersion: v}})
}

// raiseVersion acts on an operator's request. It takes turns with changes of the servers and of the sets,
// so that no node is added between the check and the commit.
func (a asked) raiseVersion(stamp uint64, to uint32) error {
	return a.inMemberTurn(stamp, func(ctx context.Context) error {
		s, now := a.raft.Load(), a.version.Load()
		switch {
		case to == now:
			return nil
		case to < now:
			return pb.Errorf(pb.Code_CODE_INVALID, "the cluster is at version %d, and cannot go back to %d", now, to)
		}
		programs, err := a.controller.Identify(ctx, s)
		if err != nil {
			return err
		}
		// A gateway said what it runs when it made its present link.
		obstacles := obstaclesTo(wire.ClusterVersion(to), append(programs, a.doors.programs()...))
		if len(obstacles) > 0 {
			return pb.Errorf(pb.Code_CODE_REFUSED, "the cluster stays at version %d, because not every node is known to support version %d: %s", now, to, strings.Join(obstacles, "; "))
		}
		if _, err := a.viewAs(s, (*state.Machine).CheckDoubtfulCursors); err != nil {
			return err
		}
		err = a.commitVersion(ctx, s, &pb.ClusterVersion{Version: to, Release: a.versions().Program.Release})
		if err != nil && ctx.Err() != nil {
			return a.unavailable("cannot commit to the log: see `driftproof status`")
		}
		return err
	})
}

// obstaclesTo names the nodes that are not known to support a version.
func obstaclesTo(to uint8, programs []*pb.NodeProgram) (obstacles []string) {
	for _, p := range programs {
		switch {
		case p.GetNewestVersion() == 0:
			obstacles = append(obstacles, p.GetNode()+" does not answer")
		case p.GetNewestVersion() < uint32(to):
			obstacles = append(obstacles, fmt.Sprintf("%s runs release %s", p.GetNode(), p.GetRelease()))
		}
	}
	return obstacles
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
