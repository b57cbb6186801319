package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
)

func holdUntilDrained(l *driftproof.Lease) error {
	<-l.Draining().Done()
	return nil
}

func TestAPoolIsPausedResumedAndRetired(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease)
	held := func(n int, state driftproof.PoolState) {
		t.Helper()
		awaitPool(ctx, t, c, "p", fmt.Sprint(n, " shards are held"), func(p driftproof.PoolInfo) bool { return p.Held == n && p.State == state })
	}
	check(t, c.Admin().PutPool(ctx, driftproof.Pool{Name: "p", Shards: 4, Block: 2}))
	turnedAway := make(chan struct{})
	inBackground(ctx, t, func(ctx context.Context) error {
		defer close(turnedAway)
		if err := c.Work(ctx, "p", holdUntilDrained); !errors.Is(err, driftproof.ErrNotFound) {
			return errors.Join(errors.New("the worker was not turned away"), err)
		}
		return nil
	})
	held(4, driftproof.PoolActive)
	_, err := c.Acquire(ctx, "p/1")
	wantError(t, err, driftproof.ErrInvalid)

	check(t, c.Admin().PausePool(ctx, "p"))
	lease := must(c.Acquire(ctx, "p/1"))(t)
	held(1, driftproof.PoolPaused)
	check(t, c.Admin().ResumePool(ctx, "p"))
	held(3, driftproof.PoolActive) // the other block, and the shard that is held by name
	must(lease.Append([]byte("set by hand"), event(1)))(t)
	check(t, lease.Release(ctx))
	held(4, driftproof.PoolActive)

	check(t, c.Admin().RetirePool(ctx, "p"))
	held(0, driftproof.PoolRetired)
	<-turnedAway
	wantError(t, c.Work(ctx, "p", holdUntilDrained), driftproof.ErrNotFound)
	wantStream(ctx, t, c, "p/1", driftproof.ReadOptions{}, events(1, 1))
}

func TestAPoolWithPartitionsAdoptsStreams(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease)
	var lease *driftproof.Lease
	pool := driftproof.Pool{Name: "p", Shards: 4, Partitions: 2, Adopt: true}
	for n := 1; n <= 3; n++ {
		lease = must(c.Acquire(ctx, "p/2"))(t)
		must(lease.Append(nil, event(n)))(t)
		wantError(t, c.Admin().PutPool(ctx, pool), driftproof.ErrRefused)
		check(t, lease.Release(ctx))
	}
	check(t, c.Admin().PutPool(ctx, pool))
	blocks, _ := takeBlocks(ctx, t, c)
	b := receive(ctx, t, blocks)
	for b.Index() != 1 {
		b = receive(ctx, t, blocks)
	}
	if check(t, b.Append([]byte("live"), driftproof.Item{Shard: 2, Data: event(4)})); b.Token() != lease.Token()+1 {
		t.Fatalf("the token went from %d to %d", lease.Token(), b.Token())
	}
	wantStream(ctx, t, c, "p/2", driftproof.ReadOptions{}, events(1, 4))
}

func TestShardsLeaveAWorkerWhoseHandlersFail(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(quiet, func(c *driftproof.Config) { c.Lease = 3 * time.Second })
	check(t, c.Admin().PutPool(ctx, driftproof.Pool{Name: "p", Shards: 8}))
	var served atomic.Int32
	for _, handler := range []func(*driftproof.Lease) error{
		func(*driftproof.Lease) error { return errors.New("this machine cannot reach the source") },
		func(l *driftproof.Lease) error {
			served.Add(1)
			defer served.Add(-1)
			return holdUntilDrained(l)
		},
	} {
		inBackground(ctx, t, func(ctx context.Context) error { return c.Work(ctx, "p", handler) })
	}
	awaitPool(ctx, t, c, "p", "the healthy worker has every shard", func(p driftproof.PoolInfo) bool { return p.OnProbation == 1 && served.Load() == 8 })
}

func TestAShardLeavesAWorkerThatFailsOnlyOnIt(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(quiet, func(c *driftproof.Config) { c.Lease = 3 * time.Second })
	check(t, c.Admin().PutPool(ctx, driftproof.Pool{Name: "p", Shards: 16}))
	var first atomic.Int32
	moved := make(chan struct{}, 1)
	for worker := range int32(2) {
		inBackground(ctx, t, func(ctx context.Context) error {
			return c.Work(ctx, "p", func(l *driftproof.Lease) error {
				if l.Shard() == "p/0" {
					if first.CompareAndSwap(0, worker+1); first.Load() == worker+1 {
						return errors.New("this machine cannot reach this shard's source")
					}
					select {
					case moved <- struct{}{}:
					default:
					}
				}
				return holdUntilDrained(l)
			})
		})
	}
	receive(ctx, t, moved)
}
