package controller

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/authority/outlier"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

const (
	// A server that reads from a node asks it this often whether it is slow.
	askSpeedBeats = 5
	// A slow node is asked before a quick one only when that has this many more questions unanswered.
	slowLoad = 16
)

// nodeSpeed is what a server knows of another node's speed.
type nodeSpeed struct {
	// trips and judged are the leader's. A trip is that of a poll, with the time that the node's latest write took.
	trips  outlier.Trips
	judged atomic.Bool
	// byDisk says that the write was most of the latest trip that had one, so that distance does not explain it.
	byDisk atomic.Bool
	// said is the node's own word, from beat askedAt.
	said    atomic.Bool
	askedAt atomic.Int64
	asking  atomic.Bool
}

// note takes the outcome of a poll. A node that does not answer is down, which is not slow.
func (s *nodeSpeed) note(report *pb.NodeReport, took time.Duration) {
	if report == nil {
		s.trips.Clear()
		return
	}
	write := time.Duration(report.GetWriteMicros()) * time.Microsecond
	if s.trips.Add(took + write); write > 0 {
		s.byDisk.Store(write > 2*took)
	}
}

// judgeNodes compares the nodes of each set that is not on the servers. Only the leader does this.
func (c *Controller) judgeNodes(views []sets.View) {
	for _, v := range views {
		if v.OnServers || v.Removed() {
			continue
		}
		var nodes []*Node
		var group []outlier.Speed
		var were []string
		for _, m := range sets.Nodes(v) {
			n := c.Nodes.Of(m)
			if speed, known := n.speed.trips.Speed(n.addr); known {
				group = append(group, speed)
			}
			if nodes = append(nodes, n); n.speed.judged.Load() {
				were = append(were, n.addr)
			}
		}
		slow := outlier.Slow(group, were)
		for _, n := range nodes {
			if is := slices.Contains(slow, n.addr); !n.speed.judged.Swap(is) && is {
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
