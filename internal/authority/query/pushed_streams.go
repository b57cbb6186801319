package query

import (
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// pushedStreams knows of which streams a reader may hold pushed pages. It goes by a hash of their ids, so it may say that of others too.
type pushedStreams [1 << filterBits]struct {
	pushes atomic.Int32
	// keptUntil is the clock.Instant at which the pages of those that have ended are too old.
	keptUntil atomic.Int64
}

// begin notes a push until end is called.
func (p *pushedStreams) begin(id wire.ShardID, c clock.Clock) (end func()) {
	s := &p[filterOf(id)]
	s.pushes.Add(1)
	return func() {
		s.keptUntil.Store(int64(c.Now().Add(wire.PushKept)))
		s.pushes.Add(-1)
	}
}

func (p *pushedStreams) has(id wire.ShardID, now clock.Instant) bool {
	s := &p[filterOf(id)]
	return s.pushes.Load() > 0 || now < clock.Instant(s.keptUntil.Load())
}
