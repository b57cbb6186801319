package storage

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// An age rule trims a run bit by bit. Each node would rewrite half of it, then a quarter and so on, which costs a set more than
// merging it did. So a large run is left alone until trims have stopped going through it. See journal/steady-state.md.
const (
	// They have stopped after a pause of a quarter of the time that they went on for, within these bounds.
	shortestTrimPause, longestTrimPause = 20 * time.Second, 10 * time.Minute
	// The runs that are left alone have at most one part in so many of the bytes.
	expiringPart = 8
)

// trimming says when a run's sample was first and last seen to lose events.
type trimming struct{ began, latest clock.Instant }

func (t trimming) goesOn(now clock.Instant) bool {
	return now.Sub(t.latest).Abs() < min(max(t.latest.Sub(t.began)/4, shortestTrimPause), longestTrimPause)
}

// withoutExpiring takes such runs from those that are due, unless they are too large a part of all that lie in the same place.
func (r round) withoutExpiring(due catalog.Runs) catalog.Runs {
	now := clock.Steady(r.cfg.Clock).Now()
	expiring := func(in catalog.Run) bool {
		return in.Bytes > r.cfg.SmallGroup && r.estimates.byRun[in.Info].trimming.goesOn(now)
	}
	listing := r.layout.Load().listing
	slack := map[bool]int64{false: listing.Local.Bytes(), true: listing.Bytes - listing.Local.Bytes()} // by whether they are archived
	for _, in := range due {
		if expiring(in) {
			slack[in.Archived] -= expiringPart * in.Bytes
		}
	}
	return slices.DeleteFunc(due, func(in catalog.Run) bool { return expiring(in) && slack[in.Archived] >= 0 })
}
