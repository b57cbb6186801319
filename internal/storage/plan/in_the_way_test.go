package plan

import (
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// The peers have merged past the node's run before it could be judged, so no cut of this history will ever refute it.
func TestALostRunInsideAPeersRunGivesWayAtAnyLevel(t *testing.T) {
	runOf := func(e run.Extent) catalog.Run { return catalog.Run{Info: run.Info{Extent: e}} }
	theirs := runOf(run.Extent{After: catalog.Origin, Through: 40, Level: 2, Digest: 4})
	for _, after := range []uint64{catalog.Origin, 20} {
		for level := range uint8(4) {
			for current, want := range map[bool][]Task{false: nil, true: {{Kind: Copy, Run: theirs, From: 2}}} {
				lost := runOf(run.Extent{After: after, Through: 30, Level: level, Digest: 99})
				p := Decide(&View{Chain: Chain{Cuts: map[uint64]uint64{40: 4}, Sealed: 40, Known: 40, Current: current},
					Self: 1, Members: []uint64{1, 2, 3}, Runs: catalog.Runs{lost}, Peers: []Peer{{ID: 2, Runs: catalog.Runs{theirs}}}})
				if !slices.Equal(p.Start, want) {
					t.Errorf("with %+v and a ledger that is current (%v), it starts %v, not %v", lost.Extent, current, p.Start, want)
				}
			}
		}
	}
}
