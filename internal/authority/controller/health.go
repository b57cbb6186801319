package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/metrics"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/monitor"
)

// Health is what the nodes' reports show.
type Health struct {
	Judged  bool // or else there were no reports, and it has only what the state says of the sets
	Sets    []*pb.StorageSet
	Full    []uint32 // the sets with no majority that has disk space
	Stopped []uint32 // those, and the others that cannot take their shards' appends
	Reasons []string // about sets, and about nodes that are not servers
	// Unserved are the sets of which the leader's polls or its ledger reach no majority.
	Unserved []uint32
	// Spare says for each of Sets how many more of its nodes may fail, whichever they are.
	Spare []int
	// MergeBacklogs is by set, or nil.
	MergeBacklogs []uint32
	// Zones counts those that have a server or a storage node. Preferred are the leader's.
	Zones     int
	Preferred []string
	// Programs is set only for a status.
	Programs []*pb.NodeProgram
}

func judgeSets(views []sets.View, voters []*pb.SetMember, reports map[uint64]sets.Report) *Health {
	h := &Health{Judged: true, Sets: sets.Describe(views), MergeBacklogs: sets.MergeBacklogs(views, reports)}
	for i, v := range views {
		set := h.Sets[i]
		var answering, roomy, storing []*pb.SetMember
		for j, m := range sets.Nodes(v) {
			node, report := set.Nodes[j], reports[m.GetId()]
			node.Problem, node.DiskFreeBytes = v.Trouble(m, report), monitor.Unclaimed(report.NodeReport)
			node.SealedBytes, node.SealedEvents = report.Of(v.ID).GetRunBytes(), report.Of(v.ID).GetRunEvents()
			// A new leader does not give up on a node before it has asked.
			if _, asked := reports[m.GetId()]; report.NodeReport != nil || !asked || report.Unknown {
				if answering = append(answering, m); !v.CannotStore(report) {
					storing = append(storing, m)
				}
			}
			if report.NodeReport != nil && node.DiskFreeBytes < monitor.Reserve {
				node.Problem = monitor.SpaceProblem(report.GetProblem())
			} else {
				roomy = append(roomy, m)
			}
			if node.Problem != "" && !sets.Lists(views[0], m.GetId()) {
				h.Reasons = append(h.Reasons, fmt.Sprintf("storage node %d of set %d: %s", m.GetId(), v.ID, node.Problem))
			}
		}
		h.Spare = append(h.Spare, spareNodes(v, set, reports))
		switch q := sets.QuorumOf(v); {
		case !v.OnServers && !q.Met(sets.Receipts(answering)):
			if set.Problem = sets.NoMajority; v.Drained {
				set.Problem = sets.Unreadable
			}
		case !v.OnServers && !v.Drained && !q.Met(sets.Receipts(roomy)):
			set.Problem, h.Full = sets.NoSpace, append(h.Full, uint32(v.ID))
		case !v.OnServers && !v.Drained && !q.Met(sets.Receipts(storing)):
			// Doors are not told, and so keep trying: a node may need a write to find that its disk works again.
			set.Problem = sets.NoMajority
			h.Reasons = append(h.Reasons, fmt.Sprintf("set %d: %s", v.ID, set.Problem))
			continue
		case v.Backlogged && v.Slots > 0 && h.Spare[i] < 0:
			// Sound nodes work off a backlog in seconds. Doors need not be told, since the state machine refuses their bundles.
			set.Problem = sets.CannotSeal
			h.Reasons = append(h.Reasons, fmt.Sprintf("set %d: %s", v.ID, set.Problem))
			continue
		case len(v.GetNext()) > 0 || v.OnServers && !sets.SameNodes(v.GetMembers(), voters):
			set.Problem = v.DescribeChange(reports)
		default:
			continue
		}
		if sets.Stopped(set) {
			h.Stopped = append(h.Stopped, set.GetId())
		}
		h.Reasons = append(h.Reasons, fmt.Sprintf("set %d: %s", v.ID, set.Problem))
	}
	return h
}

