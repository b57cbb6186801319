package storage

import (
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/catalog"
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
func (s *set) lastEnded(l *layout, through uint64, id wire.ShardID, token wire.Token) (last Ended, _ error) {
	for through > catalog.Origin && last.Token == 0 {
		if w, _ := l.window(through - 1); w != nil {
			last.Range, through = w.LastEnded(id, token), w.After
		} else if r, ok := l.runs.Next(through - 1); !ok {
			return Ended{}, errMissing(through)
		} else if h, err := s.catalog.Hold(r); err != nil {
			return Ended{}, err
		} else {
			last.Range, err = h.LastEnded(id, token)
			last.LostThrough = max(last.LostThrough, lastStandIn(r.Extent, h.Cuts()))
			if h.Release(); err != nil {
				return Ended{}, err
			}
			through = r.After
		}
	}
	return last, nil
}

// lastStandIn returns where the last stand-in ends that a run is, or has been merged from, or else 0. Only a stand-in is of the
// top level and has no cut inside, except for runs of format 1, which have no digest and record no cuts.
func lastStandIn(whole run.Extent, cuts []run.Cut) uint64 {
	end := run.Cut{Index: whole.Through, Digest: whole.Digest, Level: whole.Level}
	for i := len(cuts); ; i-- {
		if end.Level >= topLevel && end.Digest != 0 && (i == 0 || cuts[i-1].Level >= topLevel) {
			return end.Index
		} else if i == 0 {
			return 0
		}
		end = cuts[i-1]
	}
}
