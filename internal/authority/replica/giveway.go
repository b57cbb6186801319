package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/health"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/monitor"
)

// Appends stop if the leader's disk is full, or if it cannot reach a set, though Raft finds nothing wrong with it.
const (
	// A door that has been blocked for doubtBeats does not count as reaching the set.
	doubtBeats = 5
	// roomMargin keeps the lead from moving among disks that are about equally full.
	roomMargin = 16 << 20

	checkFolderEvery = time.Second
)

// tellPlaces runs at each beat, and tells consensus how well each server is placed to lead.
func (r *Replica) tellPlaces() {
	s, places := r.raft.Load(), map[uint64]health.Place{}
	views, _ := r.viewSets(s) // with none, no server's space is known
	if sets := r.controller.LatestHealth(); sets != nil {
		reports := r.controller.LatestReports(views[:min(len(views), 1)])
		for _, m := range s.Members {
			places[m.GetId()] = health.Place{Space: spaceOf(reports[m.GetId()].NodeReport)}
		}
		for _, d := range r.doorsReach() {
			if p, member := places[d.server]; member {
				p.Lacks, p.SaysReach = d.blocked.Lasting(doubtBeats), d.blocked != nil
				p.Stops = slices.DeleteFunc(slices.Clone(p.Lacks), func(set wire.SetID) bool { return !slices.Contains(sets.Stopped, uint32(set)) })
				places[d.server] = p
			}
		}
	}
	r.node.SetPlaces(places, false)
}

func spaceOf(report *pb.NodeReport) health.Space {
	switch free := monitor.Unclaimed(report); {
	case report == nil:
		return health.SpaceUnknown
	case free < monitor.Reserve:
		return health.Full
	case free < monitor.Reserve+roomMargin:
		return health.Tight
	}
	return health.Roomy
}

// stopWithoutFolder ends a server whose data folder is gone. It could go on syncing its open files, but no restart would find them.
func (r *Replica) stopWithoutFolder() {
	if _, err := r.cfg.FS.Free(); errors.Is(err, fs.ErrNotExist) {
		r.fail(fmt.Errorf("the data folder has been deleted or moved while the server ran: %w", err))
	}
}
