package controller

import (
	"maps"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestALostTrimHarmsItsSetsWhateverOthersHaveLost(t *testing.T) {
	for name, c := range map[string]struct {
		holders []wire.SetID
		freed   wire.Seq
		want    []wire.SetID
	}{
		"the lost piece explains the hole": {holders: []wire.SetID{1, 3}, want: []wire.SetID{3}},
		"the stream was never there":       {holders: []wire.SetID{1}, want: []wire.SetID{1, 3}},
		"kept events were freed":           {holders: []wire.SetID{1, 3}, freed: 9, want: []wire.SetID{1, 3}},
	} {
		found := &survey{lost: []lostPiece{{set: 3}}, freed: []wire.Seq{c.freed}}
		found.readable.firsts = []wire.Seq{1}
		plan := &lossPlan{streams: map[wire.ShardID]streamLoss{0: {whole: 9}}}
		harmed := harmedSets(found, plan, func(wire.ShardID) []wire.SetID { return c.holders })
		if got := slices.Sorted(maps.Keys(harmed)); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
