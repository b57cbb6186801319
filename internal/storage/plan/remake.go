package plan

import (
	"slices"

	"github.com/driftproof/driftproof/internal/storage/run"
)

// The leader has no turn at sorting, and the fullest link. So once its copies are late, it makes a peer's run again from
// its own bundles. The result counts as fetched, and is checked as such. See journal/the-leaders-link.md.

// findRemakable finds the windows whose runs peers offer and the node lacks, if those are more than in a set that keeps up.
func (p *planner) findRemakable() {
	if p.Self != p.Spared || p.Slow || p.Starved || p.Cores < coresPerSort {
		return
	}
	offered := map[run.Extent]bool{}
	for _, o := range p.offers {
		offered[o.Run.Extent] = true
	}
	waiting := map[run.Extent]bool{}
	for _, w := range p.Windows {
		// A small run takes a round trip to fetch, whatever the link has room for.
		if offered[w.Extent] && w.Indexed && w.Digest != 0 && w.Bytes > smallWindowBytes && len(p.Runs.Overlap(w.After, w.Through)) == 0 {
			waiting[w.Extent] = true
		}
	}
	if len(waiting) > calmUnsealed {
		p.remakable = waiting
	}
}

// mayRemake reports whether a task fetches a run that the node would sooner sort, and has not just tried to.
func (p *planner) mayRemake(t Task) bool {
	t.Remake = true
	return (t.Kind == Check || t.Kind == Copy) && p.remakable[t.Run.Extent] && !t.Run.Archived && !slices.Contains(p.Resting, t)
}
