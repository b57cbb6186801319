package replica

import (
	"fmt"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestAPageEndsAtItsLimitInsideABatch(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		t.Run(fmt.Sprint("sealed=", sealed), func(t *testing.T) {
			r := startAlone(t)
			a, other, b := r.acquire("s/a"), r.acquire("other"), r.acquire("s/b")
			for seq := wire.Seq(1); seq <= 15; seq += 5 {
				for _, l := range []lease{b, other, a} {
					r.append(l, seq, "1", "2", "3", "4", "5")
				}
			}
			if sealed {
				r.sealWith(45)
			}
			for _, limit := range []int{1, 3, 5, 7, 29, 30} {
				c := r.consume(&pb.FeedRequest{Prefix: "s/", Limit: uint32(limit)})
				for caughtUp := false; !caughtUp; {
					page, events := c.page(), 0
					for _, s := range page.GetStreams() {
						events += len(s.GetEvents())
					}
					if caughtUp = page.GetCaughtUp(); events > limit || events == 0 && !caughtUp {
						t.Fatalf("with a limit of %d, a page has %d events", limit, events)
					}
				}
				c.drain(map[string]uint64{"s/a": 16, "s/b": 16}, nil)
			}
		})
	}
}
