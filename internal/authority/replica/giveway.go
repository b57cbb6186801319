package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/authority/controller"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/monitor"
)

// Appends stop if the leader's disk is full, or if it cannot reach a set, though Raft finds nothing wrong with it.
// It then hands over, but only to a server that is strictly better placed. So nothing moves when all are alike.
const (
	// A door that has been blocked for doubtBeats does not count as reaching the set.
	doubtBeats = 5
	// Another server must be better placed for this many beats in a row. For a set, that leaves its door time to try new connections.
	fullBeats, cutBeats = 10, 30
	// roomMargin keeps the lead from moving among disks that are about equally full.
	roomMargin = 16 << 20

	checkFolderEvery = time.Second
)

// wayGiver returns what runs at each beat.
func (r *Replica) wayGiver() func() {
	var full, cut int
	return func() {
		s, health := r.raft.Load(), r.controller.LatestHealth()
		var roomy, reaching []uint64
		if s.Leading && health != nil && (r.diskFull() || len(health.Stopped) > 0) {
			roomy = r.roomyVoters(s)
			reaching = slices.DeleteFunc(reachMore(r.cfg.ID, r.doorsReach(), health.Stopped), func(id uint64) bool { return !slices.Contains(roomy, id) })
		}
		if full++; !r.diskFull() || len(roomy) == 0 {
			full = 0
		}
		if cut++; len(reaching) == 0 {
			cut = 0
		}
		switch {
		case cut >= cutBeats:
			r.node.GiveWay(reaching, "it cannot reach a storage set that another server reaches")
		case full >= fullBeats:
			r.node.GiveWay(roomy, "it is short of disk space, and other servers are not")
		}
	}
}

func (r *Replica) roomyVoters(s *controller.RaftView) []uint64 {
	views, err := r.viewSets(s)
	if err != nil {
		return nil
	}
	var voters []uint64
	for _, m := range s.Members {
		if !m.GetLearner() {
			voters = append(voters, m.GetId())
		}
	}
	return withRoom(voters, r.controller.LatestReports(views))
}

// withRoom returns the voters with disk space to spare, or none if so many are full that doors would refuse appends under any leader.
func withRoom(voters []uint64, reports map[uint64]sets.Report) (roomy []uint64) {
	full := 0
	for _, id := range voters {
		switch report := reports[id].NodeReport; {
		case report == nil:
		case monitor.Unclaimed(report) < monitor.Reserve:
			full++
		case monitor.Unclaimed(report) >= monitor.Reserve+roomMargin:
			roomy = append(roomy, id)
		}
	}
	if 2*full >= len(voters) {
		return nil
	}
	return roomy
}

// reachMore returns the servers that reach all the sets that the leader does, and also a stopped one that it does not.
// The leader goes by its own door too, so that all are measured alike.
func reachMore(leader uint64, doors []doorReach, stopped []uint32) (better []uint64) {
	i := slices.IndexFunc(doors, func(d doorReach) bool { return d.server == leader })
	if i < 0 {
		return nil
	}
	lacked := doors[i].blocked.Lasting(doubtBeats)
	for _, d := range doors {
		theirs := d.blocked.Lasting(doubtBeats)
		gains := func(set wire.SetID) bool {
			return slices.Contains(stopped, uint32(set)) && !slices.Contains(theirs, set)
		}
		loses := func(set wire.SetID) bool { return !slices.Contains(lacked, set) }
		if d.server != 0 && d.blocked != nil && slices.ContainsFunc(lacked, gains) && !slices.ContainsFunc(theirs, loses) {
			better = append(better, d.server)
		}
	}
	return better
}

// stopWithoutFolder ends a server whose data folder is gone. It could go on syncing its open files, but no restart would find them.
func (r *Replica) stopWithoutFolder() {
	if _, err := r.cfg.FS.Free(); errors.Is(err, fs.ErrNotExist) {
		r.fail(fmt.Errorf("the data folder has been deleted or moved while the server ran: %w", err))
	}
}