// spareNodes goes by the rule for appends, which need a majority of the members and one of the next members.
// A node that is joining stores bundles while it copies. It is negative if a majority is already lost.
func spareNodes(v sets.View, set *pb.StorageSet, reports map[uint64]sets.Report) int {
	counts := map[uint64]bool{}
	for i, m := range sets.Nodes(v) {
		node, r := set.Nodes[i], reports[m.GetId()]
		counts[m.GetId()] = node.GetProblem() == "" || node.GetRole() == pb.NodeJoining && node.GetProblem() != monitor.LacksReserve && v.OnlyCopies(m, r)
	}
	beyondMajority := func(list []*pb.SetMember) int {
		return len(slices.DeleteFunc(slices.Clone(list), func(m *pb.SetMember) bool { return !counts[m.GetId()] })) - (len(list)/2 + 1)
	}
	return min(beyondMajority(v.GetMembers()), beyondMajority(sets.Target(v)))
}

// isNewsAfter reports whether doors must be told. old may be nil.
func (h *Health) isNewsAfter(old *Health) bool {
	old = cmp.Or(old, new(Health))
	return !slices.Equal(old.Full, h.Full) || !slices.Equal(old.Stopped, h.Stopped) || !slices.Equal(old.MergeBacklogs, h.MergeBacklogs) ||
		!slices.Equal(old.Unserved, h.Unserved)
}

// LatestHealth returns what the leader's last polls showed. It is nil on any other server.
func (c *Controller) LatestHealth() *Health { return c.health.Load() }

// FreshHealth has the leader ask the nodes. Another server describes the sets as its state has them.
func (c *Controller) FreshHealth(ctx context.Context) Health {
	s := c.server.Raft()
	if s.Leading {
		if found, err := c.pollAfresh(ctx); err == nil {
			health := judgeSets(found.views, votersOf(s), found.reports)
			health.Reasons = slices.Concat(c.describeDeliveries(found.reports), health.Reasons, describeTurns(s.Members, found.views[0]))
			_, _ = c.server.ViewAs(s, func(m *state.Machine) error {
				if why := m.SetsAwaited(); why != "" {
					health.Reasons = append(health.Reasons, why)
				}
				return nil
			})
			health.Programs = storagePrograms(found.views, found.reports)
			c.Placement().updated(found.views, found.reports).describe(health, found.views)
			return *health
		}
	}
	views, _ := c.viewSets(s) // with no state there are none to tell
	health := Health{Sets: sets.Describe(views)}
	c.Placement().describe(&health, views)
	return health
}

// Collect gives the figures that only the leader has, since it polls every node.
func (h *Health) Collect(m metrics.Sink) {
	m.Gauge("zones", "Named zones that have a server or a storage node.", float64(h.Zones))
	for i, set := range h.Sets {
		id := fmt.Sprint(set.GetId())
		whole, bytes := 0, uint64(0)
		for _, node := range set.GetNodes() {
			if bytes = max(bytes, node.GetSealedBytes()); node.GetProblem() == "" {
				whole++
			}
		}
		m.Gauge("set_nodes", "Nodes that a storage set lists. Only the leader reports on sets.", float64(len(set.GetNodes())), "set", id)
		m.Gauge("set_nodes_well", "Those of a set's nodes that are whole and working copies.", float64(whole), "set", id)
		if h.Judged {
			m.Gauge("set_spare_nodes", "How many more of a set's nodes may fail before it loses a majority.", float64(max(h.Spare[i], 0)), "set", id)
		}
		m.Gauge("set_needed_zones", "Zones whose loss would leave a set without a majority.", float64(len(set.GetNeededZones())), "set", id)
		m.Gauge("set_slots", "How many of the 256 slots send their appends to a set.", float64(set.GetSlots()), "set", id)
		m.Gauge("set_sealed_bytes", "Size of one copy of a set's sealed history.", float64(bytes), "set", id)
		m.Flag("set_stopped", "1 if a set cannot take its shards' appends, for lack of working nodes or of disk space.", sets.Stopped(set), "set", id)
	}
}
