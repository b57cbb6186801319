package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
)

func TestShutdownKeepsTimeToReleaseLeasesBehindASlowHandler(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	client := cluster.Client(longLease, quiet)
	check(t, client.Admin().PutPool(ctx, driftproof.Pool{Name: "slow", Shards: 1}))
	named := must(client.Acquire(ctx, "dock"))(t)
	began := make(chan struct{})
	go func() {
		_ = client.Work(ctx, "slow", func(*driftproof.Lease) error { // it ends with the test
			close(began)
			<-ctx.Done()
			return nil
		})
	}()
	receive(ctx, t, began)
	closing, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	wantError(t, client.Shutdown(closing), context.DeadlineExceeded)
	wantError(t, named.Err(), driftproof.ErrReleased) // which the service has confirmed
}

func TestClosingTheDefaultSessionReleasesWhatItsSparesHold(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	client := cluster.Client(longLease)
	first := must(client.Acquire(ctx, "dock"))(t)
	granted := make(chan *driftproof.Lease, 1)
	go func() {
		l, _ := client.Acquire(ctx, "dock") // nil fails the test
		granted <- l
	}()
	eventually(t, "the second call is queued", func() bool { return must(client.Describe(ctx, "dock"))(t).Waiters == 1 })
	check(t, first.Release(ctx))
	second := receive(ctx, t, granted)
	check(t, first.Session().Close(ctx))
	wantError(t, second.Err(), driftproof.ErrReleased)
}

func TestMoreWaitersThanSpareSessionsAreAllServed(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	client := cluster.Client(longLease)
	first := must(client.Acquire(ctx, "dock"))(t)
	const waiters = 100
	done := make(chan error)
	for range waiters {
		go func() {
			l, err := client.Acquire(ctx, "dock")
			if err == nil {
				err = l.Release(ctx)
			}
			done <- err
		}()
	}
	eventually(t, "every call has a place", func() bool { return must(client.Describe(ctx, "dock"))(t).Waiters == waiters })
	check(t, first.Release(ctx))
	for range waiters {
		check(t, receive(ctx, t, done))
	}
}
