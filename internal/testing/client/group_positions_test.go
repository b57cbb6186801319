package client_test

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

// dock is a stream, with a group "g" of one share that was created before its first event.
type dock struct {
	t       *testing.T
	ctx     context.Context
	cluster *driftprooftest.Cluster
	client  *driftproof.Client
	writer  *driftproof.Lease
}

func newDock(t *testing.T) dock {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease, quiet)
	check(t, c.Admin().PutGroup(ctx, driftproof.Group{Name: "g", Prefix: "dock", Shares: 1}))
	return dock{t, ctx, cluster, c, must(c.Acquire(ctx, "dock"))(t)}
}

// write appends one batch.
func (d dock) write(events int) {
	must(d.writer.Append(nil, make([][]byte, events)...))(d.t)
}

// run has one holder of the share go on until it has caught up or fails. It returns the events' numbers, and a
// negative one for each that was missed.
func (d dock) run(pages func(*driftproof.Share) iter.Seq2[driftproof.FeedPage, error]) (got []int, failure error) {
	ctx, stop := context.WithCancel(d.ctx)
	defer stop()
	check(d.t, d.client.Consume(ctx, "g", func(s *driftproof.Share) error {
		for page, err := range pages(s) {
			for _, m := range page.Missed {
				got = append(got, 1-int(m.Before))
			}
			for _, e := range page.Events {
				got = append(got, int(e.Seq))
			}
			if failure = err; err != nil || page.CaughtUp {
				stop()
				<-s.Draining().Done()
			}
		}
		return nil
	}))
	return got, failure
}

func saved(s *driftproof.Share) iter.Seq2[driftproof.FeedPage, error] {
	return s.Pages(driftproof.PageOptions{MaxEvents: 1})
}

func (d dock) want(events ...int) {
	d.t.Helper()
	if got := must(d.run(saved))(d.t); !slices.Equal(got, events) {
		d.t.Fatalf("the share got %v, not %v", got, events)
	}
}

func (d dock) wantTrimmed() {
	d.t.Helper()
	got, err := d.run(saved)
	if _, trimmed := errors.AsType[*driftproof.TrimmedError](err); !trimmed {
		d.t.Fatalf("the share got %v and the error %v", got, err)
	}
}

func (d dock) trim(before driftproof.Seq) {
	must(d.client.Admin().Forced().Trim(d.ctx, "dock", before))(d.t)
}

func TestTrimmedEventsStopAGroupUntilAnOperatorSkipsThem(t *testing.T) {
	d := newDock(t)
	admin := d.client.Admin()
	d.write(4)
	d.trim(4)
	d.wantTrimmed() // though it has never saved a position
	check(t, admin.SkipTrimmed(d.ctx, "g", false))
	d.want(-3, 4)
	d.write(2)
	d.trim(6)
	d.wantTrimmed()
	check(t, admin.SkipTrimmed(d.ctx, "g", true))
	d.write(2)
	d.trim(8)
	d.want(-7, 8)
	if !must(admin.Pool(d.ctx, "g"))(t).SkipsTrimmed {
		t.Error("the group does not say that it skips trimmed events")
	}
}

func TestAConsumersOwnEmptyPositionMeansTheBeginning(t *testing.T) {
	d := newDock(t)
	d.write(2)
	d.want(1, 2)
	d.write(1)
	type pages = iter.Seq2[driftproof.FeedPage, error]
	asOption := func(position any) func(*driftproof.Share) pages {
		return func(s *driftproof.Share) pages { return s.Pages(driftproof.PageOptions{Position: position}) } //nolint:staticcheck // the released form must keep working
	}
	for name, from := range map[string]func(*driftproof.Share) pages{
		"PagesFrom":     func(s *driftproof.Share) pages { return s.PagesFrom(nil, driftproof.PageOptions{}) },
		"a nil slice":   asOption([]byte(nil)),
		"a named slice": asOption(sql.RawBytes(nil)),
	} {
		if got := must(d.run(from))(t); !slices.Equal(got, []int{1, 2, 3}) {
			t.Errorf("with %s, a consumer with an empty database got %v", name, got)
		}
	}
	_, err := d.run(asOption("text"))
	wantError(t, err, driftproof.ErrInvalid)
}

