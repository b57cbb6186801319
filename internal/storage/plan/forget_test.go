package plan

import (
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

func TestANodeKeepsSealedWindowsWhoseRunsItLacks(t *testing.T) {
	for _, c := range []struct {
		name         string
		sealed, kept int
		bytes        int64
		short        bool
	}{
		{"a burst of small ones", 100, 100, smallWindowBytes, false},
		{"too many small ones", 1100, 1024, 1, false},
		{"some of a few bundles", 100, 64, 4 << 20, false},
		{"large ones", 100, maxSealedWindows, 200 << 20, false},
		{"small ones during an erasure", 100, 100, smallWindowBytes, true},
	} {
		w := newWorld(t, 1, 3)
		for range c.sealed {
			w.cut()
		}
		w.sealed = c.sealed
		v := w.nodes[0].View
		v.Sealed, v.SealedWindows, v.Short = w.sealedIndex(), uint64(c.sealed), c.short
		for _, extent := range w.windows {
			v.Windows = append(v.Windows, Window{Extent: extent, Indexed: true, Bytes: c.bytes})
		}
		if kept := c.sealed - Decide(&v).Forget; kept != c.kept {
			t.Errorf("%s: it keeps %d of %d, want %d", c.name, kept, c.sealed, c.kept)
		}
	}
}

func TestTheOldestHeldWindowsAreCopiedFirstAndThenTheNewestEarlierRuns(t *testing.T) {
	v := View{Chain: Chain{Cuts: map[uint64]uint64{}, Sealed: 21, Known: 21, Current: true}, Self: 1, Members: []uint64{1, 2, 3}, Peers: []Peer{{ID: 2, Able: true}}}
	for after := uint64(catalog.Origin); after < v.Sealed; after++ {
		extent := run.Extent{After: after, Through: after + 1, AfterDigest: after - 1, Digest: after}
		v.Peers[0].Runs, v.Cuts[extent.Through] = append(v.Peers[0].Runs, catalog.Run{Info: run.Info{Extent: extent}}), extent.Digest
		if after >= 18 {
			v.Windows = append(v.Windows, Window{Extent: extent, Indexed: true})
		}
	}
	var copied []uint64
	for _, task := range Decide(&v).Start {
		copied = append(copied, task.Run.After)
	}
	if want := []uint64{18, 19, 20, 17}; !slices.Equal(copied, want) {
		t.Errorf("it copies the runs after %v, want %v", copied, want)
	}
}

// A set that cannot seal has thousands of small windows. The planner decides many times a second, under the set's lock.
func BenchmarkDecideWithManyUnsealedWindows(b *testing.B) {
	v := View{Chain: Chain{Cuts: map[uint64]uint64{}, Sealed: catalog.Origin, Current: true}, Self: 1, Members: []uint64{1, 2, 3}}
	for after := uint64(catalog.Origin); after <= 4000; after++ {
		extent := run.Extent{After: after, Through: after + 1, AfterDigest: after - 1, Digest: after}
		v.Windows, v.Runs = append(v.Windows, Window{Extent: extent, Indexed: true}), append(v.Runs, catalog.Run{Info: run.Info{Extent: extent}})
		v.Cuts[extent.Through], v.Known = extent.Digest, extent.Through
	}
	v.Peers = []Peer{{ID: 2, Able: true, Runs: v.Runs}}
	for b.Loop() {
		if p := Decide(&v); p.Sealable.Index != v.Known {
			b.Fatalf("it stands for %d of %d", p.Sealable.Index, v.Known)
		}
	}
}
