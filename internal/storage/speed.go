package storage

import (
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A write says something of the disk's speed for this long.
const writeCountsFor = time.Second

// A read or a write that takes this long has the node go on timing its disk with writes of its own, until one is quicker.
// A set that takes no appends has no other writes, and reads come and go with the node's turn.
const doubtfulAfter = 100 * time.Millisecond

// speed has what a server needs to compare a node with its peers, and what that has found.
// A slow node takes its turn at all work last, and its peers do not wait for it.
type speed struct {
	wroteAt, writeTook atomic.Int64
	slow, doubtful     atomic.Bool
}

// noteWrite follows the sync of a write to a bundle log.
func (n *Node) noteWrite(began clock.Instant) {
	now := n.cfg.Clock.Now()
	n.Writes.Observe(now.Sub(began), 1)
	n.speed.writeTook.Store(int64(now.Sub(began)))
	n.speed.wroteAt.Store(int64(now))
	n.speed.doubtful.Store(now.Sub(began) >= doubtfulAfter)
}

func (s *speed) report(to *pb.NodeReport, now clock.Instant) {
	if to.Slow = s.slow.Load(); now.Sub(clock.Instant(s.wroteAt.Load())) < writeCountsFor {
		to.WriteMicros = time.Duration(s.writeTook.Load()).Microseconds()
	}
}

// spared returns the node whose turn comes last, as this one sees it.
func (s *set) spared(state *pb.SetState) uint64 {
	if s.node.speed.slow.Load() {
		return s.cfg.ID
	}
	return state.GetSpared()
}