func TestAGroupSeeks(t *testing.T) {
	d := newDock(t)
	admin := d.client.Admin()
	var times []time.Time
	for seq := range driftproof.Seq(5) {
		time.Sleep(3 * time.Millisecond) // labels count milliseconds
		d.write(1)
		for e, err := range d.client.Read(d.ctx, "dock", driftproof.ReadOptions{From: seq + 1}) {
			times = append(times, must(e, err)(t).Time)
		}
	}
	all := []int{1, 2, 3, 4, 5}
	for i, since := range append(times, times[4].Add(time.Millisecond)) { // the first comes before any grant
		check(t, admin.Seek(d.ctx, "g", driftproof.SeekOptions{Since: since}))
		d.want(all[i:]...)
	}
	d.trim(2)
	check(t, admin.Seek(d.ctx, "g/0", driftproof.SeekOptions{Start: true}))
	d.want(2, 3, 4, 5)
	d.write(1)
	check(t, admin.Seek(d.ctx, "g", driftproof.SeekOptions{Now: true}))
	d.write(1)
	d.want(7)

	wantError(t, admin.Seek(d.ctx, "g", driftproof.SeekOptions{}), driftproof.ErrInvalid)
	wantError(t, admin.Seek(d.ctx, "g", driftproof.SeekOptions{Cursor: []byte("7")}), driftproof.ErrInvalid)
	wantError(t, admin.Seek(d.ctx, "g/1", driftproof.SeekOptions{Start: true}), driftproof.ErrNotFound)
}

func TestASeekOutlastsTheSavesOfARunningConsumer(t *testing.T) {
	d, seen := newDock(t), newConsumed(t)
	d.write(100)
	seen.join(d.ctx, d.cluster.Client(shortLease, quiet))
	seen.await(100)
	check(t, d.client.Admin().Seek(d.ctx, "g", driftproof.SeekOptions{Start: true}))
	eventually(t, "everything comes again", func() bool {
		seen.mu.Lock()
		defer seen.mu.Unlock()
		return seen.repeated >= 100
	})
}

func TestAnOperatorFindsAndSkipsAnEventThatFails(t *testing.T) {
	d := newDock(t)
	admin := d.client.Admin()
	d.write(9)
	var mu sync.Mutex
	var got []string
	inBackground(d.ctx, t, func(ctx context.Context) error {
		return d.client.Consume(ctx, "g", func(s *driftproof.Share) error {
			for page, err := range s.Pages(driftproof.PageOptions{}) {
				if err != nil || slices.ContainsFunc(page.Events, func(e driftproof.Event) bool { return e.Seq == 7 }) {
					return errors.New("cannot parse")
				}
				mu.Lock()
				for _, m := range page.Missed {
					got = append(got, fmt.Sprint("below ", m.Before))
				}
				for _, e := range page.Events {
					got = append(got, fmt.Sprint(e.Seq))
				}
				mu.Unlock()
			}
			return nil
		})
	})
	eventually(t, "the share rests before the event", func() bool { return must(admin.Peek(d.ctx, "g", 0))(t).Seq == 7 })
	eventually(t, "its lag shows", func() bool { return must(d.client.Describe(d.ctx, "g/0"))(t).Lag > 0 })
	wantError(t, admin.SkipEvent(d.ctx, "g", "dock", 10), driftproof.ErrNotFound)
	wantError(t, admin.SkipEvent(d.ctx, "g", "other", 1), driftproof.ErrInvalid)
	check(t, admin.SkipEvent(d.ctx, "g", "dock", 7))
	eventually(t, "the share has caught up", func() bool { return must(admin.Peek(d.ctx, "g", 0))(t) == nil })
	mu.Lock()
	defer mu.Unlock()
	if want := []string{"1", "2", "3", "4", "5", "6", "below 8", "8", "9"}; !slices.Equal(got, want) {
		t.Errorf("the consumer got %q", got)
	}
}

