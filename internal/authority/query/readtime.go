package query

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
)

// A scan of a stream's labels reads about scanBytes in a turn, where an event counts for its payload and scanEventBytes.
const scanBytes, scanEventBytes = 4 << 20, 64

type scanKey struct {
	id    wire.ShardID
	since int64
}

// streamScan is kept for a scan that takes more than one turn. Every event below its number is too early.
type streamScan = atomic.Uint64

// seekTime returns the number of the stream's first event whose time label is since or later, or its end.
// A gap counts as late enough unless the event after it is too early, since its events may have been.
func (a Call) seekTime(s stream, since int64) (wire.Seq, error) {
	var stretches []state.Stretch
	var known *memory
	a.server.Peek(func(m *state.Machine) { stretches, known = m.StretchesFrom(since), a.memoryOf(m) })
	key, from := scanKey{s.id, since}, s.first
	if scan := known.scans.find(key); scan != nil {
		from = min(max(from, wire.Seq(scan.Load())), s.end)
	}
	a.nodes.AwaitOwn(a.ctx, s.eventSources[0])
	a = a.admittedTo(s.eventSources)
	for len(stretches) > 0 && from < s.end {
		var end scanEnd
		if err := a.InTurn(responseRead, func(ctx context.Context) (err error) {
			var found bool
			if from, found, err = a.passEarly(ctx, s, from, since, stretches[0]); err == nil && !found {
				from, end, err = a.scanLabels(ctx, s, from, since, stretches[0].Through)
			}
			return err
		}); err != nil {
			return 0, err
		}
		switch end {
		case lateEnough:
			return from, nil
		case stretchOver:
			stretches = stretches[1:]
		case turnOver:
			known.scans.keep(key, new(streamScan)).Store(uint64(from))
		}
	}
	return s.end, nil
}

// passEarly searches for a number below which all events are too early. Those before the stretch are known to be.
// found says that it has seen the event with that number, which is late enough.
func (a Call) passEarly(ctx context.Context, s stream, first wire.Seq, since int64, in state.Stretch) (_ wire.Seq, found bool, _ error) {
	if !in.Known && in.After <= state.Origin {
		return first, false, nil
	}
	early := func(e storage.Event) bool {
		return e.Index <= in.After || in.Known && e.Index <= in.Through && e.UnixMilli < since-in.Disorder
	}
	if archived := a.archivedThrough(s.eventSources); archived != 0 && archived < in.Through {
		first = min(max(first, a.passArchived(ctx, s, archived, early)), s.end)
	}
	var late wire.Seq
	first, err := a.searchWith(ctx, s, first, s.end, guesser{unixMilli: since - in.Disorder}, func(e storage.Event) bool {
		if e.UnixMilli >= since {
			late = e.Seq
		}
		return early(e)
	})
	return first, first == late, err
}

// scanEnd says why a scan stopped.
type scanEnd int

const (
	lateEnough scanEnd = iota
	stretchOver
	turnOver
)

// scanLabels passes over the events that are too early, up to the first beyond a log index. It returns the number after the last of them.
func (a Call) scanLabels(ctx context.Context, s stream, from wire.Seq, since int64, through uint64) (_ wire.Seq, end scanEnd, _ error) {
	for at, room := from, scanBytes; ; {
		err := a.readEvents(ctx, s, at, s.end, func(e storage.Event) bool {
			if e.UnixMilli >= since {
				return false
			}
			if from, room = e.Seq+1, room-len(e.Data)-scanEventBytes; e.Index > through {
				end = stretchOver
			} else if room <= 0 {
				end = turnOver
			}
			return end == lateEnough
		})
		gap, ok := errors.AsType[*pb.Error](err)
		if !ok || gap.GetCode() != pb.Code_CODE_TRIMMED {
			return from, end, err
		}
		kept := min(a.firstKept(s.id), s.end) // a trim may have overtaken the search
		at = max(max(at, from)+1, wire.Seq(gap.GetFirst()), kept)
		from = max(from, kept)
	}
}
