package upstream

import (
	"bytes"
	"net"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

const maxRepeats = 64

// reader is a connection that has queries unanswered.
type reader struct {
	conn   net.Conn
	number uint64
	places int
	calls  map[uint64]*query // by the caller's id
}

// repeated answers the further copies of a call, after its real answer. Released clients count on a reply to each.
var repeated = wire.Failure(pb.Code_CODE_UNAVAILABLE, "an earlier copy of this request was answered")

// Read takes a reader's query, which is the given call of its connection. If the caller asks again meanwhile, the copies share the work.
func (qs *Queries) Read(conn net.Conn, call uint64, req *pb.Request, reply Reply) {
	pageBytes := req.PageBytes // the door may lower it for one copy and not for another
	req.Caller, req.PageBytes = 0, 0
	q, ok := newQuery(req, qs.upstream.routeFor(req), reply)
	if !ok {
		return
	}
	defer qs.mu.UnlockLow(qs.mu.LockLow())
	r := qs.readers[conn]
	if r == nil {
		qs.last++
		r = &reader{conn: conn, number: qs.last, calls: map[uint64]*query{}}
	}
	asked := len(q.request)
	q.request = wire.AppendMessage(q.request, &pb.Request{Caller: r.number, PageBytes: pageBytes})
	q.asked = q.request[:asked]
	switch earlier := r.calls[call]; {
	case earlier != nil && bytes.Equal(earlier.asked, q.asked):
		earlier.repeats = min(earlier.repeats+1, maxRepeats)
	case earlier != nil:
		reply(wire.Failure(pb.Code_CODE_INVALID, "the id %d belongs to another request that is unanswered", call))
	case !wire.HasPlace(req, wire.MaxQueries, qs.places, r.places):
		reply(wire.Failure(pb.Code_CODE_UNAVAILABLE, "the door is full of unanswered reads, and %d are this connection's: add a gateway", len(r.calls)))
	default:
		if qs.readers == nil {
			qs.readers = map[net.Conn]*reader{}
		}
		q.reader, q.call = r, call
		qs.readers[conn], r.calls[call] = r, q
		qs.count(q, q.places())
		qs.start(q)
	}
}

// Places returns how many places readers' queries take.
func (qs *Queries) Places() int {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	return qs.places
}

func (q *query) places() int { return wire.Places(len(q.request) + q.items) }

func (qs *Queries) count(q *query, places int) {
	q.reader.places += places
	qs.places += places
}

// forgetReader undoes what Read recorded.
func (qs *Queries) forgetReader(q *query) {
	r := q.reader
	qs.count(q, -q.places())
	if delete(r.calls, q.call); len(r.calls) == 0 {
		delete(qs.readers, r.conn)
	}
}

// Withdraw drops a reader's query, if it is unanswered, here and at the servers.
func (qs *Queries) Withdraw(conn net.Conn, call uint64) {
	defer qs.mu.UnlockLow(qs.mu.LockLow())
	if r := qs.readers[conn]; r != nil && r.calls[call] != nil {
		qs.finish(r.calls[call], nil)
	}
}

// WithdrawAll is Withdraw for every query of a connection that has ended.
func (qs *Queries) WithdrawAll(conn net.Conn) {
	defer qs.mu.UnlockLow(qs.mu.LockLow())
	if r := qs.readers[conn]; r != nil {
		for _, q := range r.calls {
			qs.finish(q, nil)
		}
	}
}
