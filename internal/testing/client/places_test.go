package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
)

func TestWaitersOfOneSessionKeepTheirPlaces(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	client := cluster.Client(longLease)
	shared := must(client.NewSession(ctx, driftproof.SessionConfig{}))(t)
	other := must(client.NewSession(ctx, driftproof.SessionConfig{}))(t)
	held := must(shared.Acquire(ctx, "dock"))(t)
	awaitWaiters := func(n int) {
		eventually(t, fmt.Sprint(n, " calls are queued"), func() bool { return must(client.Describe(ctx, "dock"))(t).Waiters == n })
	}
	type waiter struct {
		granted chan *driftproof.Lease
		cancel  func()
	}
	var waiters []waiter
	for i, s := range []*driftproof.Session{shared, shared, other, shared, other, shared, shared} {
		waiting, cancel := context.WithCancel(ctx)
		defer cancel()
		w := waiter{make(chan *driftproof.Lease, 1), cancel}
		go func() {
			l, _ := s.Acquire(waiting, "dock") // nil fails the test, unless the call was cancelled
			w.granted <- l
		}()
		waiters = append(waiters, w)
		awaitWaiters(i + 1)
	}
	for _, i := range []int{6, 3, 0} {
		waiters[i].cancel()
		waiters = slices.Delete(waiters, i, i+1)
	}
	awaitWaiters(len(waiters))
	for _, w := range waiters {
		check(t, held.Release(ctx))
		next := receive(ctx, t, w.granted)
		if next.Token() != held.Token()+1 {
			t.Fatalf("token %d follows %d", next.Token(), held.Token())
		}
		held = next
	}
}

// Calls of two sessions queue, try and give up at random, so that withdrawals cross grants.
func TestPlacesThatAreGivenUpLeaveNothingBehind(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	client := cluster.Client(longLease)
	var holders atomic.Int32
	var callers sync.WaitGroup
	for range 2 {
		var unreleased *driftproof.Lease // as the hooks have told
		s := must(client.NewSession(ctx, driftproof.SessionConfig{Hooks: driftproof.Hooks{
			Granted: func(l *driftproof.Lease) {
				if unreleased != nil {
					t.Errorf("token %d was granted before %d was released", l.Token(), unreleased.Token())
				}
				unreleased = l
			},
			Released: func(*driftproof.Lease) { unreleased = nil },
		}}))(t)
		visit := func() error {
			waiting, cancel := context.WithTimeout(ctx, []time.Duration{patience, rand.N(time.Millisecond), rand.N(20 * time.Millisecond)}[rand.N(3)])
			defer cancel()
			acquire := []func(context.Context, string) (*driftproof.Lease, error){s.Acquire, s.Acquire, s.TryAcquire}[rand.N(3)]
			l, err := acquire(waiting, "dock")
			if errors.Is(err, driftproof.ErrBusy) || errors.Is(err, context.DeadlineExceeded) {
				return ctx.Err()
			} else if err != nil {
				return err
			}
			if holders.Add(1) != 1 {
				t.Error("two calls hold the shard")
			}
			_, err = l.Append(nil, event(1))
			holders.Add(-1)
			return errors.Join(err, l.Release(ctx))
		}
		for range 6 {
			callers.Go(func() {
				for range 60 {
					if err := visit(); err != nil {
						t.Error(err)
						return
					}
				}
			})
		}
	}
	callers.Wait()
	eventually(t, "the shard is free", func() bool { return !must(client.Describe(ctx, "dock"))(t).Held })
}
