package door

import (
	"bytes"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// patienceBeats is how long a query may fail on every server before its client is told.
	patienceBeats = beatsPerSecond
	maxQueries    = 1 << 18
	maxQueryBytes = 128 << 10
)

// queries passes each query to a server, and on to the next if that one cannot answer.
type queries struct {
	door *Door

	mu      crowdLock
	last    uint64
	pending map[uint64]*query
}

type query struct {
	request []byte
	route   route
	reply   replyFunc

	at      *link   // where it is now, or nil while it waits for a server
	sentAt  int64   // the beat in which it went there
	tried   []*link // the servers that failed it since the last beat
	failing int64   // beats in which it had no server
	failure []byte  // the last server's refusal
}

func (qs *queries) add(req *pb.Request, r route, reply replyFunc) {
	q := &query{request: wire.AppendMessage(nil, req), route: r, reply: reply}
	if len(q.request) > maxQueryBytes {
		reply(failure(pb.Code_CODE_INVALID, "a query is at most %d bytes, and this one has %d", maxQueryBytes, len(q.request)))
		return
	}
	defer qs.mu.leave(qs.mu.enter())
	if len(qs.pending) >= maxQueries {
		reply(failure(pb.Code_CODE_UNAVAILABLE, "the door has %d queries unanswered: add a gateway", maxQueries))
		return
	}
	qs.last++
	qs.pending[qs.last] = q
	qs.send(qs.last, q)
}

func (qs *queries) send(id uint64, q *query) {
	var out *wire.Outbox
	if q.at, out = qs.door.upstream.pick(q.route, q.tried); q.at != nil {
		q.sentAt = qs.door.beats.Load()
		out.SendBytes(wire.TypeRequest, id, q.request)
	}
}

func (qs *queries) onReply(from *link, body []byte) error {
	id, response, err := wire.SplitID(body)
	if err != nil {
		return err
	}
	qs.mu.Lock()
	q := qs.pending[id]
	if q == nil || codeOf(response) == pb.Code_CODE_UNAVAILABLE {
		if q != nil && q.at == from {
			q.tried, q.failure = append(q.tried, from), bytes.Clone(response)
			qs.send(id, q)
		}
		qs.mu.Unlock()
		return nil
	}
	delete(qs.pending, id)
	qs.mu.Unlock()
	q.reply(response)
	return nil
}

// reroute sends on the queries that were on a link that broke, or with nil those that wait for a server.
func (qs *queries) reroute(from *link) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	for id, q := range qs.pending {
		if q.at == from {
			q.tried = nil
			qs.send(id, q)
		}
	}
}

// relieve also asks another server what waits at one that lags, if there is a better one. The first answer counts.
func (qs *queries) relieve(lagging *link) {
	if !qs.door.upstream.hasPromptServer() {
		return
	}
	qs.mu.Lock()
	defer qs.mu.Unlock()
	for id, q := range qs.pending {
		if q.at == lagging && q.route == (route{}) && len(q.tried) == 0 {
			qs.send(id, q)
		}
	}
}

func (qs *queries) onBeat(now int64) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	for id, q := range qs.pending {
		if q.at != nil && q.at.silent.Load() <= quietBeats {
			continue
		}
		// Time on a server that then refused it or fell silent counts too, but at least two rounds are tried.
		if q.sentAt > 0 {
			q.failing += min(now-q.sentAt, patienceBeats/2)
			q.sentAt = 0
		}
		if q.failing++; q.failing <= patienceBeats {
			q.tried = nil
			qs.send(id, q)
			continue
		}
		delete(qs.pending, id)
		if q.failure == nil {
			q.failure = failure(pb.Code_CODE_UNAVAILABLE, "the door %s cannot reach a server that could answer: see `driftproof status`", qs.door.cfg.Addr)
		}
		q.reply(q.failure)
	}
}
