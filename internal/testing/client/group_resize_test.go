package client_test

import (
	"context"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

func TestAResizeSkipsNothing(t *testing.T) {
	ctx, cluster := start(t, driftprooftest.Options{Servers: 1})
	client := cluster.Client(longLease, quiet)
	const streams = 24
	admin, scan, got := client.Admin(), scanner(ctx, t, client, streams), newConsumed(t)
	group := driftproof.Group{Name: "g", Prefix: "scans/", Shares: 2}
	check(t, admin.PutGroup(ctx, group))
	check(t, admin.ResizeGroup(ctx, "g", 3)) // before it has any position

	total := 0
	for _, shares := range []int{5, 1, 4} {
		scan()
		total += streams
		stop := got.join(ctx, client)
		got.await(total)
		wantError(t, admin.ResizeGroup(ctx, "g", shares), driftproof.ErrRefused)
		wantError(t, admin.DeleteGroup(ctx, "g"), driftproof.ErrRefused)
		stop()

		// Only share 0 gets the next events, so the others are behind it.
		scan()
		stop = inBackground(ctx, t, func(ctx context.Context) error {
			return client.Consume(ctx, "g", func(s *driftproof.Share) error {
				if s.Index() == 0 {
					return got.handle(s)
				}
				<-s.Draining().Done()
				return nil
			})
		})
		eventually(t, "share 0 is ahead", func() bool {
			got.mu.Lock()
			defer got.mu.Unlock()
			return got.total > total
		})
		stop()
		total += streams
		eventually(t, "the group is resized", func() bool { return admin.ResizeGroup(ctx, "g", shares) == nil })
	}
	stop := got.join(ctx, client)
	got.await(total)
	stop()

	refusals := make(chan error, 1)
	stop = inBackground(ctx, t, func(ctx context.Context) error {
		return client.Consume(ctx, "g", func(s *driftproof.Share) error {
			for _, err := range s.PagesFrom(nil, driftproof.PageOptions{}) {
				select {
				case refusals <- err:
				default:
				}
			}
			return nil
		})
	})
	wantError(t, receive(ctx, t, refusals), driftproof.ErrInvalid)
	stop()

	wantError(t, admin.ResizeGroup(ctx, "g", 0), driftproof.ErrInvalid)
	wantError(t, admin.ResizeGroup(ctx, "scans", 2), driftproof.ErrInvalid)
	wantError(t, admin.DeleteGroup(ctx, "scans"), driftproof.ErrNotFound)
	token := must(client.Describe(ctx, "g/0"))(t).Token
	eventually(t, "the group is deleted", func() bool { return admin.DeleteGroup(ctx, "g") == nil })
	check(t, admin.PutGroup(ctx, group))
	again := newConsumed(t)
	again.join(ctx, client)
	if again.await(total); must(client.Describe(ctx, "g/0"))(t).Token <= token {
		t.Errorf("the new group's token is not above %d", token)
	}
}
