package web

import (
	"bytes"
	"sync"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// freeReplyBytes is the size up to which a reply is not counted, since it takes no more than its call does.
const freeReplyBytes = 2 << 10

var noRoomForReply = wire.Failure(pb.Code_CODE_UNAVAILABLE,
	"the door holds too many replies that their callers have not read: read them and ask again, ask for less at once, or add a gateway")

// heldReply counts one reply in the door's budget, before it is copied and again before it is decoded.
type heldReply struct {
	budget      *pageBudget
	conn        *connUse
	indivisible bool // asking again would not make it smaller

	mu                sync.Mutex
	cost              int64
	dropped, released bool
}

// keep returns a copy of a coded reply, or what its caller gets instead.
func (r *heldReply) keep(coded []byte) []byte {
	if len(coded) <= freeReplyBytes || r.take(int64(2*len(coded))) {
		return bytes.Clone(coded)
	}
	return insteadOf(coded)
}

// admitItems returns a reply that was kept, or what its caller gets instead.
func (r *heldReply) admitItems(coded []byte) []byte {
	if !r.isCounted() || r.take(int64(wire.CodedItemCost(coded, (*pb.Response)(nil).ProtoReflect().Descriptor()))) {
		return coded
	}
	r.release()
	return insteadOf(coded)
}

// insteadOf never refuses a session's update, which may confirm a renewal.
func insteadOf(coded []byte) []byte {
	if short := wire.ShortenUpdate(coded); short != nil {
		return short
	}
	return noRoomForReply
}

func (r *heldReply) take(cost int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.released {
		return false
	}
	if r.dropped = !r.budget.take(cost, r.conn.replyBytes.Load()-r.cost, r.indivisible); !r.dropped {
		r.cost += cost
		r.conn.replyBytes.Add(cost)
	}
	return !r.dropped
}

func (r *heldReply) isCounted() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.cost > 0
}

func (r *heldReply) wasDropped() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.dropped
}

// release ends the count. A reply that comes later is not kept.
func (r *heldReply) release() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.budget.used.Add(-r.cost)
	r.conn.replyBytes.Add(-r.cost)
	r.cost, r.released = 0, true
}
