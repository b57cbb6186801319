package client_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

func TestReads(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease)
	l := must(c.Acquire(ctx, "s"))(t)
	const total = 100_000 // several pages
	for n := 1; n <= total; n++ {
		check(t, l.Send(ctx, nil, event(n)))
	}
	must(l.Flush(ctx))(t)

	wantStream(ctx, t, c, "s", driftproof.ReadOptions{}, events(1, total))
	wantStream(ctx, t, c, "s", driftproof.ReadOptions{From: total - 1}, events(total-1, total))
	wantStream(ctx, t, c, "s", driftproof.ReadOptions{From: total + 5}, nil)
	wantStream(ctx, t, c, "s", driftproof.ReadOptions{Last: 3}, events(total-2, total))
	wantStream(ctx, t, c, "s", driftproof.ReadOptions{Since: time.Now().Add(-time.Hour)}, events(1, total))
	wantStream(ctx, t, c, "s", driftproof.ReadOptions{Since: time.Now().Add(time.Hour)}, nil)
	wantStream(ctx, t, c, "never written", driftproof.ReadOptions{}, nil)
	wantError(t, firstError(c.Read(ctx, "s", driftproof.ReadOptions{From: 1, Last: 1})), driftproof.ErrInvalid)

	if info := must(c.Admin().Trim(ctx, "s", total))(t); info.First != total {
		t.Fatalf("after the trim: %+v", info)
	}
	wantStream(ctx, t, c, "s", driftproof.ReadOptions{}, events(total, total))
	err := firstError(c.Read(ctx, "s", driftproof.ReadOptions{From: 1}))
	if trimmed, ok := errors.AsType[*driftproof.TrimmedError](err); !ok || trimmed.First != total {
		t.Fatalf("reading deleted events gave %v", err)
	}
}

func firstError[T any](seq iter.Seq2[T, error]) error {
	for _, err := range seq {
		if err != nil {
			return err
		}
	}
	return nil
}

func TestOnlyAStaleReadWorksWithoutAQuorum(t *testing.T) {
	ctx, cluster := start(t, driftprooftest.Options{})
	servers := cluster.Servers()
	writer := cluster.Client(longLease)
	must(must(writer.Acquire(ctx, "s"))(t).Append(nil, event(1)))(t)
	check(t, writer.Shutdown(ctx))
	c := cluster.Client(only(servers[0]), func(c *driftproof.Config) { c.LocalReads = true })
	wantStream(ctx, t, c, "s", driftproof.ReadOptions{}, events(1, 1))
	cluster.Stop(servers[1])
	cluster.Stop(servers[2])

	wantStream(ctx, t, c, "s", driftproof.ReadOptions{Stale: true}, events(1, 1))
	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	wantError(t, firstError(c.Read(brief, "s", driftproof.ReadOptions{})), context.DeadlineExceeded)
	eventually(t, "the cluster says that it is down", func() bool { return must(c.Admin().Status(ctx))(t).Health == driftproof.Down })
}

func TestFeedSharesResumeWithNoGapOrRepeat(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease)
	shards := []string{"other"}
	for i := range 20 {
		shards = append(shards, fmt.Sprint("in/", i))
	}
	leases := must(must(c.Session(ctx))(t).AcquireAll(ctx, shards...))(t)
	got, positions := map[string][]string{}, make([][]byte, 3)
	for round := 1; round <= 3; round++ {
		for _, l := range leases {
			must(l.Append(nil, event(round)))(t)
		}
		for share := range positions {
			for page, err := range c.Feed(ctx, driftproof.FeedOptions{Prefix: "in/", Position: positions[share], Share: share, Shares: 3}) {
				check(t, err)
				for _, e := range page.Events {
					got[e.Shard] = append(got[e.Shard], string(e.Data))
				}
				positions[share] = page.Position
			}
		}
	}
	for _, shard := range shards[1:] {
		if !slices.Equal(got[shard], events(1, 3)) || len(got) != 20 {
			t.Fatalf("the feed gave %v", got)
		}
	}

	var listed []string
	for info, err := range c.Shards(ctx, "in/") {
		check(t, err)
		listed = append(listed, info.Shard)
	}
	if !slices.Equal(listed, shards[1:]) {
		t.Fatalf("listed %v", listed)
	}
	wantError(t, firstError(c.Feed(ctx, driftproof.FeedOptions{Share: 3, Shares: 3})), driftproof.ErrInvalid)
}

func TestWatchOwner(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease, func(c *driftproof.Config) { c.Worker = "me" })
	next, stop := iter.Pull2(c.WatchOwner(ctx, "s"))
	defer stop()
	want := func(held bool, worker string, token driftproof.Token) {
		t.Helper()
		if info, err, _ := next(); err != nil || info.Held != held || info.Worker != worker || info.Token != token {
			t.Fatalf("got %+v, %v", info, err)
		}
	}
	want(false, "", 0)
	l := must(c.Acquire(ctx, "s"))(t)
	want(true, "me", l.Token())
	l.StartRelease()
	want(false, "", l.Token())
}

