package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/prefix"
)

func TestAPrefixIsNarrowedToItsStreamsAsTheyCome(t *testing.T) {
	r := startAlone(t)
	var want []wire.ShardID
	for round := range wire.ShardID(3) {
		for i := range 2 * leastGap {
			r.acquire(fmt.Sprintf("other/%d/%d", round, i))
		}
		r.acquire(fmt.Sprint("few/", round))
		end := (round + 1) * (2*leastGap + 1)
		if want = append(want, end-1, end); !slices.Equal(r.narrow(prefix.Parse("few"), []wire.ShardID{0, end}), want) {
			t.Fatalf("the ranges are %v, want %v", r.narrow(prefix.Parse("few"), []wire.ShardID{0, end}), want)
		}
	}
	if got := r.narrow(prefix.Parse("none"), []wire.ShardID{0, 9}); got == nil || len(got) > 0 {
		t.Errorf("a prefix with no streams has the ranges %#v", got)
	}
}
