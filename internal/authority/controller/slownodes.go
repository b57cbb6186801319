package controller

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/health"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

const (
	// A server that reads from a node asks it this often whether it is slow.
	askSpeedBeats = 5
	// A node is asked before a nearer one only when that has farLoad more questions unanswered for each step. A slow one comes after the farthest.
	farLoad  = 8
	slowLoad = farLoad * 2 * transport.MostRemote
)

// nodeSpeed is what a server knows of another node's speed.
type nodeSpeed struct {
	// These three are the leader's. delay is that of the last poll, with the time that the node's latest write took, until
	// judgeNodes takes it. It is negative if the node did not answer, for one that is down is not slow.
	delay  atomic.Int64
	meter  health.Meter
	judged atomic.Bool
	// byDisk says that the write was most of the latest delay that had one, so that the network is not to blame.
	byDisk atomic.Bool
	// said is the node's own word, and remoteness goes by its zone. Both are from beat askedAt.
	remoteness atomic.Int32
	said       atomic.Bool
	askedAt    atomic.Int64
	asking     atomic.Bool
}

// noteSpeed takes the outcome of a poll.
func (c *Controller) noteSpeed(n *Node, report *pb.NodeReport, took time.Duration) {
	if report == nil {
		n.speed.delay.Store(-1)
		return
	}
	c.cfg.Net.NoteTrip(n.id, took)
	delay, write := health.Delay(took, c.cfg.Net.Distance(n.id)), time.Duration(report.GetWriteMicros())*time.Microsecond
	if n.speed.delay.Store(int64(delay + write)); write > 0 {
		n.speed.byDisk.Store(write > 2*delay)
	}
}

// judgeNodes compares the nodes of each set that is not on the servers. Only the leader does this.
func (c *Controller) judgeNodes(views []sets.View) {
	for _, v := range views {
		if v.OnServers || v.Removed() {
			continue
		}
		var nodes []*Node
		var group []*health.Meter
		for _, m := range sets.Nodes(v) {
			n := c.Nodes.Of(m)
			if delay := time.Duration(n.speed.delay.Swap(0)); delay < 0 {
				n.speed.meter = health.Meter{}
			} else if delay > 0 {
				n.speed.meter.Add(delay)
			}
			nodes, group = append(nodes, n), append(group, &n.speed.meter)
		}
		health.Compare(group)
		for _, n := range nodes {
			if is := n.speed.meter.Slow(); !n.speed.judged.Swap(is) && is {
				c.cfg.Logger.Info("work leaves a storage node that is much slower than its peers", "node", n.id, "set", v.ID)
			}
		}
	}
}

// isSlow returns what this server tells a node that it manages.
func (c *Controller) isSlow(n *Node) bool {
	if n == c.Nodes.own {
		return c.server.Raft().Slow
	}
	return n.speed.judged.Load()
}

// SlowNodes names the storage nodes that this server, as the leader, has found to be slow.
func (c *Controller) SlowNodes() (names []string) {
	for _, n := range *c.managed.Load() {
		if n.speed.judged.Load() {
			names = append(names, fmt.Sprint("storage node ", n.id))
		}
	}
	return names
}

// SlowDisks gives a reason for each of the SlowNodes that is slow because of its disk.
func (c *Controller) SlowDisks() (reasons []string) {
	for _, n := range *c.managed.Load() {
		if n.speed.judged.Load() && n.speed.byDisk.Load() {
			reasons = append(reasons, fmt.Sprintf("storage node %d: is much slower than its peers: check its disk", n.id))
		}
	}
	return reasons
}
