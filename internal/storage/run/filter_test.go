package run

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestAFilterAdmitsItsStreamsAndFewOthers(t *testing.T) {
	const all = 1 << 18
	for _, step := range []wire.ShardID{1, 5, 64, 1000} {
		var ids []wire.ShardID
		for id := wire.ShardID(0); id < all; id += step {
			ids = append(ids, id)
		}
		r, others := Reader{filter: newFilter(ids)}, 0
		for id := range wire.ShardID(all) {
			if held := id%step == 0; held && !r.MayHold(id) {
				t.Fatalf("step %d: stream %d is left out", step, id)
			} else if !held && r.MayHold(id) {
				others++
			}
		}
		if others > all/filterBits || step <= filterBits && others > 0 {
			t.Errorf("step %d: %d other streams are admitted", step, others)
		}
	}
}
