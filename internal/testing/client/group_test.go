package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

// inBackground runs a worker until the test ends, or until stop is called.
func inBackground(ctx context.Context, t *testing.T, work func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var done sync.WaitGroup
	done.Go(func() { _ = work(ctx) })
	stop = func() {
		cancel()
		done.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// consumed is what a group's consumers have handled.
type consumed struct {
	t        *testing.T
	mu       sync.Mutex
	last     map[string]driftproof.Seq
	byShare  map[int]int
	shareOf  map[string]int
	total    int
	repeated int
}

func newConsumed(t *testing.T) *consumed {
	return &consumed{t: t, last: map[string]driftproof.Seq{}, byShare: map[int]int{}, shareOf: map[string]int{}}
}

func (c *consumed) handle(s *driftproof.Share) error {
	for page, err := range s.Pages(driftproof.PageOptions{}) {
		if err != nil {
			return err
		}
		c.mu.Lock()
		for _, e := range page.Events {
			switch last := c.last[e.Shard]; {
			case e.Seq <= last:
				c.repeated++
			case e.Seq > last+1:
				c.t.Errorf("%s went from %d to %d", e.Shard, last, e.Seq)
			default:
				c.last[e.Shard], c.total = e.Seq, c.total+1
				c.byShare[s.Index()]++
				c.shareOf[e.Shard] = s.Index()
			}
		}
		c.mu.Unlock()
	}
	return nil
}

func (c *consumed) join(ctx context.Context, client *driftproof.Client) (stop func()) {
	return inBackground(ctx, c.t, func(ctx context.Context) error { return client.Consume(ctx, "g", c.handle) })
}

func (c *consumed) await(total int) {
	c.t.Helper()
	eventually(c.t, fmt.Sprint(total, " events are consumed"), func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.total == total
	})
}

// scanner returns a function that adds an event to each shard of a new pool "scans".
func scanner(ctx context.Context, t *testing.T, c *driftproof.Client, shards int) func() {
	check(t, c.Admin().PutPool(ctx, driftproof.Pool{Name: "scans", Shards: shards, Partitions: 1, StartPaused: true}))
	block := must(c.AcquireBlock(ctx, "scans", 0))(t)
	return func() {
		items := make([]driftproof.Item, shards)
		for i := range items {
			items[i] = driftproof.Item{Shard: i, Data: []byte("scan")}
		}
		check(t, block.Append([]byte("cursor"), items...))
	}
}

func awaitPool(ctx context.Context, t *testing.T, c *driftproof.Client, name, what string, reached func(driftproof.PoolInfo) bool) {
	t.Helper()
	eventually(t, what, func() bool { return reached(must(c.Admin().Pool(ctx, name))(t)) })
}

func TestAGroupSplitsEvenlyAndHandsOverWithNoRepeat(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c, seen := cluster.Client(longLease), newConsumed(t)
	scan := scanner(ctx, t, c, 1024)
	must(must(c.Acquire(ctx, "other"))(t).Append(nil, event(1)))(t)
	for range 3 {
		scan()
	}
	check(t, c.Admin().PutGroup(ctx, driftproof.Group{Name: "g", Prefix: "scans/", Shares: 3, RebalanceDelay: time.Millisecond}))
	stopFirst := seen.join(ctx, cluster.Client(longLease))
	seen.await(3072)
	seen.mu.Lock()
	got := slices.Sorted(slices.Values([]int{seen.byShare[0], seen.byShare[1], seen.byShare[2]}))
	if seen.mu.Unlock(); !slices.Equal(got, []int{1023, 1023, 1026}) {
		t.Fatalf("the shares got %v events", got)
	}
	seen.join(ctx, cluster.Client(longLease))
	scan()
	awaitPool(ctx, t, c, "g", "both consumers have shares", func(p driftproof.PoolInfo) bool { return p.Workers == 2 && p.LeastPerWorker == 1 })
	scan()
	stopFirst()
	scan()
	if seen.await(6 * 1024); seen.repeated != 0 {
		t.Fatalf("%d events came twice", seen.repeated)
	}
}

func TestAGroupOutlivesACutOffConsumerAndItsLeader(t *testing.T) {
	ctx, cluster := start(t, driftprooftest.Options{})
	c, seen := cluster.Client(longLease), newConsumed(t)
	scan := scanner(ctx, t, c, 16)
	check(t, c.Admin().PutGroup(ctx, driftproof.Group{Name: "g", Shares: 4}))
	var network driftprooftest.Network
	seen.join(ctx, cluster.Client(shortLease, quiet, network.Attach))
	scan()
	seen.await(16)
	network.Cut()
	seen.join(ctx, cluster.Client(shortLease, quiet))
	scan()
	cluster.Stop(cluster.Leader())
	scan()
	seen.await(48)
	network.Heal()
	scan()
	seen.await(64)
}

func TestAShareThatEndsOnAFullPageIsToldThatItHasCaughtUp(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease, quiet)
	for _, shard := range []string{"dock", "dock", "other"} {
		l := must(c.Acquire(ctx, shard))(t)
		must(l.Append(nil, make([]byte, 1<<20)))(t)
		check(t, l.Release(ctx))
	}
	check(t, c.Admin().PutGroup(ctx, driftproof.Group{Name: "g", Prefix: "dock", Shares: 1}))
	pages := make(chan driftproof.FeedPage, 8)
	inBackground(ctx, t, func(ctx context.Context) error {
		return c.Consume(ctx, "g", func(s *driftproof.Share) error {
			for page, err := range s.Pages(driftproof.PageOptions{}) {
				if err != nil {
					return err
				}
				pages <- page
			}
			return nil
		})
	})
	events := 0
	for caughtUp := false; !caughtUp; {
		page := receive(ctx, t, pages)
		events, caughtUp = events+len(page.Events), page.CaughtUp
	}
	if events != 2 {
		t.Errorf("the share caught up after %d events", events)
	}
}