func TestRetentionRules(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	admin := cluster.Client().Admin()
	rule := driftproof.Retention{Name: "logs/", IsPrefix: true, MaxAge: time.Hour, MaxBytes: 1 << 30}
	check(t, admin.PutRetention(ctx, rule))
	if rules := must(admin.Retention(ctx))(t); !reflect.DeepEqual(rules, []driftproof.Retention{rule}) {
		t.Fatalf("got %+v", rules)
	}
	check(t, admin.PutRetention(ctx, driftproof.Retention{Name: "logs/", IsPrefix: true}))
	if rules := must(admin.Retention(ctx))(t); len(rules) != 0 {
		t.Fatalf("got %+v", rules)
	}
}

func TestAReadNeverEndsInsideABatch(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease)
	l := must(c.Acquire(ctx, "s"))(t)
	batch := func(events int) [][]byte { return slices.Repeat([][]byte{make([]byte, 400<<10)}, events) }
	must(l.Append(nil, batch(5)...))(t)
	var last driftproof.Seq
	for e, err := range c.Read(ctx, "s", driftproof.ReadOptions{}) {
		check(t, err)
		if last = e.Seq; last == 1 {
			must(l.Append(nil, batch(8)...))(t)
		}
	}
	if last != 5 {
		t.Fatalf("with batches 1 to 5 and 6 to 13, the read ended at %d", last)
	}
}

// feedOnce returns the number of events up to the feed's end, and the position there.
func feedOnce(ctx context.Context, t *testing.T, c *driftproof.Client, o driftproof.FeedOptions) (events int, position []byte) {
	t.Helper()
	for page, err := range c.Feed(ctx, o) {
		check(t, err)
		events, position = events+len(page.Events), page.Position
	}
	return events, position
}

func TestAFeedPositionIsGoodOnlyForItsSelection(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease)
	own := driftproof.FeedOptions{Prefix: "a/", Share: 1, Shares: 3}
	_, own.Position = feedOnce(ctx, t, c, own)
	for _, o := range []driftproof.FeedOptions{
		{Prefix: "b/", Share: 1, Shares: 3}, {Share: 1, Shares: 3}, {Prefix: "a/", Share: 2, Shares: 3}, {Prefix: "a/", Share: 1, Shares: 4}, {Prefix: "a/"},
	} {
		o.Position = own.Position
		wantError(t, firstError(c.Feed(ctx, o)), driftproof.ErrInvalid)
	}
	feedOnce(ctx, t, c, own)
	_, whole := feedOnce(ctx, t, c, driftproof.FeedOptions{})
	feedOnce(ctx, t, c, driftproof.FeedOptions{Position: whole, Shares: 1})
}

func TestAFeedFailsOnATrimBeforeItsFirstEvent(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease)
	_, position := feedOnce(ctx, t, c, driftproof.FeedOptions{})
	must(must(c.Acquire(ctx, "s"))(t).Append(nil, event(1), event(2), event(3)))(t)
	must(c.Admin().Trim(ctx, "s", 3))(t)
	err := firstError(c.Feed(ctx, driftproof.FeedOptions{Position: position}))
	if trimmed, ok := errors.AsType[*driftproof.TrimmedError](err); !ok || trimmed.First != 3 {
		t.Fatalf("got %v", err)
	}
	if events, _ := feedOnce(ctx, t, c, driftproof.FeedOptions{}); events != 1 {
		t.Fatalf("a feed that began after the trim gave %d events", events)
	}
}

// It follows the steps in docs/guide/consumer-groups.md.
func TestChangingTheNumberOfSharesSkipsNothing(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease)
	var shards []string
	for i := range 12 {
		shards = append(shards, fmt.Sprint("s", i))
	}
	leases := must(must(c.Session(ctx))(t).AcquireAll(ctx, shards...))(t)
	write := func() {
		for _, l := range leases {
			must(l.Append(nil, event(1)))(t)
		}
	}
	run := func(positions [][]byte, fromNow bool, each int) {
		t.Helper()
		for i := range positions {
			var events int
			events, positions[i] = feedOnce(ctx, t, c, driftproof.FeedOptions{Position: positions[i], FromNow: fromNow, Share: i, Shares: len(positions)})
			if events != each {
				t.Fatalf("share %d of %d got %d events, want %d", i, len(positions), events, each)
			}
		}
	}
	two, three := make([][]byte, 2), make([][]byte, 3)
	write()
	run(two, false, 6)
	write()
	run(three, true, 0)
	write() // which both get
	run(two, false, 12)
	write()
	run(three, false, 8)
}

func TestAFeedThatFetchesAheadYieldsNothingThatWasTrimmedBeforeItsTurn(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease)
	const events = 40
	l := must(c.Acquire(ctx, "s"))(t)
	for range events {
		must(l.Append(nil, make([]byte, 900<<10)))(t)
	}
	pages, missed := 0, false
	for page, err := range c.Feed(ctx, driftproof.FeedOptions{SkipTrimmed: true}) {
		check(t, err)
		if pages++; pages == 2 { // the first that others follow at once
			must(c.Admin().Trim(ctx, "s", events))(t)
		} else if pages > 2 && len(page.Events) > 0 && page.Events[0].Seq < events {
			t.Fatalf("page %d has event %d", pages, page.Events[0].Seq)
		}
		missed = missed || len(page.Missed) > 0
	}
	if !missed {
		t.Error("the feed did not tell of the trim")
	}
}
