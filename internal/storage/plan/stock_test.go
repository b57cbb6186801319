package plan

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// stockOf returns the stock of some runs, of which each window has one log index and lasts a second.
func stockOf(runs catalog.Runs, fanIn int, keepLocal time.Duration) *Stock {
	return &Stock{Listing: catalog.ListingOf(runs), FanIn: fanIn, SmallGroup: 100, Archives: keepLocal > 0, KeepLocal: keepLocal,
		ServiceMilli: 1000 * int64(runs[len(runs)-1].Through), IndexBytes: func(catalog.Run) int64 { return 0 },
		Header: func(r catalog.Run) (run.Header, error) {
			return run.Header{StartMilli: 1000 * int64(r.After), EndMilli: 1000 * int64(r.Through)}, nil
		}}
}

func withWindow(runs catalog.Runs, bytes int64) catalog.Runs {
	after := uint64(catalog.Origin)
	if len(runs) > 0 {
		after = runs[len(runs)-1].Through
	}
	return append(runs, catalog.Run{Info: run.Info{Extent: run.Extent{After: after, Through: after + 1}, Events: 1, Bytes: bytes}})
}

// Merges end in any order, since several go on at once.
func TestMergesInAnyOrderMakeRunsThatNestAndLeaveFew(t *testing.T) {
	forSeeds(t, 40, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 2))
		fanIn, keepLocal := 2+random.IntN(3), time.Duration(random.IntN(3))*20*time.Second
		var runs catalog.Runs
		mergeOne := func() bool {
			s := stockOf(runs, fanIn, keepLocal)
			for _, level := range random.Perm(topLevel) {
				due, _ := s.Due(uint8(level), runs)
				if len(due) == 0 {
					continue
				}
				parts := due[random.IntN(len(due))]
				whole, windows := parts.Joined(uint8(level)+1), uint64([]int{fanIn, fanIn * fanIn}[level])
				if whole.Through-whole.After != windows || (whole.After-catalog.Origin)%windows != 0 {
					t.Fatalf("%+v is due, with groups of %d", whole, fanIn)
				}
				at := slices.Index(runs, parts[0])
				runs = slices.Replace(runs, at, at+len(parts), catalog.Run{Info: run.Info{Extent: whole, Events: 1, Bytes: parts.Bytes()}})
				return true
			}
			return false
		}
		for range 600 {
			runs = withWindow(runs, []int64{1, 1000, 1000}[(seed+uint64(len(runs))/50)%3])
			for random.IntN(3) == 0 && mergeOne() {
				continue
			}
		}
		for mergeOne() {
			continue
		}
		s := stockOf(runs, fanIn, keepLocal)
		if counts := s.Unmerged(); slices.Max(counts[:]) > MaxUnmerged+fanIn || s.Late(0) {
			t.Errorf("with nothing due, %v runs wait, and merging is late: %v", counts, s.Late(0))
		}
	})
}

func TestAFewGroupsThatNodesAreAtDoNotMakeMergingLate(t *testing.T) {
	var runs catalog.Runs
	for range 4*4 + 10 {
		runs = withWindow(runs, 1000)
	}
	if s := stockOf(runs, 4, 10*time.Second); !s.Late(1) || s.Late(2) {
		t.Errorf("of four groups that are due, %d must wait for a slot", BusyGroups)
	}
	for range 4 {
		runs = withWindow(runs, 1000)
	}
	if !stockOf(runs, 4, 10*time.Second).Late(5) {
		t.Error("five merges at once go on resting")
	}
}

func TestWritersSettleAtASlowArchivesPaceBeforeTheDiskIsFull(t *testing.T) {
	const room, window, offered = 200 << 30, 256 << 20, 110 << 20
	for _, taken := range []float64{5 << 20, 20 << 20, 100 << 20} {
		var overdue, rate float64
		for range 100_000 { // seconds
			// This is the doors' curve for merging.
			if rate = offered; ArchiveBacklog(int64(overdue), room-int64(overdue)) > 0 {
				rate = min(rate, 4*window/math.Exp2(float64(ArchiveBacklog(int64(overdue), room-int64(overdue)))/32))
			} else if overdue > room/2+offered*4 {
				t.Fatalf("with %.0f bytes overdue, nobody is slowed", overdue)
			}
			overdue = max(overdue+rate-taken, 0)
		}
		if overdue < room/2 || overdue > room*0.9 || math.Abs(rate/taken-1) > 0.05 {
			t.Errorf("an archive that takes %.0f bytes a second leaves %.0f overdue, and writers send %.0f", taken, overdue, rate)
		}
	}
}
