package query

import (
	"bytes"
	"context"
	"errors"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
)

// Compare holds a repeated append against what was stored. The answer is Stored only if its events and its cursor
// are known to match, Conflict if one is known to differ, and Repeated if what they would be compared with is gone for good.
// It is Unmarked if that was never kept.
// It is Fenced if the token has ended since the append was applied, because the stream's cursor may then be another's.
func (a Call) Compare(req *pb.CompareRequest) (*pb.Response, error) {
	if req.GetSave() != nil {
		return a.compareSave(req)
	}
	var s stream
	var latest []byte
	var replaced, fenced bool
	end := wire.Seq(req.GetSeq()) + wire.Seq(len(req.GetSums()))
	_, err := a.server.View(func(m *state.Machine) error {
		s, latest = streamOf(m, wire.ShardID(req.GetShard())), bytes.Clone(m.Cursor(wire.ShardID(req.GetShard())))
		fenced = !m.IsLive(s.id, wire.Token(req.GetToken()))
		if replaced = m.SavedAtEnd(s.id); end > s.end {
			return pb.Errorf(pb.Code_CODE_INVALID, "stream %d has no event %d to compare with", s.id, end-1)
		}
		return nil
	})
	if err != nil || fenced {
		return compared(wire.Fenced), err
	}
	var status wire.Status
	a.nodes.AwaitOwn(a.ctx, s.sources[0])
	err = a.admittedTo(s.sources).InTurn(responseRead, func(ctx context.Context) (err error) {
		var last storage.Event
		if status, last, err = a.compareEvents(ctx, s, req); err != nil || status == wire.Conflict || last.Batch.Known() {
			return err
		}
		var cursor []byte
		var inBundle bool
		if last.Index != 0 { // it was stored before version 4
			cursor, inBundle, err = a.storedCursor(ctx, s, last.Index, wire.Seq(req.GetSeq()), end)
		}
		known := inBundle
		if !known { // a stream that has no cursor has had none under this token
			cursor, known = latest, len(latest) == 0 || end == s.end && !replaced
		}
		switch {
		case pb.CodeOf(err) == pb.Code_CODE_CONFLICT:
			status, err = wire.Conflict, nil
		case known && !bytes.Equal(cursor, req.GetCursor()):
			status = wire.Conflict
		case !inBundle && status == wire.Stored:
			status = wire.Unmarked
		case !known:
			status = wire.Repeated
		}
		return err
	})
	return compared(status), err
}

func compared(status wire.Status) *pb.Response {
	return &pb.Response{Body: &pb.Response_Compared{Compared: uint32(status)}}
}

// compareEvents also returns the append's last event without its payload, or the zero Event if that is gone.
// A set still gives trimmed events until their space is reclaimed, but none need have them.
func (a Call) compareEvents(ctx context.Context, s stream, req *pb.CompareRequest) (status wire.Status, last storage.Event, _ error) {
	first := wire.Seq(req.GetSeq())
	from, end := first, first+wire.Seq(len(req.GetSums()))
	batch := wire.AppendFingerprint(first, uint32(end-first), req.GetCursor())
	var index uint64 // one log entry has all of an append's events
	for status = wire.Stored; from < end && status != wire.Conflict; {
		err := a.readEvents(ctx, s, from, end, func(stored storage.Event) bool {
			from = stored.Seq + 1
			if wire.EventSum(stored.Data, stored.SubjectLen) != req.GetSums()[stored.Seq-first] || index != 0 && stored.Index != index || stored.Batch.Contradicts(batch) {
				if status = wire.Conflict; s.mayBeMark(stored) {
					status = wire.Repeated
				}
			} else if index = stored.Index; from == end {
				last, last.Data = stored, nil
			}
			return status != wire.Conflict
		})
		if gone, _ := errors.AsType[*pb.Error](err); gone.GetCode() == pb.Code_CODE_TRIMMED {
			status, from = wire.Repeated, max(from+1, wire.Seq(gone.GetFirst()))
		} else if from < s.first && pb.CodeOf(err) == pb.Code_CODE_UNAVAILABLE {
			status, from = wire.Repeated, s.first
		} else if err != nil {
			return 0, last, err
		}
	}
	return status, last, nil
}

// mayBeMark reports whether an event may only stand in for trimmed ones whose loss was accepted.
func (s stream) mayBeMark(e storage.Event) bool {
	return e.Seq < s.first && len(e.Data) == 0 && !e.Batch.Known()
}

// storedCursor looks in the bundle of a log index for the cursor of the append that has exactly these numbers.
func (a Call) storedCursor(ctx context.Context, s stream, index uint64, from, end wire.Seq) (cursor []byte, found bool, err error) {
	for i := 0; i < len(s.sources) && !found && err == nil; i++ {
		err = a.nodes.Ask(ctx, s.sources[i], false, func(h storage.History) (err error) {
			cursor, found, err = h.Cursor(ctx, s.sources[i].At, index, s.id, from, end)
			return err
		})
	}
	return cursor, found, err
}
