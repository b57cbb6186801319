package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/metrics"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/monitor"
)

// setsHealth is what the nodes' reports show.
type setsHealth struct {
	judged  bool // or else there were no reports, and it has only what the state says of the sets
	sets    []*pb.StorageSet
	full    []uint32 // the sets with no majority that has disk space
	stopped []uint32 // those, and the others that cannot take their shards' appends
	reasons []string // about sets, and about nodes that are not servers
	// programs is set only for a status.
	programs []*pb.NodeProgram
}

func judgeSets(views []sets.View, voters []*pb.SetMember, reports map[uint64]sets.Report) *setsHealth {
	h := &setsHealth{judged: true, sets: sets.Describe(views)}
	for i, v := range views {
		set := h.sets[i]
		var answering, roomy []*pb.SetMember
		for j, m := range sets.Nodes(v) {
			node, report := set.Nodes[j], reports[m.GetId()]
			node.Problem, node.DiskFreeBytes = v.Trouble(m, report), monitor.Unclaimed(report.NodeReport)
			node.SealedBytes, node.SealedEvents = report.Of(v.ID).GetRunBytes(), report.Of(v.ID).GetRunEvents()
			// A new leader does not give up on a node before it has asked.
			if _, asked := reports[m.GetId()]; report.NodeReport != nil || !asked {
				answering = append(answering, m)
			}
			if report.NodeReport != nil && node.DiskFreeBytes < monitor.Reserve {
				node.Problem = monitor.LacksReserve
			} else {
				roomy = append(roomy, m)
			}
			if node.Problem != "" && !lists(views[0], m.GetId()) {
				h.reasons = append(h.reasons, fmt.Sprintf("storage node %d of set %d: %s", m.GetId(), v.ID, node.Problem))
			}
		}
		switch q := sets.QuorumOf(v); {
		case !v.OnServers && !q.Met(sets.Receipts(answering)):
			if set.Problem = sets.NoMajority; v.Drained {
				set.Problem = sets.Unreadable
			}
		case !v.OnServers && !v.Drained && !q.Met(sets.Receipts(roomy)):
			set.Problem, h.full = sets.NoSpace, append(h.full, uint32(v.ID))
		case len(v.GetNext()) > 0 || v.OnServers && !sets.SameNodes(v.GetMembers(), voters):
			set.Problem = v.DescribeChange(reports)
		default:
			continue
		}
		if sets.Stopped(set) {
			h.stopped = append(h.stopped, set.GetId())
		}
		h.reasons = append(h.reasons, fmt.Sprintf("set %d: %s", v.ID, set.Problem))
	}
	return h
}

// isNewsAfter reports whether doors must be told. old may be nil.
func (h *setsHealth) isNewsAfter(old *setsHealth) bool {
	old = cmp.Or(old, new(setsHealth))
	return !slices.Equal(old.full, h.full) || !slices.Equal(old.stopped, h.stopped)
}

// presentHealth has the leader ask the nodes. Another server describes the sets as its state has them.
func (r *Replica) presentHealth(ctx context.Context) setsHealth {
	s := r.standing.Load()
	if s.Leading {
		if found, err := r.inquire(ctx); err == nil {
			health := judgeSets(found.views, votersOf(s), found.reports)
			health.programs = storagePrograms(found.views, found.reports)
			return *health
		}
	}
	views, _ := r.viewSets(s) // with no state there are none to tell
	return setsHealth{sets: sets.Describe(views)}
}

// report gives the figures that only the leader has, since it polls every node.
func (h *setsHealth) report(m metrics.Sink) {
	for _, set := range h.sets {
		id := fmt.Sprint(set.GetId())
		whole, bytes := 0, uint64(0)
		for _, node := range set.GetNodes() {
			if bytes = max(bytes, node.GetSealedBytes()); node.GetProblem() == "" {
				whole++
			}
		}
		m.Gauge("set_nodes", "Nodes that a storage set lists. Only the leader reports on sets.", float64(len(set.GetNodes())), "set", id)
		m.Gauge("set_nodes_well", "Those of a set's nodes that are whole and working copies.", float64(whole), "set", id)
		m.Gauge("set_slots", "How many of the 256 slots send their appends to a set.", float64(set.GetSlots()), "set", id)
		m.Gauge("set_sealed_bytes", "Size of one copy of a set's sealed history.", float64(bytes), "set", id)
		m.Flag("set_stopped", "1 if a set cannot take its shards' appends, for lack of nodes or of disk space.", sets.Stopped(set), "set", id)
	}
}
