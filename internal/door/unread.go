package door

import (
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A page stays in a connection's outbox until the client has read it. Once all such pages come to roomyUnread, a connection
// with anything unread gets no more, and the others get small ones. So readers that are stuck slow the others, and do not stop them.
// Pages that were asked for before then, or that hold a large event, must fit in maxAllUnread.
const (
	roomyUnread, maxAllUnread = 128 << 20, 256 << 20
	smallPageBytes            = 32 << 10
)

// unreadPages estimates what a door's clients have yet to read. It errs high by what they have read since the last recount.
type unreadPages struct {
	bytes atomic.Int64

	mu       sync.Mutex
	outboxes map[*wire.Outbox]struct{} // those that may hold a page
}

func (u *unreadPages) isShort() bool { return u.bytes.Load() >= roomyUnread }

// isBehind reports whether a connection must read what it has before it gets another page.
func (u *unreadPages) isBehind(out *wire.Outbox) bool {
	return out.Queued() >= pageBacklog || u.isShort() && out.Unwritten() >= smallPageBytes
}

// send sends a page or another large reply, or else a refusal, and reports which. A session's update is shortened, and never refused.
func (u *unreadPages) send(out *wire.Outbox, id uint64, page []byte) (sent bool) {
	if u.isBehind(out) || len(page) > 2*smallPageBytes && u.bytes.Load() >= maxAllUnread {
		if page = wire.ShortenUpdate(page); page == nil {
			page = behind
		}
		out.SendBytes(wire.TypeReply, id, page)
		return false
	}
	u.bytes.Add(int64(len(page)))
	out.SendBytes(wire.TypeReply, id, page)
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.outboxes == nil {
		u.outboxes = map[*wire.Outbox]struct{}{}
	}
	u.outboxes[out] = struct{}{}
	return true
}

func (u *unreadPages) recount() {
	u.mu.Lock()
	defer u.mu.Unlock()
	sum := 0
	for out := range u.outboxes {
		n := out.Unwritten()
		if sum += n; n == 0 {
			delete(u.outboxes, out)
		}
	}
	u.bytes.Store(int64(sum))
}

var behind = wire.Failure(pb.Code_CODE_UNAVAILABLE, "too many replies are unread, on this connection or at this door: read them, then ask again")
