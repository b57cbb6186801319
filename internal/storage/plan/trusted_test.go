package plan

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// someHistory has a few holes and runs of another history, and a chain that knows some of its cuts.
func someHistory(random *rand.Rand) (runs catalog.Runs, c Chain) {
	c = Chain{Cuts: map[uint64]uint64{}, Sealed: 1 + random.Uint64N(14), Known: 14, Current: true}
	for after := uint64(catalog.Origin); after < 14; after++ {
		r := catalog.Run{Info: run.Info{Extent: run.Extent{After: after, Through: after + 1, AfterDigest: after - 1, Digest: after}, Events: after, Bytes: 100},
			Archived: random.IntN(2) == 0}
		if random.IntN(4) == 0 || r.Through == c.Sealed {
			c.Cuts[r.Through] = r.Digest
		}
		switch random.IntN(25) {
		case 0:
			continue
		case 1:
			r.Digest += 100
		case 2:
			r.AfterDigest += 100
		}
		runs = append(runs, r)
	}
	return runs, c
}

func TestLookingOnlyAtTheNewestRunsChangesNoDecision(t *testing.T) {
	random, shortened := rand.New(rand.NewPCG(1, 1)), 0
	for range 5000 {
		runs, c := someHistory(random)
		trusted, _ := c.Judge(runs)
		got, want := c.Trusted(catalog.ListingOf(runs)), catalog.ListingOf(trusted)
		if !slices.Equal(got.Runs, want.Runs) || !slices.Equal(got.Local, want.Local) || got.Linked != want.Linked || got.Bytes != want.Bytes ||
			got.Events != want.Events || got.Reach() != trusted.Reach(catalog.Origin) {
			t.Fatalf("of %v it trusts %+v, and not %+v", runs, got, want)
		}
		theirs, _ := someHistory(random)
		v := View{Chain: c, Self: 1, Members: []uint64{1, 2, 3}, Runs: runs, Peers: []Peer{{ID: 2, Able: true, Runs: theirs}}}
		all := Decide(&v)
		if v.Runs, v.Whole = c.Undecided(catalog.ListingOf(runs), c.Sealed); len(v.Runs) < len(runs) {
			shortened++
		}
		if few := Decide(&v); !slices.Equal(few.Start, all.Start) || !slices.Equal(few.Learned, all.Learned) || few.Lost != all.Lost {
			t.Fatalf("with %v it decides %+v, and with %v, %+v", runs, all, v.Runs, few)
		}
	}
	if shortened < 1000 {
		t.Errorf("only %d lists were shortened", shortened)
	}
}
