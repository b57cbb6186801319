package storage

import (
	"context"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/locator"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// Ended is what a search back through a set's history for a token's range has found.
type Ended struct {
	wire.Range
	// LostThrough is the log index at which the newest stand-in for a lost run ends, of those that the search met, or 0.
	LostThrough uint64
}

// NextMayBeLost reports whether later tokens of the stream may have ended in a run that was lost.
func (e Ended) NextMayBeLost() bool { return e.LostThrough != 0 && e.LostThrough >= e.Index }

// lastEnded looks back from a log index. It can say that there is no range only if it has every run.
func (s *set) lastEnded(ctx context.Context, l *layout, through uint64, id wire.ShardID, token wire.Token) (last Ended, err error) {
	// Once the search has come to the archive, it reads only these.
	var chosen []locator.Candidate
	asked := false
	for through > catalog.Origin && last.Token == 0 {
		if w, _ := l.window(through - 1); w != nil {
			last.Range, through = w.LastEnded(id, token), w.After
			continue
		}
		r, ok := l.runs.Next(through - 1)
		if !ok {
			return Ended{}, errMissing(through)
		} else if r.Archived && !asked && s.locators.Through() > 0 {
			if chosen, err = s.locators.Ended(ctx, l.runs, id, token, through); err != nil {
				return Ended{}, refusedAside(err)
			}
			asked = true
		}
		if n := len(chosen) - 1; asked && (n < 0 || l.runs[chosen[n].At].After < r.After) {
			through = r.After
			continue
		} else if asked {
			chosen = chosen[:n]
		}
		h, err := s.hold(ctx, r)
		if err != nil {
			return Ended{}, err
		}
		last.Range, err = s.indexOf(ctx, h, s.blocks(ctx, r, h, oneStream)).LastEnded(id, token)
		last.LostThrough = max(last.LostThrough, run.LastStandIn(r.Extent, h.Cuts(), topLevel))
		if h.Release(); err != nil {
			return Ended{}, err
		}
		through = r.After
	}
	return last, nil
}
