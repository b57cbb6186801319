package query

import (
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// Push is what a call may send unasked, as wire/push.go describes. It is nil for a call that gets one reply.
type Push struct {
	room  atomic.Int64 // in bytes; the page that uses it up may pass it
	freed wake.Bell
	pages uint64
}

// NewPush returns nil if there is no room.
func NewPush(room uint32) *Push {
	if room == 0 {
		return nil
	}
	p := &Push{freed: wake.NewBell()}
	p.room.Store(int64(room))
	return p
}

// Allow adds room.
func (p *Push) Allow(bytes uint32) {
	if p != nil {
		p.room.Add(int64(bytes))
		p.freed.Ring()
	}
}

// Began reports whether a page has been pushed. The call must then end with wire.ErrPushEnded.
func (p *Push) Began() bool { return p != nil && p.pages > 0 }

// stamp begins the response for a page. A first page that no more would follow is a plain reply.
func (p *Push) stamp(b []byte, bytes int, more bool) []byte {
	if p == nil || !more && !p.Began() {
		return b
	}
	const overhead = 64
	p.pages++
	p.room.Add(-int64(bytes + overhead))
	return wire.AppendPushed(b, p.pages, bytes+overhead)
}

// awaitRoom reports whether a push can go on. A page that had to wait for its reader is as fresh as one that is asked for.
func (a Call) awaitRoom() bool {
	if !a.push.Began() || a.push.room.Load() > 0 {
		return a.push.Began()
	}
	ctx, cancel := clock.WithTimeout(a.ctx, a.cfg.Clock, wire.PushPatience)
	defer cancel()
	for a.push.room.Load() <= 0 {
		if !a.push.freed.Wait(ctx) {
			return false
		}
	}
	return a.isEarly || a.server.Barrier(a.ctx) == nil
}