func TestAPageThatTakesMostOfTheLeaseIsFollowedByASmallerOne(t *testing.T) {
	d := newDock(t)
	d.write(1000)
	const lease = 3 * time.Second
	c := d.cluster.Client(quiet, func(c *driftproof.Config) { c.Lease = lease })
	now := func() time.Duration { return must(c.Admin().Status(d.ctx))(t).ServiceTime }
	ctx, stop := context.WithCancel(d.ctx)
	defer stop()
	var first, slow, next int
	check(t, c.Consume(ctx, "g", func(s *driftproof.Share) error {
		for page, err := range s.Pages(driftproof.PageOptions{}) {
			if err != nil {
				return err
			}
			switch first = cmp.Or(first, len(page.Events)); {
			case slow > 0:
				next = len(page.Events)
				stop()
			case len(page.Events) >= 16:
				slow = len(page.Events)
				for began := now(); now() < began+lease*2/3; {
					time.Sleep(50 * time.Millisecond)
				}
			}
			if page.CaughtUp {
				stop()
			}
		}
		return nil
	}))
	if first != 1 || next == 0 || next > slow/2 {
		t.Errorf("the first page has %d events, the slow one %d and the next %d", first, slow, next)
	}
}

// The answer to a poll is held up in the network until another consumer has the share.
func TestNoPageBeginsAfterTheShareHasMoved(t *testing.T) {
	d, seen := newDock(t), newConsumed(t)
	var network driftprooftest.Network
	var idle, stale atomic.Bool
	cutOff := d.cluster.Client(shortLease, quiet, network.Attach)
	ended := make(chan struct{}, 1)
	inBackground(d.ctx, t, func(ctx context.Context) error {
		return cutOff.Consume(ctx, "g", func(s *driftproof.Share) error {
			for page, err := range s.Pages(driftproof.PageOptions{}) {
				idle.Store(true)
				if err == nil && len(page.Events) > 0 {
					stale.Store(true)
				}
			}
			ended <- struct{}{}
			<-ctx.Done()
			return nil
		})
	})
	eventually(t, "the first consumer has caught up", idle.Load)
	eventually(t, "it has saved", func() bool { return must(d.client.Describe(d.ctx, "g/0"))(t).Cursor != nil })
	time.Sleep(100 * time.Millisecond) // so that its poll waits at the server; the test is weaker, but right, if it does not
	network.Cut()
	d.write(1)
	seen.join(d.ctx, d.client)
	seen.await(1)
	network.Heal()
	if receive(d.ctx, t, ended); stale.Load() {
		t.Error("the old holder began a page that the new one had handled")
	}
}

func TestABlocksCursorHasAnAgeAndCanBeMoved(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(shortLease, quiet)
	admin := c.Admin()
	check(t, admin.PutPool(ctx, driftproof.Pool{Name: "scans", Shards: 4, Partitions: 1}))
	awaitPool(ctx, t, c, "scans", "a block with no cursor ages", func(p driftproof.PoolInfo) bool { return p.CursorAge > time.Second })
	cursors := make(chan string, 16)
	check(t, admin.Seek(ctx, "scans/block/0", driftproof.SeekOptions{Cursor: []byte("10")}))
	inBackground(ctx, t, func(ctx context.Context) error {
		return c.WorkBlocks(ctx, "scans", func(b *driftproof.Block) error {
			err := b.Append([]byte("20"), driftproof.Item{Shard: 1})
			cursors <- string(b.Cursor())
			<-b.Draining().Done()
			return err
		})
	})
	if got := receive(ctx, t, cursors); got != "10" {
		t.Errorf("the first holder begins at %q", got)
	}
	wantError(t, admin.Seek(ctx, "scans/1", driftproof.SeekOptions{Start: true}), driftproof.ErrInvalid)
	wantError(t, admin.Seek(ctx, "scans", driftproof.SeekOptions{Start: true}), driftproof.ErrInvalid)
	wantError(t, admin.Seek(ctx, "scans/block/0", driftproof.SeekOptions{Now: true}), driftproof.ErrInvalid)
	check(t, admin.Seek(ctx, "scans/block/0", driftproof.SeekOptions{Start: true}))
	if got := receive(ctx, t, cursors); got != "" {
		t.Errorf("after a seek to the start, the holder begins at %q", got)
	}
}