func TestAPageThatFailsComesAgainAndShowsAsLag(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease, quiet)
	writer := must(c.Acquire(ctx, "dock"))(t)
	must(writer.Append(nil, event(1)))(t)
	check(t, c.Admin().PutGroup(ctx, driftproof.Group{Name: "g", Shares: 1, FromNow: true}))
	must(writer.Append(nil, event(2)))(t) // before any consumer has started
	firsts, verdicts := make(chan driftproof.Seq), make(chan error)
	inBackground(ctx, t, func(ctx context.Context) error {
		return c.Consume(ctx, "g", func(s *driftproof.Share) error {
			for page, err := range s.Pages(driftproof.PageOptions{}) {
				if err == nil {
					firsts <- page.Events[0].Seq
					err = <-verdicts
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	})
	var lag time.Duration
	for _, verdict := range []error{errors.New("the database is down"), nil} {
		if first := receive(ctx, t, firsts); first != 2 {
			t.Errorf("the page begins with event %d", first)
		}
		awaitPool(ctx, t, c, "g", "the lag shows", func(p driftproof.PoolInfo) bool { lag = p.Lag; return lag > time.Second })
		verdicts <- verdict
	}
	awaitPool(ctx, t, c, "g", "the lag falls", func(p driftproof.PoolInfo) bool { return p.Lag < lag })
}

func TestAGroupLendsItsStreamsAndKeepsItsShape(t *testing.T) {
	ctx, cluster := start(t, driftprooftest.Options{Servers: 1, Secure: true})
	c, seen := cluster.Client(longLease), newConsumed(t)
	scanner(ctx, t, c, 4)()
	withKey := func(role driftproof.Role, prefix string) *driftproof.Client {
		_, secret, err := c.Admin().CreateKey(ctx, driftproof.Key{Name: string(role), Role: role, Prefix: prefix})
		check(t, err)
		return cluster.Client(longLease, func(c *driftproof.Config) { c.Key = secret })
	}
	group := driftproof.Group{Name: "g", Prefix: "scans/", Shares: 2}
	wantError(t, withKey(driftproof.RoleAdmin, "g/").Admin().PutGroup(ctx, group), driftproof.ErrDenied)
	check(t, c.Admin().PutGroup(ctx, group))
	check(t, c.Admin().PutGroup(ctx, group))
	seen.join(ctx, withKey(driftproof.RoleWrite, "g/"))
	seen.await(4)

	for _, changed := range []driftproof.Group{{Name: "g", Prefix: "scans/", Shares: 3}, {Name: "g", Shares: 2}, {Name: "scans", Shares: 4}} {
		wantError(t, c.Admin().PutGroup(ctx, changed), driftproof.ErrExists)
	}
	wantError(t, c.Admin().PutPool(ctx, driftproof.Pool{Name: "g", Shards: 2}), driftproof.ErrExists)
	wantError(t, c.Work(ctx, "g", func(*driftproof.Lease) error { return nil }), driftproof.ErrInvalid)
	wantError(t, c.Consume(ctx, "scans", seen.handle), driftproof.ErrInvalid)
	check(t, c.Admin().PausePool(ctx, "g"))
	_, err := must(c.Acquire(ctx, "g/0"))(t).Append([]byte("x"), event(1))
	wantError(t, err, driftproof.ErrNotStored)
}

// A pool that is there before the group is split into runs of adjacent shards, and a later pool does not change that.
func TestAGroupSplitsALargePoolIntoRuns(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c, seen := cluster.Client(longLease), newConsumed(t)
	const shards, shares, run = 8192, 4, 32
	scan := scanner(ctx, t, c, shards)
	check(t, c.Admin().PutGroup(ctx, driftproof.Group{Name: "g", Shares: shares}))
	seen.join(ctx, c)
	scan()
	seen.await(shards)
	check(t, c.Admin().PutPool(ctx, driftproof.Pool{Name: "later", Shards: 4 * shards}))
	scan()
	seen.await(2 * shards)
	for i := range shards {
		if got, want := seen.shareOf[fmt.Sprint("scans/", i)], seen.shareOf[fmt.Sprint("scans/", i-i%run)]; got != want || seen.byShare[got] != 2*shards/shares {
			t.Fatalf("shard %d is in share %d and its run in %d, and the shares got %v", i, got, want, seen.byShare)
		}
	}
}
