package state

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

func TestTheFirstSealedWindowsThatANodeLacksAreKept(t *testing.T) {
	f := startSets(t)
	f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_ADD, Set: 1, Members: nodes(4, 5, 6)})
	f.report(nodes(1, 2, 3), nodes(1, 2, 3, 4, 5, 6))
	// seal has the nodes seal a window, and say that they have the runs of all earlier ones.
	seal := func(reporting ...uint64) (cut uint64) {
		f.must(&pb.CutRequest{})
		v, reports := f.m.Sets()[1], map[uint64]sets.Report{}
		last := v.Cuts[len(v.Cuts)-1]
		for _, n := range nodes(reporting...) {
			own := &pb.SetReport{Set: 1, Copied: f.index, Sealable: last.Index, SealableDigest: last.Digest}
			reports[n.Id] = sets.Report{NodeReport: &pb.NodeReport{Incarnation: n.Incarnation, Sets: []*pb.SetReport{own}}}
		}
		f.must(sets.Decide(f.m.Sets(), nodes(1, 2, 3), reports))
		return last.Index
	}
	want := func(when string, count int, first uint64) {
		t.Helper()
		for _, m := range []*Machine{f.m, reload(t, snapshotOf(f.m))} {
			kept := m.KeptWindows(1)
			if len(kept) != count || count > 0 && (kept[0].Cut != first || kept[0].Verdicts[len(kept[0].Verdicts)-1].GetIndex() != first) {
				t.Fatalf("%s, the state keeps %+v", when, kept)
			}
		}
	}
	seal(4, 5)
	want("before version 4", 0, 0)
	f.must(&pb.ClusterVersion{Version: 4})
	seal(4, 5, 6)
	first := seal(4, 5, 6)
	want("while all nodes keep up", 1, first)
	for range 2 * maxKeptWindows {
		seal(4, 5)
	}
	want("while one is away", maxKeptWindows, first)
	want("once it has caught up", 1, seal(4, 5, 6))
}
