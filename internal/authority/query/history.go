package query

import (
	"context"
	"errors"
	"fmt"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
)

// stream is a shard's stream as of one log index. A name that was never acquired has an empty one.
type stream struct {
	id         wire.ShardID
	exists     bool
	first, end wire.Seq
	index      uint64 // of its last append
	latest     wire.Range
	sources    []Source
	// eventSources leave out the sets that the stream came to later. They need to have come only as far as the last append,
	// so a read of events seldom waits for a node.
	eventSources []Source
	// lastVerdicts is set for a stale read, by set. See readFarBehind.
	lastVerdicts map[wire.SetID]*pb.Verdict
	// log is set for a read.
	log state.LogView
}

func streamOf(m *state.Machine, id wire.ShardID) stream {
	first, end := m.Bounds(id)
	s := stream{id: id, exists: true, first: first, end: end, index: m.LastAppend(id), latest: m.LatestRange(id), sources: sourcesOf(m, id)}
	for _, set := range m.EventHolders(id) {
		src := sourceOf(m, set)
		src.At = storage.At(m.Covering(src.Set, s.index))
		s.eventSources = append(s.eventSources, src)
	}
	return s
}

// readEvents yields a stream's events with numbers from `from` up to, not including, end, until yield returns
// false. Each stretch comes from whichever set holds it. It never skips an event: a hole is an error.
func (a Call) readEvents(ctx context.Context, s stream, from, end wire.Seq, yield func(storage.Event) bool) error {
	return a.findEvents(ctx, s, "", from, end, yield)
}

// findEvents is to readEvents what storage.History's Find is to its Read.
func (a Call) findEvents(ctx context.Context, s stream, subject string, from, end wire.Seq, yield func(storage.Event) bool) error {
	take := func(e storage.Event) bool {
		if from = e.Seq + 1; !yield(e) {
			from = end
		}
		return from < end
	}
	for from < end {
		before := from
		err := a.askEach(ctx, s.eventSources, func() bool { return from != before }, func(src Source, h storage.History) error {
			if from >= end {
				return nil
			}
			read := func(at storage.At) error {
				if subject != "" {
					return h.Find(ctx, at, s.id, subject, from, end, s.index, take)
				}
				return h.Read(ctx, at, s.id, from, end, s.index, take)
			}
			return s.readFarBehind(ctx, h, s.lastVerdicts[src.Set], read(src.At), read)
		})
		if err != nil {
			return err
		} else if from == before {
			return a.unavailable(fmt.Sprintf("finds event %d of stream %d in no set", from, s.id))
		} else if storage.PageIsDue(ctx) {
			break
		}
	}
	return nil
}

// search returns the first number from first on, and below end, whose event is not early, or else end.
func (a Call) search(ctx context.Context, s stream, first, end wire.Seq, early func(storage.Event) bool) (wire.Seq, error) {
	return a.searchWith(ctx, s, first, end, guesser{probes: mostGuesses}, early)
}

func (a Call) searchWith(ctx context.Context, s stream, first, end wire.Seq, guess guesser, early func(storage.Event) bool) (wire.Seq, error) {
	// The events that cannot be read are usually the oldest, in an archive that is down. So the search goes on after the last that has
	// failed, and fails only if the answer may lie there.
	var failedAt wire.Seq
	var failure error
	for first < end {
		var middle wire.Seq
		switch {
		case failedAt < first:
			middle = guess.next(first, end)
		case failedAt+1 >= end:
			return 0, failure
		default:
			middle = failedAt + (end-failedAt+1)/2
		}
		e, found, err := a.firstHeld(ctx, s, middle, end)
		isEarly := found && early(e)
		if found {
			guess.note(e, isEarly)
		}
		switch {
		case err != nil && (!guess.byTime() || ctx.Err() != nil):
			return 0, err
		case err != nil:
			failedAt, failure = middle, err
		case isEarly:
			first = e.Seq + 1
		case (!found || e.Seq > middle) && a.firstKept(s.id) > middle: // a trim has overtaken the search
			first = middle + 1
		default: // a gap counts as late enough, since its events may have been
			end = middle
		}
	}
	return first, nil
}

func (a Call) firstKept(id wire.ShardID) (first wire.Seq) {
	a.server.Peek(func(m *state.Machine) { first, _ = m.Bounds(id) })
	return first
}

// firstHeld returns the first event from a number on, and below end, that is neither trimmed nor in a gap.
func (a Call) firstHeld(ctx context.Context, s stream, from, end wire.Seq) (first storage.Event, found bool, _ error) {
	for to := from + 1; from < end; to = end {
		err := a.readEvents(ctx, s, from, to, func(e storage.Event) bool {
			first, found = e, true
			return false
		})
		trimmed, ok := errors.AsType[*pb.Error](err)
		if !ok || trimmed.GetCode() != pb.Code_CODE_TRIMMED {
			return first, found, err
		}
		from = max(from+1, wire.Seq(trimmed.GetFirst()))
	}
	return first, false, nil
}
