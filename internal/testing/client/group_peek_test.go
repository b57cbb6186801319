package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/driftproof/driftproof"
)

// A seal puts events in the order of their streams, so that the later ones of "dock" come before that of "dock/bad".
func TestPeekShowsTheEventAtFaultAfterASeal(t *testing.T) {
	for _, c := range []struct {
		before int
		fails  bool // or else it leaves, as a consumer does whose process dies
	}{{0, true}, {3, true}, {0, false}, {3, false}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			d := newDock(t)
			admin := d.client.Admin()
			for range c.before {
				d.write(1)
			}
			must(d.run(saved))(t)
			must(must(d.client.Acquire(d.ctx, "dock/bad"))(t).Append(nil, []byte("bad")))(t)
			d.write(5)
			try := func(times int) {
				ctx, stop := context.WithCancel(d.ctx)
				defer stop()
				check(t, d.client.Consume(ctx, "g", func(s *driftproof.Share) error {
					for page, err := range s.Pages(driftproof.PageOptions{}) {
						if err != nil || !slices.ContainsFunc(page.Events, func(e driftproof.Event) bool { return e.Shard == "dock/bad" }) {
							continue
						}
						if times--; times > 0 {
							return errors.New("cannot parse")
						}
						stop()
						<-s.Draining().Done()
						break
					}
					return nil
				}))
			}
			if c.fails {
				try(2)
			} else {
				try(1)
				try(1)
			}
			for _, when := range []string{"before", "after"} {
				if e := must(admin.Peek(d.ctx, "g", 0))(t); e.Shard != "dock/bad" {
					t.Fatalf("%s the seal, peek shows event %d of %s", when, e.Seq, e.Shard)
				}
				check(t, admin.Erase(d.ctx)) // it seals every window
			}
		})
	}
}
