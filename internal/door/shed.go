package door

import (
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// load measures bytes of appends a second.
type load struct {
	taken atomic.Uint64 // since the last call of update
	rate  uint64        // guarded by Door.mu
}

// update is called once a second. Each second counts as much as all before it.
func (l *load) update() { l.rate = (l.rate + l.taken.Swap(0)) / 2 }

// shed sends the connection that is nearest to the load that the leader asks for to another door. One of under a quarter
// of that is not worth a move, and one of over one and a half times would do little but make the other door the busy one.
// A connection is asked only once, since its client may be unable to move.
func (d *Door) shed(s *pb.Shed) {
	d.mu.Lock()
	defer d.mu.Unlock()
	want := s.GetBytesPerSecond()
	miss := func(c *conn) uint64 { return max(c.load.rate, want) - min(c.load.rate, want) }
	var best *conn
	for c := range d.conns {
		if c.welcomed && !c.askedToMove && want/4 < c.load.rate && c.load.rate < want*3/2 && (best == nil || miss(c) < miss(best)) {
			best = c
		}
	}
	if best == nil {
		return
	}
	w := d.currentWelcome()
	w.MoveTo, best.askedToMove = s.GetTo(), true
	best.sendWelcome(w, wire.AppendMessage(nil, w))
	d.cfg.Logger.Info("a busy client is sent to a door with less load", "client", best.raw.RemoteAddr(), "to", s.GetTo(), "bytes_per_s", best.load.rate)
}
