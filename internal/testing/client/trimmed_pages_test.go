package client_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/driftproof/driftproof"
)

// Each page has one event, and the reader goes on as soon as the trim is confirmed.
func TestNoPushedPageComesAfterItsTrim(t *testing.T) {
	const events, trimmedAt = 9, 6
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease)
	for round := range 4 {
		lease := must(c.Acquire(ctx, fmt.Sprint("dock-", round)))(t)
		for range events {
			must(lease.Append(nil, make([]byte, driftproof.MaxEventBytes)))(t)
		}
		for e, err := range c.Read(ctx, lease.Shard(), driftproof.ReadOptions{Stale: round%2 == 1}) {
			switch {
			case err != nil:
				if _, trimmed := errors.AsType[*driftproof.TrimmedError](err); !trimmed {
					t.Fatal(err)
				}
			case e.Seq > trimmedAt:
				t.Fatalf("in round %d, event %d came after its trim", round, e.Seq)
			case e.Seq == trimmedAt:
				must(c.Admin().Trim(ctx, lease.Shard(), events+1))(t)
			}
		}
	}
}
