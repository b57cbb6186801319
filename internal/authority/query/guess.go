package query

import (
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage"
)

// A search by time guesses so often before it only bisects. A steady stream needs about five probes, however long it is,
// and each probe of the archive takes three requests in a row.
const mostGuesses = 8

// guesser picks the numbers at which a search for a time label probes a stream.
type guesser struct {
	unixMilli int64
	probes    int
	// The guess lies on the line through two events: the nearest on each side, or until an early one is found the first and the latest that were probed.
	low, high sample
	bracketed bool
}

type sample struct {
	seq       wire.Seq
	unixMilli int64
}

// byTime reports whether the search is for a time. Its first probe is then the last event, so an outage of a whole set shows at once.
func (g *guesser) byTime() bool { return g.unixMilli != 0 }

// next returns a number from first on and below end.
func (g *guesser) next(first, end wire.Seq) wire.Seq {
	if g.probes++; g.probes == 1 {
		return end - 1 // which is seldom archived
	} else if g.probes > mostGuesses || g.low.seq == 0 || g.high.seq <= g.low.seq || g.high.unixMilli <= g.low.unixMilli {
		return first + (end-first)/2
	}
	part := (float64(g.unixMilli) - 0.5 - float64(g.low.unixMilli)) / (float64(g.high.unixMilli) - float64(g.low.unixMilli))
	step := min(max(float64(g.low.seq)-float64(first)+part*float64(g.high.seq-g.low.seq)+0.5, 0), float64(end-first))
	return min(first+wire.Seq(step), end-1)
}

func (g *guesser) note(e storage.Event, early bool) {
	switch at := (sample{e.Seq, e.UnixMilli}); {
	case early && !g.bracketed && g.low.seq != 0:
		g.low, g.high, g.bracketed = at, g.low, true
	case early:
		g.low, g.bracketed = at, true
	case g.bracketed || g.high.seq == 0:
		g.high = at
	default:
		g.low = at
	}
}
