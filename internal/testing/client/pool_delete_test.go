package client_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

func TestAMistypedPoolShowsInTheStatusAndCanBeDeleted(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease)
	check(t, c.Admin().PutPool(ctx, driftproof.Pool{Name: "p", Shards: 1 << 26}))
	_, err := c.Acquire(ctx, "dock")
	wantError(t, err, driftproof.ErrInvalid)
	if s := must(c.Admin().Status(ctx))(t); s.Health != driftproof.Degraded || !strings.Contains(fmt.Sprint(s.Reasons), "pool delete") {
		t.Errorf("with no room for a shard, the cluster is %s: %q", s.Health, s.Reasons)
	}
	check(t, c.Admin().DeletePool(ctx, "p"))
	wantError(t, c.Admin().DeletePool(ctx, "p"), driftproof.ErrNotFound)
	must(must(c.Acquire(ctx, "dock"))(t).Append(nil, event(1)))(t)
	eventually(t, "the cluster is healthy", func() bool {
		s := must(c.Admin().Status(ctx))(t)
		return s.Health == driftproof.Healthy && s.Shards == 1
	})
}

func TestShardsThatTakeADeletedPoolsIDsStartAfresh(t *testing.T) {
	ctx, cluster := start(t, driftprooftest.Options{})
	c := cluster.Client(shortLease)
	check(t, c.Admin().PutPool(ctx, driftproof.Pool{Name: "p", Shards: 2, StartPaused: true}))
	must(c.Acquire(ctx, "last"))(t)
	var old driftproof.Token
	for range 3 {
		lease := must(c.Acquire(ctx, "p/0"))(t)
		must(lease.Append([]byte("a cursor")))(t)
		check(t, lease.Release(ctx))
		old = lease.Token()
	}
	eventually(t, "the pool is deleted", func() bool {
		err := c.Admin().DeletePool(ctx, "p")
		if !errors.Is(err, driftproof.ErrRefused) {
			check(t, err)
		}
		return err == nil
	})
	c = cluster.Client(longLease)
	for _, name := range []string{"dock", "p/0"} {
		lease := must(c.Acquire(ctx, name))(t)
		if lease.Token() <= old || lease.Cursor() != nil {
			t.Errorf("after the token %d, %s has the token %d and the cursor %q", old, name, lease.Token(), lease.Cursor())
		}
		must(lease.Append(nil, []byte(name)))(t)
		wantStream(ctx, t, c, name, driftproof.ReadOptions{}, []string{name})
	}
}

func TestAFeedFindsStreamsThatTakeADeletedPoolsIDs(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease)
	check(t, c.Admin().PutPool(ctx, driftproof.Pool{Name: "typo", Shards: 100}))
	var want []string
	store := func(shard string) {
		t.Helper()
		must(must(c.Acquire(ctx, shard))(t).Append(nil, event(1)))(t)
		var got []string
		for page, err := range c.Feed(ctx, driftproof.FeedOptions{Prefix: "docks/"}) {
			check(t, err)
			for _, e := range page.Events {
				got = append(got, e.Shard)
			}
		}
		if want = append(want, shard); !slices.Equal(slices.Sorted(slices.Values(got)), want) {
			t.Fatalf("the feed has events of %q, and not of %q", got, want)
		}
	}
	store("docks/a")
	check(t, c.Admin().DeletePool(ctx, "typo"))
	store("docks/b")
	store("docks/c")
}
