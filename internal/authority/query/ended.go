package query

import (
	"context"
	"errors"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
)

// endOf returns what an ended token stored, or the zero Range if it stored nothing.
func (a Call) endOf(ctx context.Context, o olderToken) (wire.Range, error) {
	before, err := a.lastEnded(ctx, o.stream, o.token)
	if err != nil || before.Token == o.token {
		return before.Range, err
	}
	stored, err := a.endWithNoRange(ctx, o.stream, o.token, before.Range)
	// Only its range tells of a save that came after a token's last event.
	mayHaveSaved := err == nil && o.savedAt >= max(before.End, stored.End, 1)
	elsewhere := len(o.otherSets) > 0 && (o.beforeDeletion || err == nil && max(before.End, stored.End) <= 1)
	if elsewhere && (mayHaveSaved || errors.Is(err, errEndUnknown)) {
		o.stream.sources, o.otherSets = slices.Concat(o.stream.sources, o.otherSets), nil
		return a.endOf(ctx, o)
	} else if mayHaveSaved && before.NextMayBeLost() {
		return wire.Range{}, errEndUnknown
	}
	return stored, err
}

// endWithNoRange returns the end of the events of a token that has no range, given the last range before it.
func (a Call) endWithNoRange(ctx context.Context, s stream, token wire.Token, before wire.Range) (wire.Range, error) {
	// Ranges are in the runs' indexes, which nodes keep even of archived runs. So look for the next one before any event.
	after := s.latest
	for low := token; low+1 < after.Token && after.First > max(before.End, 1); {
		middle := low + (after.Token-low)/2
		if r, err := a.lastEnded(ctx, s, middle); err != nil {
			return wire.Range{}, err
		} else if r.Token > token {
			after = r.Range
		} else {
			low = middle
		}
	}
	if after.First == max(before.End, 1) {
		return wire.Range{}, nil
	}
	// The ranges between those two have gone with a lost run.
	stored, unread, err := a.endOfEvents(ctx, s, token, wire.Range{First: max(before.End, 1), End: after.First})
	switch {
	case err != nil || unread.First == unread.End:
	case after.Token == token+1 && (stored.End != 0 || before.Token+1 == token): // it stored some, and ended where the very next token began
		stored.Token, stored.End = token, after.First
	default:
		return wire.Range{}, errEndUnknown
	}
	return stored, err
}

var errEndUnknown = pb.Errorf(pb.Code_CODE_TRIMMED, "nothing says any longer what a token stored, since its record has gone with a loss that was accepted, or the servers' disks went back and it may have been granted twice")

// lastEnded returns the range with the highest token up to a given one, or the zero Range.
func (a Call) lastEnded(ctx context.Context, s stream, token wire.Token) (last storage.Ended, failure error) {
	exact := false
	failure = a.askEach(ctx, s.sources, func() bool { return exact }, func(src Source, h storage.History) error {
		found, err := h.Ended(ctx, src.At, s.id, token)
		if err != nil {
			return err
		} else if found.Token >= last.Token {
			last.Range, exact = found.Range, found.Token == token
		}
		last.LostThrough = max(last.LostThrough, found.LostThrough)
		return nil
	})
	return last, failure
}

// endOfEvents finds a token's end from its events, since its range may have gone with a run whose loss was accepted.
// Tokens only grow along a stream. Most that are asked about are recent, so it goes back from the end in growing steps.
// It also narrows some numbers to those between the events of later tokens and those of all others. None of them can be read.
func (a Call) endOfEvents(ctx context.Context, s stream, token wire.Token, unread wire.Range) (stored, _ wire.Range, _ error) {
	early := func(e storage.Event) bool {
		if e.Token > token {
			unread.End = min(unread.End, e.Seq)
			return false
		} else if e.Token == token {
			stored.Token, stored.End = token, max(stored.End, e.Seq+1)
		}
		unread.First = max(unread.First, e.Seq+1)
		return true
	}
	for end, step := s.end, wire.Seq(1); end > s.first; step *= 2 {
		probe := end - min(step, end-s.first)
		e, found, err := a.firstHeld(ctx, s, probe, end)
		if err != nil {
			return stored, unread, err
		} else if found && early(e) {
			_, err = a.search(ctx, s, e.Seq+1, end, early)
			return stored, unread, err
		}
		end = probe
	}
	return stored, unread, nil
}
