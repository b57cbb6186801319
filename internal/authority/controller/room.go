package controller

import (
	"slices"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/monitor"
)

// sizeOf returns what a copy of a set takes on a disk.
func sizeOf(v sets.View, reports map[uint64]sets.Report) (size uint64) {
	for _, m := range v.GetMembers() {
		size = max(size, bytesOf(reports[m.GetId()].Of(v.ID)))
	}
	return size
}

func bytesOf(own *pb.SetReport) uint64 {
	return own.GetRunBytes() - own.GetArchivedBytes() + own.GetUnsortedBytes()
}

// roomOf returns the space that a node will have free once it has copied the sets that it is joining.
func roomOf(node uint64, views []sets.View, reports map[uint64]sets.Report) uint64 {
	free := monitor.Unclaimed(reports[node].NodeReport)
	for _, v := range views {
		if sets.Lists(v, node) && sets.Find(v.GetMembers(), node) == nil {
			size := sizeOf(v, reports)
			free -= min(free, size-min(size, bytesOf(reports[node].Of(v.ID))))
		}
	}
	return free
}

// CheckRemoval refuses to remove a voter if the full disks of the rest would then stop appends.
func (c *Controller) CheckRemoval(id uint64) error {
	s := c.server.Raft()
	views, err := c.viewSets(s)
	if err != nil {
		return err
	}
	return checkRest(id, votersOf(s), c.LatestReports(views))
}

// checkRest never refuses to remove a server that is full itself, since that leaves the cluster no worse off.
func checkRest(id uint64, voters []*pb.SetMember, reports map[uint64]sets.Report) error {
	var full []uint64
	working := 0
	for _, m := range voters {
		switch report, asked := reports[m.GetId()]; {
		case report.NodeReport != nil && monitor.Unclaimed(report.NodeReport) < monitor.Reserve:
			full = append(full, m.GetId())
		case m.GetId() != id && (report.NodeReport != nil || !asked):
			working++
		}
	}
	if len(full) == 0 || slices.Contains(full, id) || sets.Find(voters, id) == nil || 2*working > len(voters)-1 {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_REFUSED, "server %d was not removed, because the rest would have no working majority (server %d %s): add space, or remove that server first",
		id, full[0], monitor.LacksReserve)
}

// worthCutting is the least of events for which a window is cut early.
const worthCutting = 16 << 20

// needsEarlyCut reports whether a set's open window will soon stop its appends. Its events count at their full size until they are
// in a run, where they may take far less. So it is cut once they count for half of the room that a majority has beside its reserve.
func needsEarlyCut(v sets.View, reports map[uint64]sets.Report) bool {
	roomy := slices.DeleteFunc(sets.Nodes(v), func(m *pb.SetMember) bool {
		r := reports[m.GetId()]
		own := r.Of(v.ID)
		return own == nil || own.GetUnsortedWindows() == 0 && monitor.Unclaimed(r.NodeReport) < monitor.Reserve+own.GetUnsortedBytes()
	})
	worthIt := slices.ContainsFunc(sets.Nodes(v), func(m *pb.SetMember) bool {
		own := reports[m.GetId()].Of(v.ID)
		return own.GetUnsortedWindows() == 0 && own.GetHeld() > v.GetSealed() && own.GetUnsortedBytes() >= worthCutting
	})
	return len(v.Cuts) == 0 && worthIt && !sets.QuorumOf(v).Met(sets.Receipts(roomy))
}

// NeedsEarlyCut reports whether this server leads, and any set needs that.
func (c *Controller) NeedsEarlyCut(s *RaftView) bool {
	if !s.Leading {
		return false
	}
	views, _ := c.viewSets(s) // or else there are none
	reports := c.LatestReports(views)
	return slices.ContainsFunc(views, func(v sets.View) bool { return needsEarlyCut(v, reports) })
}
