package replica

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// A server that reads from a node asks it this often whether it is slow.
	askSpeedBeats = 5
	// A slow node is asked before a quick one only when that has this many more questions unanswered.
	slowBurden = 16
)

// nodeSpeed is what a server knows of another node's speed.
type nodeSpeed struct {
	// trips and judged are the leader's. A trip is that of a poll, with the time that the node's latest write took.
	trips  trips
	judged atomic.Bool
	// said is the node's own word, from beat askedAt.
	said    atomic.Bool
	askedAt atomic.Int64
	asking  atomic.Bool
}

// note takes the outcome of a poll. A node that does not answer is down, which is not slow.
func (s *nodeSpeed) note(report *pb.NodeReport, took time.Duration) {
	if report == nil {
		s.trips.clear()
	} else {
		s.trips.add(took + time.Duration(report.GetWriteMicros())*time.Microsecond)
	}
}

// judgeNodes compares the nodes of each set that is not on the servers. Only the leader does this.
func (r *Replica) judgeNodes(views []sets.View) {
	for _, v := range views {
		if v.OnServers || v.Removed() {
			continue
		}
		var nodes []*storageNode
		var group []peerSpeed
		var were []string
		for _, m := range sets.Nodes(v) {
			n := r.storageNode(m)
			if speed, known := n.speed.trips.speed(n.addr); known {
				group = append(group, speed)
			}
			if nodes = append(nodes, n); n.speed.judged.Load() {
				were = append(were, n.addr)
			}
		}
		slow := slowAmong(group, were)
		for _, n := range nodes {
			if is := slices.Contains(slow, n.addr); !n.speed.judged.Swap(is) && is {
				r.cfg.Logger.Info("work leaves a storage node that is much slower than its peers", "node", n.id, "set", v.ID)
			}
		}
	}
}

// isSlow returns what this server tells a node that it feeds.
func (r *Replica) isSlow(n *storageNode) bool {
	if n == r.nodes.own {
		return r.standing.Load().Slow
	}
	return n.speed.judged.Load()
}

// learnSpeed asks a node whether it is slow, unless that was done lately. It does not wait for the answer.
func (r *Replica) learnSpeed(n *storageNode) {
	if r.beats.Load() < n.speed.askedAt.Load()+askSpeedBeats || n.speed.asking.Swap(true) {
		return
	}
	go func() {
		defer n.speed.asking.Store(false)
		ctx, cancel := clock.WithTimeout(n.ctx, r.cfg.Clock, reportTimeout)
		defer cancel()
		if report, err := n.Report(ctx); err == nil {
			n.speed.said.Store(report.GetSlow())
		}
		n.speed.askedAt.Store(r.beats.Load())
	}()
}

// burden orders the nodes that a reader could ask.
func (n *storageNode) burden() int32 {
	if n.speed.said.Load() {
		return n.questions.Load() + slowBurden
	}
	return n.questions.Load()
}

// describeSlow names this server if it is slow. The leader also names the slow storage nodes and doors.
func (r *Replica) describeSlow(v consensus.View) (names []string) {
	if v.Slow {
		names = append(names, fmt.Sprint("server ", r.cfg.ID))
	}
	if !v.Leading {
		return names
	}
	for _, n := range *r.nodes.fed.Load() {
		if n.speed.judged.Load() {
			names = append(names, fmt.Sprint("storage node ", n.id))
		}
	}
	r.doors.mu.RLock()
	defer r.doors.mu.RUnlock()
	for _, addr := range r.doors.slow {
		names = append(names, "the door at "+addr)
	}
	return names
}
