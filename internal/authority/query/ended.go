package query

import (
	"context"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage"
)

// endOf returns what an ended token stored, or the zero Range if it stored nothing.
func (a Call) endOf(ctx context.Context, s stream, token wire.Token) (wire.Range, error) {
	before, err := a.lastEnded(ctx, s, token)
	if err != nil || before.Token == token {
		return before, err
	}
	// Ranges are in the runs' indexes, which nodes keep even of archived runs. So look for the next one before any event.
	after := s.latest
	for low := token; low+1 < after.Token && after.First > max(before.End, 1); {
		middle := low + (after.Token-low)/2
		if r, err := a.lastEnded(ctx, s, middle); err != nil {
			return wire.Range{}, err
		} else if r.Token > token {
			after = r
		} else {
			low = middle
		}
	}
	if after.First == max(before.End, 1) {
		return wire.Range{}, nil
	}
	stored, err := a.endOfEvents(ctx, s, token)
	// Its last events may be lost too. If it stored any, it ended where the very next token began.
	if after.Token == token+1 && (stored.End != 0 || before.Token+1 == token) {
		stored.Token, stored.End = token, after.First
	}
	return stored, err
}

// lastEnded returns the range with the highest token up to a given one, or the zero Range.
func (a Call) lastEnded(ctx context.Context, s stream, token wire.Token) (last wire.Range, failure error) {
	exact := false
	failure = a.askEach(ctx, s.sources, func() bool { return exact }, func(src Source, h storage.History) error {
		found, err := h.Ended(ctx, src.At, s.id, token)
		if err == nil && found.Token >= last.Token {
			last, exact = found, found.Token == token
		}
		return err
	})
	return last, failure
}

// endOfEvents finds a token's end from its events, since its range may have gone with a run whose loss was accepted.
// Tokens only grow along a stream. Most that are asked about are recent, so it goes back from the end in growing steps.
func (a Call) endOfEvents(ctx context.Context, s stream, token wire.Token) (stored wire.Range, _ error) {
	early := func(e storage.Event) bool {
		if e.Token == token {
			stored.Token, stored.End = token, max(stored.End, e.Seq+1)
		}
		return e.Token <= token
	}
	for end, step := s.end, wire.Seq(1); end > s.first; step *= 2 {
		probe := end - min(step, end-s.first)
		e, found, err := a.firstHeld(ctx, s, probe, end)
		if err != nil {
			return wire.Range{}, err
		} else if found && early(e) {
			_, err = a.search(ctx, s, e.Seq+1, end, early)
			return stored, err
		}
		end = probe
	}
	return stored, nil
}
