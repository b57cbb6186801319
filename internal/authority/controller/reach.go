package controller

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// A server finds out from its real work which sets it cannot serve: as the leader from its polls and its ledgers, and
// in any role from its reads. Each has connections of its own, and may be the only one that fails.
const (
	// A node says twice a second which updates of the ledger it has taken. undeliveredBeats also leaves time to dial it.
	undeliveredBeats = 25
	// The status waits longer, since a node that falls silent counts as answering until its poll has timed out.
	blameBeats = undeliveredBeats + 10
	// A node that left a read unanswered counts as silent for at least so many beats, since a small probe may pass where pages do not.
	silentBeats = 20
)

// delivery times the standstill of the ledger on its way to one node.
type delivery struct {
	// These belong to reconcile.
	offered, taken uint64
	beat           int64

	// stuckBeats counts the beats of the standstill, and blamedBeats those of them in which the node answered its polls.
	stuckBeats, blamedBeats atomic.Int64
}

func (d *delivery) restart() {
	d.stuckBeats.Store(0)
	d.blamedBeats.Store(0)
}

func (n *Node) measureDelivery(now int64) {
	d := &n.delivery
	if n.remote == nil || d.beat == now {
		return
	}
	offered, taken := n.remote.LedgerProgress()
	if taken != d.taken {
		d.restart()
	} else if offered != d.offered {
		d.stuckBeats.Add(1)
		if report := n.report.Load(); report != nil && report.NodeReport != nil {
			d.blamedBeats.Add(1)
		}
	}
	d.offered, d.taken, d.beat = offered, taken, now
}

func (n *Node) getsLedger() bool { return n.delivery.stuckBeats.Load() < undeliveredBeats }

// unserved returns the sets in which the nodes that answer the leader's polls, and get its ledger, are no majority.
func (c *Controller) unserved(views []sets.View, reports map[uint64]sets.Report) (ids []uint32) {
	fails := func(m *pb.SetMember) bool {
		report, asked := reports[m.GetId()]
		return asked && report.NodeReport == nil || !c.Nodes.Of(m).getsLedger()
	}
	lacksMost := func(nodes []*pb.SetMember) bool {
		return len(nodes) > 0 && 2*len(slices.DeleteFunc(slices.Clone(nodes), fails)) <= len(nodes)
	}
	for _, v := range views {
		if lacksMost(v.GetMembers()) || lacksMost(v.GetNext()) {
			ids = append(ids, uint32(v.ID))
		}
	}
	return ids
}

// describeDeliveries gives a reason for each node that answers the leader's polls, and yet does not get its ledger.
func (c *Controller) describeDeliveries(reports map[uint64]sets.Report) (reasons []string) {
	for _, n := range *c.managed.Load() {
		if reports[n.id].NodeReport != nil && n.delivery.blamedBeats.Load() >= blameBeats {
			reasons = append(reasons, fmt.Sprintf("storage node %d: does not hear from the leader which appends were accepted, and so cannot serve new events: "+
				"check the network from server %d for lost large packets and refused connections", n.id, c.cfg.ID))
		}
	}
	return reasons
}

// findUnreadable tells the doors of the sets whose nodes have all left this server's reads unanswered, so that they ask another server.
func (c *Controller) findUnreadable(views []sets.View) {
	var ids []uint32
	for _, v := range views {
		if nodes := sets.Nodes(v); len(nodes) > 0 && !slices.ContainsFunc(nodes, c.Nodes.mayAnswer) {
			ids = append(ids, uint32(v.ID))
		}
	}
	if !slices.Equal(ids, c.UnreadableSets()) {
		c.Nodes.unreadable.Store(&ids)
		c.server.Announce()
	}
}

func (ns *Nodes) mayAnswer(m *pb.SetMember) bool {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	n := ns.remote[m.GetId()]
	return n == nil || !n.silent.Load() && n.silentUntil.Load() <= ns.beats.Load()
}

// UnreadableSets returns those of which no node answers this server's reads.
func (c *Controller) UnreadableSets() []uint32 {
	if ids := c.Nodes.unreadable.Load(); ids != nil {
		return *ids
	}
	return nil
}
