package query

import (
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestAPrefixIsNarrowedToItsStreamsAsTheyCome(t *testing.T) {
	const step = 2*minGap + 1
	lastOfEachStep := func(first, end wire.ShardID, yield func(wire.ShardID)) {
		for id := first; id < end; id++ {
			if id%step == step-1 {
				yield(id)
			}
		}
	}
	var few narrowed
	var want []wire.ShardID
	for end := wire.ShardID(step); end <= 3*step; end += step {
		want = append(want, end-1, end)
		if got := few.extend([]wire.ShardID{0, end}, namesPerTurn, lastOfEachStep); !slices.Equal(got, want) {
			t.Fatalf("the ranges are %v, want %v", got, want)
		}
	}
	if got := new(narrowed).extend([]wire.ShardID{0, 9}, namesPerTurn, lastOfEachStep); got == nil || len(got) > 0 {
		t.Errorf("a prefix with no streams has the ranges %#v", got)
	}
}
