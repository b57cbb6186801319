package plan

import (
	"testing"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

func TestOnlyALeaderWhoseCopiesAreLateRemakesRuns(t *testing.T) {
	for name, c := range map[string]struct {
		windows          int
		change           func(*world, *View)
		kind             Kind
		remakes, fetches int
	}{
		"calm":       {calmUnsealed, func(*world, *View) {}, Copy, 0, calmUnsealed},
		"late":       {calmUnsealed + 1, func(*world, *View) {}, Copy, 3, 1},
		"very late":  {8, func(*world, *View) {}, Copy, 3, maxCopying},
		"unsealed":   {8, func(w *world, _ *View) { w.sealed = 0 }, Check, 3, maxCopying},
		"a follower": {8, func(_ *world, v *View) { v.Spared = 2 }, Copy, 0, maxCopying},
		"slow":       {8, func(_ *world, v *View) { v.Slow = true }, Copy, 0, maxCopying},
		"few cores":  {8, func(_ *world, v *View) { v.Cores = 4 }, Copy, 0, maxCopying},
	} {
		w := newWorld(t, 1, 3)
		for i := range c.windows {
			w.cut()
			w.nodes[1].Runs = append(w.nodes[1].Runs, catalog.Run{Info: run.Info{Extent: w.windows[i]}})
		}
		n := w.nodes[0]
		w.sealed, w.now, n.Cores = c.windows, 100, 8
		c.change(w, &n.View)
		w.look(n)
		w.decide(n)
		w.decide(n) // what is under way keeps its slots
		counts := map[bool]int{}
		for _, task := range n.Busy {
			if counts[task.Remake]++; task.Kind != c.kind || task.From != 2 {
				t.Errorf("%s: it does %+v", name, task)
			}
		}
		if counts[true] != c.remakes || counts[false] != c.fetches {
			t.Errorf("%s: it remakes %d runs and fetches %d, want %d and %d", name, counts[true], counts[false], c.remakes, c.fetches)
		}
	}
}
