package state

import (
	"math"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// keeper is a leader with a set of five nodes.
type keeper struct {
	*fleet
	reports map[uint64]sets.Report
	// lacking has, by node, the stretches of which it says that it has only bundles.
	lacking map[uint64][]uint64
}

func startKeeper(t *testing.T) *keeper {
	f := startSets(t)
	f.must(&pb.SetRequest{Action: pb.SetRequest_ACTION_ADD, Set: 1, Members: nodes(4, 5, 6, 7, 8)})
	f.report(nodes(1, 2, 3), nodes(1, 2, 3, 4, 5, 6, 7, 8))
	return &keeper{f, map[uint64]sets.Report{}, map[uint64][]uint64{}}
}

// poll has all nodes but some report that they have the runs, and commits what the leader makes of that.
func (k *keeper) poll(silent ...uint64) {
	v := k.m.Sets()[1]
	for _, n := range nodes(4, 5, 6, 7, 8) {
		var report sets.Report
		if !slices.Contains(silent, n.Id) {
			own := &pb.SetReport{Set: 1, OnlyInBundles: append(slices.Clone(k.lacking[n.Id]), v.Latest, math.MaxUint64)}
			for _, cut := range v.Cuts {
				own.Sealable, own.SealableDigest = cut.Index, cut.Digest
			}
			report.NodeReport = &pb.NodeReport{Incarnation: n.Incarnation, Sets: []*pb.SetReport{own}}
		}
		report.Follow(new(k.reports[n.Id]), []uint64{0, k.m.OpenWindow(1)})
		k.reports[n.Id] = report
	}
	if steps := sets.Decide(k.m.Sets(), nodes(1, 2, 3), k.reports); steps != nil {
		k.must(steps)
	}
}

// seal returns the cuts of so many new windows.
func (k *keeper) seal(windows int, silent ...uint64) (cuts []uint64) {
	for range windows {
		k.poll(silent...)
		k.poll(silent...)
		k.must(&pb.CutRequest{})
		cuts = append(cuts, k.m.Latest(1).Index)
		k.poll(silent...)
	}
	return cuts
}

func (k *keeper) want(when string, cuts ...[]uint64) {
	k.tb.Helper()
	for _, m := range []*Machine{k.m, reload(k.tb, snapshotOf(k.m))} {
		var kept []uint64
		for _, w := range m.KeptWindows(1) {
			if kept = append(kept, w.Cut); w.Verdicts[len(w.Verdicts)-1].GetIndex() != w.Cut {
				k.tb.Fatalf("%s, the verdicts of the window through %d end elsewhere", when, w.Cut)
			}
		}
		if !slices.Equal(kept, slices.Concat(cuts...)) {
			k.tb.Fatalf("%s, the state keeps the windows through %v, not %v", when, kept, cuts)
		}
	}
}

func TestASilentNodeHasOnlyTheWindowsKeptThatItMayHaveBundlesOf(t *testing.T) {
	k := startKeeper(t)
	k.seal(1, 8)
	k.want("before version 4")
	k.must(&pb.ClusterVersion{Version: 4})
	before := k.seal(3)[2:]
	k.want("while all nodes keep up", before)
	first := k.seal(40, 8)
	k.want("while one is away", before, first[:15], first[39:])
	second := k.seal(40, 7, 8)
	k.want("while another is away too", before, first[:15], first[39:], second[:2], second[39:])
	k.poll(8)
	k.want("once that has caught up", before, first[:15], second[39:])
	k.poll()
	k.want("once both have", second[39:])
}

func TestAWindowIsKeptForASilentNodeThatHasConfirmedOneOfItsBundles(t *testing.T) {
	k := startKeeper(t)
	k.must(&pb.ClusterVersion{Version: 4})
	first := k.seal(20, 8)
	var id wire.ShardID
	for k.m.setOf(id) != 1 {
		id++
	}
	k.wantStatus("an append", wire.Stored, 1, k.m.OpenWindow(1), nodes(4, 5, 8), id)
	later := k.seal(20, 8)
	k.want("while only doors reach a node", first[:16], later[:1], later[19:])
}

func TestWindowsAreKeptForANodeThatSaysThatItHasOnlyTheirBundles(t *testing.T) {
	k := startKeeper(t)
	k.must(&pb.ClusterVersion{Version: 4})
	k.lacking[8] = []uint64{k.seal(1)[0], math.MaxUint64}
	cuts := k.seal(maxKeptWindows + 2)
	k.want("while it gets no run", cuts[:maxKeptWindows])
	k.lacking[8] = []uint64{cuts[0], cuts[2], cuts[10], cuts[11]}
	k.poll()
	k.want("once it has most", cuts[1:3], cuts[11:12])
}
