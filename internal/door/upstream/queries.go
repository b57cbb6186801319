package upstream

import (
	"bytes"
	"net"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/priority"
)

const (
	// retryBeats is how long a query may fail on every server before its client is told.
	retryBeats    = beatsPerSecond
	maxQueryBytes = 128 << 10
)

// Queries passes each query to a server, and on to the next if that one cannot answer.
type Queries struct {
	upstream *Upstream

	mu      priority.Mutex
	last    uint64
	pending map[uint64]*query
	readers map[net.Conn]*reader
	places  int // taken by readers
}

type query struct {
	id      uint64
	request []byte
	items   int // the request's wire.ItemCost, which its server pays
	route   route
	reply   Reply

	reader  *reader // nil unless it may be withdrawn
	call    uint64  // the reader's id for it
	asked   []byte  // the part of request that is the same in every copy
	repeats int     // further copies that the reader has sent

	copies  []sentCopy // at the servers that may be working on it
	at      *link      // where it is now, or nil while it waits for a server
	sentAt  int64      // the beat in which it went there
	tried   []*link    // the servers that failed it since the last beat
	failing int64      // beats in which it had no server
	pushed  uint64     // pages so far
	failure []byte     // the last server's refusal
}

type sentCopy struct {
	to  *link
	out *wire.Outbox
}

// newQuery refuses a request that is too large.
func newQuery(req *pb.Request, r route, reply Reply) (*query, bool) {
	q := &query{request: wire.AppendMessage(nil, req), items: wire.ItemCost(req), route: r, reply: reply}
	if len(q.request) > maxQueryBytes && req.GetCompare() == nil && req.GetScreen() == nil { // which one append or bundle bounds
		reply(wire.Failure(pb.Code_CODE_INVALID, "a query is at most %d bytes, and this one has %d", maxQueryBytes, len(q.request)))
		return nil, false
	}
	return q, true
}

// Add passes a query to a server that may answer it.
func (qs *Queries) Add(req *pb.Request, reply Reply) { qs.add(req, qs.upstream.routeFor(req), reply) }

// AddFor passes a query to one server.
func (qs *Queries) AddFor(server uint64, req *pb.Request, reply Reply) {
	qs.add(req, route{server: server}, reply)
}

func (qs *Queries) add(req *pb.Request, r route, reply Reply) {
	q, ok := newQuery(req, r, reply)
	if !ok {
		return
	}
	defer qs.mu.UnlockLow(qs.mu.LockLow())
	if len(qs.pending) >= wire.MaxQueries {
		reply(wire.Failure(pb.Code_CODE_UNAVAILABLE, "the door has %d queries unanswered: add a gateway", wire.MaxQueries))
		return
	}
	qs.start(q)
}

func (qs *Queries) start(q *query) {
	qs.last++
	q.id, qs.pending[qs.last] = qs.last, q
	qs.send(q)
}

// send asks a server. One that has a copy already drops that for the new one. A push cannot move, and ends instead.
func (qs *Queries) send(q *query) {
	if q.pushed > 0 {
		qs.endPush(q)
		return
	}
	var out *wire.Outbox
	if q.at, out = qs.upstream.pick(q.route, q.tried); q.at != nil {
		q.sentAt = qs.upstream.beats.Load()
		q.forgetCopy(q.at)
		q.copies = append(q.copies, sentCopy{q.at, out})
		out.SendBytes(wire.TypeRequest, q.id, q.request)
	}
}

func (q *query) forgetCopy(at *link) {
	q.copies = slices.DeleteFunc(q.copies, func(c sentCopy) bool { return c.to == at })
}

// finish forgets a query, and stops the work of every server but the one that has answered, if any has.
func (qs *Queries) finish(q *query, answered *link) {
	delete(qs.pending, q.id)
	if q.reader != nil {
		qs.forgetReader(q)
	}
	q.withdrawCopies(answered)
}

func (q *query) withdrawCopies(except *link) {
	for _, c := range q.copies {
		if c.to != except {
			c.out.SendBytes(wire.TypeRequest, q.id, nil)
		}
	}
}

func (q *query) answer(response []byte) {
	q.reply(response)
	for range q.repeats {
		q.reply(repeated)
	}
}

func (qs *Queries) onReply(from *link, body []byte) error {
	id, response, err := wire.SplitID(body)
	if err != nil {
		return err
	}
	qs.mu.Lock()
	q := qs.pending[id]
	if number := wire.PushedOf(response); q != nil && (number > 0 || q.pushed > 0) {
		isNext := qs.takePushed(q, from, number)
		if qs.mu.Unlock(); isNext {
			q.reply(response)
		}
		return nil
	}
	if q == nil || wire.CodeOf(response) == pb.Code_CODE_UNAVAILABLE {
		if q != nil && q.at == from {
			q.tried, q.failure = append(q.tried, from), bytes.Clone(response)
			q.forgetCopy(from)
			qs.send(q)
		}
		qs.mu.Unlock()
		return nil
	}
	qs.finish(q, from)
	qs.mu.Unlock()
	q.answer(response)
	return nil
}

// reroute sends on the queries that were on a link that broke, or with nil those that wait for a server.
func (qs *Queries) reroute(from *link) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	for _, q := range qs.pending {
		if q.at == from {
			q.tried = nil
			qs.send(q)
		}
	}
}

// relieve also asks another server what waits at one that lags or cannot read a set. The first answer counts.
func (qs *Queries) relieve(at *link, t *pb.Topology) {
	cannotRead := len(t.GetUnreadableSets()) > 0
	qs.mu.Lock()
	defer qs.mu.Unlock()
	for _, q := range qs.pending {
		if q.at == at && q.route.allowsAny() && (len(q.tried) == 0 && q.route.minds(t) || cannotRead) {
			qs.send(q)
		}
	}
}

func (qs *Queries) onBeat(now int64) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	for _, q := range qs.pending {
		if q.at != nil && q.at.queriesSilent.Load() <= quietBeats {
			qs.reconsiderPush(q, now)
			continue
		}
		// Time on a server that then refused it or fell silent counts too, but at least two rounds are tried.
		if q.sentAt > 0 {
			q.failing += min(now-q.sentAt, retryBeats/2)
			q.sentAt = 0
		}
		if q.failing++; q.failing <= retryBeats {
			q.tried = nil
			qs.send(q)
			continue
		}
		qs.finish(q, nil)
		if q.failure == nil {
			q.failure = wire.Failure(pb.Code_CODE_UNAVAILABLE, "the door %s cannot reach a server that could answer: see `driftproof status`", qs.upstream.cfg.Addr)
		}
		q.answer(q.failure)
	}
}
