package storage

import (
	"testing"

	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/salvage"
)

func TestAStandInIsFoundInARunThatItWasMergedInto(t *testing.T) {
	for name, c := range map[string]struct {
		levels []uint8 // of the cuts at the indexes 1, 2 and so on. The last is the run's own.
		want   uint64
	}{
		"a window":              {[]uint8{0}, 0},
		"a stand-in":            {[]uint8{topLevel}, 1},
		"a merged run":          {[]uint8{0, 1, 0, topLevel}, 0},
		"sparse runs":           {[]uint8{0, topLevel, 0, topLevel + 1}, 0},
		"a stand-in at first":   {[]uint8{topLevel, 0, topLevel + 1}, 1},
		"a stand-in in between": {[]uint8{0, topLevel, topLevel, 0, topLevel + 1}, 3},
		"a stand-in at last":    {[]uint8{topLevel, 0, topLevel, topLevel + 1}, 4},
	} {
		var cuts []run.Cut
		for i, level := range c.levels {
			cuts = append(cuts, run.Cut{Index: uint64(i + 1), Digest: 1, Level: level})
		}
		end := cuts[len(cuts)-1]
		if got := run.LastStandIn(run.Extent{Through: end.Index, Digest: 1, Level: end.Level}, cuts[:len(cuts)-1], topLevel); got != c.want {
			t.Errorf("%s: got %d, not %d", name, got, c.want)
		}
	}
	if got := run.LastStandIn(run.Extent{Through: 9, Level: topLevel}, nil, topLevel); got != 0 {
		t.Errorf("a merged run of format 1 gave %d", got)
	}
}

func TestAStandInIsFoundAfterAMergeWithTheWindowBeforeIt(t *testing.T) {
	t.Parallel()
	h := newHistory(3, 40)
	n := newNode(t, h, newMem(1), small)
	for len(n.runs()) < 2 {
		h.grow(5)
		n.seal()
	}
	lost := n.runs()[1].Extent
	must(t, n.node.StandIn(t.Context(), 0, salvage.Holding{Extent: lost}))
	_, err := n.rewrite(t.Context(), n.runs()[:2], topLevel, nil)
	must(t, err)
	if found, err := n.lastEnded(t.Context(), &layout{runs: n.runs()}, lost.Through, 0, 0); err != nil || found.LostThrough != lost.Through {
		t.Errorf("the search gave %+v (%v), and the stand-in ended at %d", found, err, lost.Through)
	}
}
