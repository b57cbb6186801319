package query

import (
	"bytes"
	"context"
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
)

// Compare holds a repeated append against what was stored. The answer is Stored only if its events and its cursor
// are known to match, Conflict if one is known to differ, and Repeated if what they would be compared with is gone for good.
func (a Call) Compare(req *pb.CompareRequest) (*pb.Response, error) {
	var s stream
	var latest []byte
	var replaced bool
	end := wire.Seq(req.GetSeq()) + wire.Seq(len(req.GetSums()))
	_, err := a.server.View(func(m *state.Machine) error {
		s, latest = streamOf(m, wire.ShardID(req.GetShard())), bytes.Clone(m.Cursor(wire.ShardID(req.GetShard())))
		if replaced = m.SavedAtEnd(s.id); end > s.end {
			return pb.Errorf(pb.Code_CODE_INVALID, "stream %d has no event %d to compare with", s.id, end-1)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var status wire.Status
	a.nodes.AwaitOwn(a.ctx, s.sources[0])
	err = a.admittedTo(s.sources).InTurn(responseRead, func(ctx context.Context) (err error) {
		var lastIndex uint64
		if status, lastIndex, err = a.compareEvents(ctx, s, req); err != nil || status == wire.Conflict {
			return err
		}
		// A stream that has no cursor never had one.
		cursor, known := latest, len(latest) == 0 || end == s.end && !replaced
		if !known && lastIndex != 0 {
			cursor, known, err = a.earlierCursor(ctx, s, lastIndex, end)
		}
		if pb.CodeOf(err) == pb.Code_CODE_CONFLICT {
			status, err = wire.Conflict, nil
		} else if !known {
			status = wire.Repeated
		} else if !bytes.Equal(cursor, req.GetCursor()) {
			status = wire.Conflict
		}
		return err
	})
	return &pb.Response{Body: &pb.Response_Compared{Compared: uint32(status)}}, err
}

// compareEvents also returns the log index of the append's last event, or 0 if that is gone.
// A set still gives trimmed events until their space is reclaimed.
func (a Call) compareEvents(ctx context.Context, s stream, req *pb.CompareRequest) (status wire.Status, lastIndex uint64, _ error) {
	first := wire.Seq(req.GetSeq())
	from, end := first, first+wire.Seq(len(req.GetSums()))
	for status = wire.Stored; from < end && status != wire.Conflict; {
		err := a.readEvents(ctx, s, from, end, func(stored storage.Event) bool {
			if from = stored.Seq + 1; xxhash.Sum64(stored.Data) != req.GetSums()[stored.Seq-first] {
				status = wire.Conflict
			} else if from == end {
				lastIndex = stored.Index
			}
			return status != wire.Conflict
		})
		if gone, _ := errors.AsType[*pb.Error](err); gone.GetCode() == pb.Code_CODE_TRIMMED {
			status, from = wire.Repeated, max(from+1, wire.Seq(gone.GetFirst()))
		} else if err != nil {
			return 0, 0, err
		}
	}
	return status, lastIndex, nil
}

// earlierCursor looks in the bundle of a log index for the cursor of the append that ended just before a number.
func (a Call) earlierCursor(ctx context.Context, s stream, index uint64, end wire.Seq) (cursor []byte, found bool, err error) {
	for i := 0; i < len(s.sources) && !found && err == nil; i++ {
		err = a.nodes.Ask(ctx, s.sources[i], false, func(h storage.History) (err error) {
			cursor, found, err = h.Cursor(ctx, s.sources[i].At, index, s.id, end)
			return err
		})
	}
	return cursor, found, err
}
