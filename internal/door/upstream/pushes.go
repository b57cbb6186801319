package upstream

import (
	"net"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// refusalBeats is how long a push keeps away from a server that has refused it.
const refusalBeats = 10 * beatsPerSecond

// takePushed reports whether a reply is the next page of a push. The first page decides the server.
func (qs *Queries) takePushed(q *query, from *link, number uint64) bool {
	if q.pushed == 0 {
		kept := q.copyAt(from)
		if kept == nil || number != 1 {
			return false
		}
		q.withdrawCopies(from)
		q.at, q.copies = from, []sentCopy{{from, kept}}
		q.route.prefer, q.route.behind = from.id, q.route.feed
	}
	if from != q.at {
		return false
	}
	if number != q.pushed+1 { // the server has ended it, or begun again for a second copy
		qs.endPush(q)
		return false
	}
	q.pushed = number
	return true
}

// reconsiderPush ends a feed's push once the feed would go elsewhere if it asked again. A push lasts for as long as its feed
// is behind, so one that fell to the leader, or to another share's follower, in a bad moment would stay there. It runs at each beat.
func (qs *Queries) reconsiderPush(q *query, now int64) {
	if q.pushed == 0 || !q.route.behind || now-q.sentAt < beatsPerSecond {
		return
	} else if now-q.sentAt >= refusalBeats {
		q.tried = nil
	}
	if best, _ := qs.upstream.pick(q.route, q.tried); best != nil && best != q.at {
		qs.endPush(q)
	}
}

func (q *query) copyAt(l *link) *wire.Outbox {
	for _, c := range q.copies {
		if c.to == l {
			return c.out
		}
	}
	return nil
}

var pushEnded = wire.AppendMessage(nil, pb.Failure(wire.ErrPushEnded))

func (qs *Queries) endPush(q *query) {
	qs.finish(q, nil)
	q.answer(pushEnded)
}

// pushOf returns nil unless a reader's call is a push that has begun.
func (qs *Queries) pushOf(conn net.Conn, call uint64) *query {
	if r := qs.readers[conn]; r != nil && r.calls[call] != nil && r.calls[call].pushed > 0 {
		return r.calls[call]
	}
	return nil
}

// Allow lets a reader's push send so many more bytes.
func (qs *Queries) Allow(conn net.Conn, call uint64, bytes uint32) {
	defer qs.mu.UnlockLow(qs.mu.LockLow())
	if q := qs.pushOf(conn, call); q != nil {
		q.copies[0].out.SendCall(wire.TypeRequest, q.id, &pb.Request{PushBytes: bytes})
	}
}

// EndPush ends a push of which a page could not be passed on.
func (qs *Queries) EndPush(conn net.Conn, call uint64) {
	defer qs.mu.UnlockLow(qs.mu.LockLow())
	if q := qs.pushOf(conn, call); q != nil {
		qs.endPush(q)
	}
}
