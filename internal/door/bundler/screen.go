package bundler

import (
	"bytes"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func erasureOf(t *pb.Topology) erasure {
	index := t.GetLayout().GetErasure()
	if index == 0 {
		return erasure{}
	}
	return erasure{index, wire.MarkFor(epoch.Chain(t.GetEpochs()).ID(), index)}
}

// screen has a question answered, and passes on its appends.
func (q *queue) screen(asked *question) {
	statuses, ok := q.bundler.ask(asked)
	if !ok {
		return
	}
	q.mu.Lock()
	now := q.clock.Now()
	stale, credit := q.core.screened(asked, statuses, now), q.credit()
	q.startAll(now, 0)
	q.mu.Unlock()
	stale.deliver(credit, now, q.bundler.isCrowded(), q.clock)
}

// ask goes on until a server has answered, as a bundle waits for a leader. It is false if the door closes first.
func (s *Bundler) ask(q *question) (statuses []byte, ok bool) {
	for replied := make(chan []byte, 1); ; {
		req := &pb.Request{Body: &pb.Request_Screen{Screen: q.heads}, ScreenFor: q.erasure}
		s.cfg.Upstream.Queries.Add(req, func(response []byte) { replied <- bytes.Clone(response) })
		select {
		case <-s.ctx.Done():
			return nil, false
		case coded := <-replied:
			if resp := new(pb.Response); wire.ParseMessage(coded, resp) == nil && len(resp.GetScreened()) == q.count && resp.GetError() == nil {
				return resp.GetScreened(), true
			}
		}
		if clock.Sleep(s.ctx, s.cfg.Clock, wire.Beat) != nil {
			return nil, false
		}
	}
}
