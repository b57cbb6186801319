package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/authority/controller"
	"github.com/driftproof/driftproof/internal/health"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/monitor"
	"github.com/driftproof/driftproof/internal/zone"
)

// Appends stop if the leader's disk is full, or if it cannot reach a set or a door, though Raft finds nothing wrong with it.
const (
	// A door that has been blocked for doubtBeats does not count as reaching the set.
	doubtBeats = 5
	// roomMargin keeps the lead from moving among disks that are about equally full.
	roomMargin = 16 << 20

	checkFolderEvery = time.Second
)

// placeTeller returns what runs at each beat, and tells consensus how well each server is placed to lead. The ticks' obstacles follow from that too.
func (r *Replica) placeTeller() func() {
	var last controller.Placement
	return func() {
		p := r.controller.Placement()
		if len(p.Zones) == 0 { // a new leader has no state to go by for a moment
			p = controller.Placement{Preferred: last.Preferred}
		}
		places := r.places(p)
		r.commits.NoteObstacles(r.obstacles(places))
		r.node.SetPlaces(places, !slices.Equal(p.Preferred, last.Preferred))
		last = p
	}
}

// places has only the zones' ranks and this server's doors, unless it leads.
func (r *Replica) places(p controller.Placement) map[uint64]health.Place {
	s, places := r.raft.Load(), map[uint64]health.Place{}
	var reports map[uint64]sets.Report
	var doors []doorReach
	found := r.controller.LatestHealth()
	if found != nil {
		views, _ := r.viewSets(s) // with none, no server's space is known
		reports, doors = r.controller.LatestReports(views[:min(len(views), 1)]), r.doors.reach(s.Members, r.beats.Load())
	}
	for _, m := range s.Members {
		place := health.Place{Rank: zone.Rank(p.Zones[m.GetId()], p.Preferred), Space: spaceOf(reports[m.GetId()].NodeReport)}
		if i := slices.IndexFunc(doors, func(d doorReach) bool { return d.server == m.GetId() }); i >= 0 {
			place.Lacks, place.SaysReach = doors[i].blocked.Lasting(doubtBeats), doors[i].blocked != nil
		}
		places[m.GetId()] = place
	}
	own := places[r.cfg.ID]
	if found != nil {
		for _, set := range found.Unserved {
			own.Stops, own.Lacks = append(own.Stops, wire.SetID(set)), append(own.Lacks, wire.SetID(set))
		}
	}
	own.Doors, own.OldDoors = r.doors.served(s.Members, r.beats.Load())
	own.Overloaded = r.doors.hasOverloaded(r.beats.Load())
	places[r.cfg.ID] = own
	return places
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
