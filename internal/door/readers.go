package door

import (
	"bytes"
	"net"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// Readers' queries count for one place, and one more for each placeBytes. Below calmPlaces in all the door
// takes any. Above, it takes only those of a connection that has few, and it keeps the rest of maxQueries
// for sessions and for itself.
const (
	placeBytes  = 4 << 10
	calmPlaces  = maxQueries / 2
	fewPlaces   = 256
	mostPlaces  = maxQueries * 3 / 4
	mostRepeats = 64
)

// reader is a connection that has queries unanswered.
type reader struct {
	conn   net.Conn
	number uint64
	places int
	calls  map[uint64]*query // by the caller's id
}

// isReading reports whether a request only reads, so that it may be dropped, and no lease depends on it.
func isReading(req *pb.Request) bool {
	switch req.GetBody().(type) {
	case *pb.Request_Read, *pb.Request_Feed, *pb.Request_Describe, *pb.Request_Settle,
		*pb.Request_ListShards, *pb.Request_ListPools, *pb.Request_ListRetention, *pb.Request_ListKeys:
		return true
	}
	return req.GetChanges().GetWaitMs() > 0
}

// repeated answers the further copies of a call, after its real answer. Released clients count on a reply to each.
var repeated = failure(pb.Code_CODE_UNAVAILABLE, "an earlier copy of this request was answered")

// read takes a reader's query. If the caller asks again meanwhile, the copies share the work.
func (qs *queries) read(from caller, req *pb.Request, reply replyFunc) {
	req.Caller = 0
	q, ok := newQuery(req, qs.door.routeFor(req), reply)
	if !ok {
		return
	}
	defer qs.mu.leave(qs.mu.enter())
	r := qs.readers[from.conn]
	if r == nil {
		qs.last++
		r = &reader{conn: from.conn, number: qs.last, calls: map[uint64]*query{}}
	}
	q.request = wire.AppendMessage(q.request, &pb.Request{Caller: r.number})
	switch earlier := r.calls[from.call]; {
	case earlier != nil && bytes.Equal(earlier.request, q.request):
		earlier.repeats = min(earlier.repeats+1, mostRepeats)
	case earlier != nil:
		reply(failure(pb.Code_CODE_INVALID, "the id %d belongs to another request that is unanswered", from.call))
	case qs.places >= mostPlaces || qs.places >= calmPlaces && r.places >= fewPlaces:
		reply(failure(pb.Code_CODE_UNAVAILABLE, "the door is full of unanswered reads, and %d are this connection's: add a gateway", len(r.calls)))
	default:
		if qs.readers == nil {
			qs.readers = map[net.Conn]*reader{}
		}
		q.reader, q.call = r, from.call
		qs.readers[from.conn], r.calls[from.call] = r, q
		qs.count(q, q.places())
		qs.start(q)
	}
}

func (q *query) places() int { return 1 + len(q.request)/placeBytes }

func (qs *queries) count(q *query, places int) {
	q.reader.places += places
	qs.places += places
}

// forgetReader undoes what read recorded.
func (qs *queries) forgetReader(q *query) {
	r := q.reader
	qs.count(q, -q.places())
	if delete(r.calls, q.call); len(r.calls) == 0 {
		delete(qs.readers, r.conn)
	}
}

// withdraw drops a reader's query, if it is unanswered, here and at the servers.
func (qs *queries) withdraw(from caller) {
	defer qs.mu.leave(qs.mu.enter())
	if r := qs.readers[from.conn]; r != nil && r.calls[from.call] != nil {
		qs.finish(r.calls[from.call], nil)
	}
}

// withdrawAll is withdraw for every query of a connection that has ended.
func (qs *queries) withdrawAll(conn net.Conn) {
	defer qs.mu.leave(qs.mu.enter())
	if r := qs.readers[conn]; r != nil {
		for _, q := range r.calls {
			qs.finish(q, nil)
		}
	}
}
