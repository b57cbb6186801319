package query

import (
	"cmp"
	"context"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/turns"
)

func (a Call) lookUp(req *pb.ReadRequest, mark *pb.LogMark) (s stream, err error) {
	name := req.GetShard()
	s.first, s.end = 1, 1
	_, err = a.server.View(func(m *state.Machine) error {
		if id, exists := m.Lookup(name); exists {
			if s = streamOf(m, id); req.GetStale() {
				s.noteLastVerdict(m)
			}
		}
		s.log = m.Log()
		return m.Authorize(a.key, pb.Role_ROLE_READ, name)
	})
	if err != nil {
		return s, err
	}
	return s, a.checkMark(req, mark, s)
}

// Read sends a page of a stream.
func (a Call) Read(id uint64, req *pb.ReadRequest) error {
	if err := checkRead(req); err != nil {
		return err
	}
	mark, err := parseMark(req)
	if err != nil {
		return err
	}
	if err := a.freshen(req.GetStale() && !a.lacksEpoch(mark.GetEpoch())); err != nil {
		return err
	}
	s, err := a.lookUp(req, mark)
	if err != nil {
		return err
	}
	from, err := a.start(req, s)
	if err != nil {
		return err
	}
	if from >= s.end && req.GetWaitMs() > 0 {
		if err := a.freshen(a.waitForEvent(req, s, from) || req.GetStale()); err != nil {
			return err
		}
		if s, err = a.lookUp(req, mark); err == nil && req.GetSinceUnixMs() != 0 {
			from, err = a.start(req, s) // what came during the wait may still be too early
		}
		if err != nil {
			return err
		}
	}
	next, err := a.sendEvents(id, s, from, req)
	if err == nil {
		if a.push.Began() {
			a.pushStream(id, req, s, next)
		}
		return nil
	}
	// A trim may also have overtaken the read.
	if now, lookErr := a.lookUp(req, mark); lookErr == nil && from < now.first {
		trimmed := pb.Errorf(pb.Code_CODE_TRIMMED, "event %d of %q was trimmed: the first one kept is %d", from, req.GetShard(), now.first)
		trimmed.First = uint64(now.first)
		return trimmed
	}
	return err
}

func checkRead(req *pb.ReadRequest) error {
	if err := wire.CheckName(req.GetShard()); err != nil {
		return pb.Errorf(pb.Code_CODE_INVALID, "%v", err)
	}
	from, last, since := req.GetFrom() != 0, req.GetLast() != 0, req.GetSinceUnixMs() != 0
	if (from && last) || (from && since) || (last && since) {
		return pb.Errorf(pb.Code_CODE_INVALID, "a read starts from a number, from the last N or from a time, not from several")
	}
	if last && req.GetSubject() != "" {
		return pb.Errorf(pb.Code_CODE_INVALID, "a read of one subject cannot start at the last N events: start it at a number, at a time or at the beginning")
	}
	return checkSubject(req.GetSubject())
}

// freshen makes the state machine fit to read. Even a stale read must not come from a disk that may have gone back.
func (a Call) freshen(stale bool) error {
	if !stale {
		return a.server.Barrier(a.ctx)
	}
	if !a.server.Sure() {
		return a.unavailable("is not sure that its disk is current: see `driftproof status`")
	}
	return nil
}

func (a Call) start(req *pb.ReadRequest, s stream) (wire.Seq, error) {
	switch {
	case req.GetFrom() != 0:
		return wire.Seq(req.GetFrom()), nil
	case req.GetLast() != 0:
		return s.end - min(wire.Seq(req.GetLast()), s.end-s.first), nil
	case req.GetSinceUnixMs() != 0 && s.first < s.end:
		return a.seekTime(s, req.GetSinceUnixMs())
	}
	return s.first, nil
}

// waitForEvent reports whether the event came within the request's wait.
func (a Call) waitForEvent(req *pb.ReadRequest, s stream, seq wire.Seq) bool {
	ctx, cancel := a.pollContext(req.GetWaitMs())
	defer cancel()
	if !s.exists {
		_ = a.Until(ctx, func(m *state.Machine) []Topic { // the caller looks again, and meets any error then
			if s.id, s.exists = m.Lookup(req.GetShard()); s.exists {
				return nil
			}
			return []Topic{{Shard: req.GetShard()}}
		})
	}
	return s.exists && a.AwaitEvent(ctx, s.id, seq)
}

// A read with more than longRead events to go is one of history. The hottest streams get fewer in a second.
const longRead = 1 << 16

// sendEvents returns where the next page begins.
func (a Call) sendEvents(id uint64, s stream, from wire.Seq, req *pb.ReadRequest) (next wire.Seq, _ error) {
	if from < s.first {
		return 0, pb.Errorf(pb.Code_CODE_TRIMMED, "event %d was trimmed", from)
	}
	end := s.end
	if from >= end {
		page := &pb.ReadResponse{Next: uint64(from), End: uint64(end), Mark: s.markAt(s.index)}
		if from > end { // the reader may have had more from a server that is not so far behind
			page.Mark = cmp.Or(req.GetMark(), page.Mark)
		}
		a.door.SendCall(wire.TypeReply, id, &pb.Response{Body: &pb.Response_Read{Read: page}})
		return from, nil
	}
	if limit := req.GetLimit(); limit > 0 {
		end = min(end, from+wire.Seq(limit))
	}
	if end-from > longRead {
		a.class = turns.History
	}
	a.nodes.AwaitOwn(a.ctx, s.eventSources[0])
	_, err := a.admittedTo(s.eventSources).sendPage(id, responseRead, func(ctx context.Context, p *page) (bool, error) {
		var index uint64
		var err error
		next, index, err = a.readAbout(storage.WithPage(ctx, a.cfg.Clock, a.pageBytes), s, req.GetSubject(), from, end, func(e storage.Event) bool {
			p.body = appendEvent(p.body, readEvents, e)
			return len(p.body) < a.pageBytes
		})
		if code := pb.CodeOf(err); next > from && (code == pb.Code_CODE_TRIMMED || code == pb.Code_CODE_UNAVAILABLE) {
			err = nil // the page ends at a gap, or at events that no node can give, and the next read meets that again
		}
		p.body, p.more = s.endPage(p.body, next, index), isPushed(req) && (next < s.end || req.GetWaitMs() > 0)
		if a.packed && len(p.body) >= PageBytes/2 { // a reader that keeps up is not worth the work
			p.payloads, p.body, p.payloadBytes = p.body, p.payloads, len(p.body)
			p.packPayloads(ctx, a.reading)
		}
		return true, err
	})
	return next, err
}

// isPushed reports whether a read's later pages can be sent unasked.
func isPushed(req *pb.ReadRequest) bool {
	return !req.GetStale() && req.GetLimit() == 0 && req.GetSubject() == ""
}

// endPage follows a page's events, of which the last is of a log index.
func (s stream) endPage(b []byte, next wire.Seq, index uint64) []byte {
	return wire.AppendMessage(b, &pb.ReadResponse{Next: uint64(next), End: uint64(s.end), Mark: s.markAt(index)})
}
