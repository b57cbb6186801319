package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

func message(n int) driftproof.Message {
	return driftproof.Message{Subject: fmt.Sprint("parcel-", n%7), Data: event(n)}
}

func sendAll(ctx context.Context, t *testing.T, p *driftproof.Producer, from, to int) {
	t.Helper()
	for n := from; n <= to; n++ {
		check(t, p.Send(ctx, message(n)))
	}
}

// wantMessages checks that the streams under a prefix have message(1) through message(last) once, each subject's in one stream and in order.
func wantMessages(ctx context.Context, t *testing.T, c *driftproof.Client, prefix string, last int) {
	t.Helper()
	got, want, streams := map[string][]string{}, map[string][]string{}, map[string]string{}
	for page, err := range c.Feed(ctx, driftproof.FeedOptions{Prefix: prefix}) {
		check(t, err)
		for _, e := range page.Events {
			if other, ok := streams[e.Subject]; ok && other != e.Shard {
				t.Fatalf("%s is in both %s and %s", e.Subject, other, e.Shard)
			}
			got[e.Subject], streams[e.Subject] = append(got[e.Subject], string(e.Data)), e.Shard
		}
	}
	for n := 1; n <= last; n++ {
		want[message(n).Subject] = append(want[message(n).Subject], string(event(n)))
	}
	if fmt.Sprint(got) != fmt.Sprint(want) {
		t.Fatalf("%s has %.1000s, want %.1000s", prefix, fmt.Sprint(got), fmt.Sprint(want))
	}
}

func TestEventsWhoseAnswersAreLostArePublishedOnce(t *testing.T) {
	ctx, cluster := start(t, driftprooftest.Options{})
	var network driftprooftest.Network
	c, reader := cluster.Client(network.Attach, quiet), cluster.Client(quiet)
	check(t, c.Admin().PutInbox(ctx, driftproof.Inbox{Name: "in", Partitions: 3}))
	p := must(c.NewProducer(ctx, "in", driftproof.ProducerOptions{}))(t)
	network.CutReplies()
	sendAll(ctx, t, p, 1, 100)
	eventually(t, "some events are stored", func() bool {
		return must(reader.NewProducer(ctx, "in", driftproof.ProducerOptions{ID: p.ID(), Resume: true}))(t).Next() > 1
	})
	cluster.Stop(cluster.Leader())
	sendAll(ctx, t, p, 101, 200)
	network.Heal()
	check(t, c.Shutdown(ctx))
	wantMessages(ctx, t, reader, "in", 200)
	wantError(t, p.Publish(ctx, message(1)), driftproof.ErrNotStored, driftproof.ErrClosed)
}

func TestALaterProcessGoesOnUnderAProducersID(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client()
	check(t, c.Admin().PutInbox(ctx, driftproof.Inbox{Name: "in", Partitions: 3}))
	open := func(first uint64) *driftproof.Producer {
		return must(c.NewProducer(ctx, "in", driftproof.ProducerOptions{ID: "scans.log", First: first}))(t)
	}
	first, paused, wrong := open(0), open(0), open(0)
	sendAll(ctx, t, first, 1, 50)
	must(first.Flush(ctx))(t)
	midway := open(40)
	_ = midway.Send(ctx, message(40), message(41))
	_, err := midway.Flush(ctx)
	wantError(t, err, driftproof.ErrConflict) // since nothing can compare those
	for p, from := range map[*driftproof.Producer]int{paused: 1, open(0): 1, open(51): 51, first: 51} {
		sendAll(ctx, t, p, from, 80)
		if next := must(p.Flush(ctx))(t); next != 81 {
			t.Fatalf("a flush after 80 events gave %d", next)
		}
	}
	for _, p := range []*driftproof.Producer{wrong, open(0), open(80)} {
		wantError(t, p.Publish(ctx, message(1000)), driftproof.ErrConflict)
	}
	_, err = c.NewProducer(ctx, "in", driftproof.ProducerOptions{ID: "scans.log", First: 82})
	wantError(t, err, driftproof.ErrConflict)
	wantMessages(ctx, t, c, "in", 80)
}

func TestAForgottenProducerStoresNothingAgain(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client()
	check(t, c.Admin().PutInbox(ctx, driftproof.Inbox{Name: "in", Partitions: 2, Producers: 3}))
	var all []*driftproof.Producer
	for n, id := range []string{"named", "", "", ""} {
		all = append(all, must(c.NewProducer(ctx, "in", driftproof.ProducerOptions{ID: id}))(t))
		if n == 1 {
			all = append(all, must(c.NewProducer(ctx, "in", driftproof.ProducerOptions{ID: all[1].ID()}))(t))
		}
		check(t, all[len(all)-1].Publish(ctx, message(n+1)))
	}
	wantError(t, all[1].Publish(ctx, message(2)), driftproof.ErrForgotten, driftproof.ErrOutcomeUnknown) // a retry of its first event
	wantError(t, all[2].Publish(ctx, message(5)), driftproof.ErrForgotten)
	_, err := c.NewProducer(ctx, "in", driftproof.ProducerOptions{ID: "another name"})
	wantError(t, err, driftproof.ErrRefused)
	_, err = c.NewProducer(ctx, "in", driftproof.ProducerOptions{ID: all[1].ID()})
	wantError(t, err, driftproof.ErrForgotten)
	check(t, all[0].Publish(ctx, message(5)))
	wantMessages(ctx, t, c, "in", 5)
}

func TestOnlyAKeyThatMayWriteThereCanPublishAndNoneCanHoldAPartition(t *testing.T) {
	ctx, cluster := start(t, driftprooftest.Options{Servers: 1, Secure: true})
	c := cluster.Client(longLease)
	admin := c.Admin()
	check(t, admin.PutInbox(ctx, driftproof.Inbox{Name: "in", Partitions: 2}))
	check(t, admin.PutPool(ctx, driftproof.Pool{Name: "pool", Shards: 2}))
	open := func(name string, key driftproof.Key) (*driftproof.Producer, error) {
		_, secret, err := admin.CreateKey(ctx, key)
		check(t, err)
		return cluster.Client(func(c *driftproof.Config) { c.Key = secret }).NewProducer(ctx, name, driftproof.ProducerOptions{})
	}
	for _, try := range []struct {
		inbox, prefix string
		role          driftproof.Role
		want          error
	}{
		{"in", "", driftproof.RoleRead, driftproof.ErrDenied}, {"in", "in/0", driftproof.RoleWrite, driftproof.ErrDenied},
		{"pool", "", driftproof.RoleWrite, driftproof.ErrInvalid}, {"typo", "", driftproof.RoleWrite, driftproof.ErrNotFound},
	} {
		_, err := open(try.inbox, driftproof.Key{Name: "k", Role: try.role, Prefix: try.prefix})
		wantError(t, err, try.want)
	}
	p := must(open("in", driftproof.Key{Name: "k", Role: driftproof.RoleWrite, Prefix: "in/"}))(t)
	wantError(t, p.Publish(ctx, driftproof.Message{Subject: strings.Repeat("s", 256)}), driftproof.ErrNotStored, driftproof.ErrInvalid)
	check(t, p.Publish(ctx, message(1)))
	keys := must(admin.Keys(ctx))(t)
	check(t, admin.RevokeKey(ctx, keys[len(keys)-1].ID))
	wantError(t, p.Publish(ctx, message(2)), driftproof.ErrUnauthenticated)

	_, err := c.Acquire(ctx, "in/0")
	for _, err := range []error{err, admin.PausePool(ctx, "in"), admin.ShrinkPool(ctx, "in", 1), c.Work(ctx, "in", func(*driftproof.Lease) error { return nil })} {
		wantError(t, err, driftproof.ErrInvalid)
	}
	wantError(t, admin.PutInbox(ctx, driftproof.Inbox{Name: "in", Partitions: 4}), driftproof.ErrExists)
	wantError(t, admin.PutPool(ctx, driftproof.Pool{Name: "in", Shards: 2}), driftproof.ErrExists)
	wantMessages(ctx, t, c, "in", 1)
}

func TestABlockStoresEachEventOfItsPartitionOnce(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client(longLease)
	check(t, c.Admin().PutInbox(ctx, driftproof.Inbox{Name: "in", Partitions: 1}))
	check(t, c.Admin().PutInbox(ctx, driftproof.Inbox{Name: "wider", Partitions: 2}))
	check(t, c.Admin().PutPool(ctx, driftproof.Pool{Name: "scans", Shards: 2, Partitions: 1, StartPaused: true}))
	p := must(c.NewProducer(ctx, "in", driftproof.ProducerOptions{}))(t)
	sendAll(ctx, t, p, 1, 30)
	must(p.Flush(ctx))(t)

	errCrash := errors.New("crash")
	var handled atomic.Int32
	until := func(inbox string, crashAt driftproof.Seq) error {
		b := must(c.AcquireBlock(ctx, "scans", 0))(t)
		defer func() { check(t, b.Release(ctx)) }()
		return b.ReadInbox(inbox, func(e driftproof.Event) ([]driftproof.Item, error) {
			if e.Seq == crashAt {
				return nil, errCrash
			}
			handled.Add(1)
			return []driftproof.Item{{Shard: int(e.Subject[len(e.Subject)-1] % 2), Subject: e.Subject, Data: slices.Clone(e.Data)}}, nil
		})
	}
	wantError(t, until("typo", 0), driftproof.ErrNotFound)
	wantError(t, until("wider", 0), driftproof.ErrInvalid)
	wantError(t, until("in", 10), errCrash)
	wantError(t, until("in", 21), errCrash)
	wantMessages(ctx, t, c, "scans", 20)
	must(c.Admin().Forced().Trim(ctx, "in/0", 22))(t)
	if _, ok := errors.AsType[*driftproof.TrimmedError](until("in", 0)); !ok || handled.Load() != 20 {
		t.Fatalf("after a trim past the cursor, a block has handled %d events, and has not stopped at the trim", handled.Load())
	}
}

func TestACancelledSendLeavesAProducersFailureToClose(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	c := cluster.Client()
	check(t, c.Admin().PutInbox(ctx, driftproof.Inbox{Name: "in", Partitions: 1}))
	check(t, must(c.NewProducer(ctx, "in", driftproof.ProducerOptions{ID: "log"}))(t).Publish(ctx, message(1)))
	wrong := must(c.NewProducer(ctx, "in", driftproof.ProducerOptions{ID: "log"}))(t)
	check(t, wrong.Send(ctx, message(2)))
	check(t, must(c.NewProducer(ctx, "in", driftproof.ProducerOptions{}))(t).Publish(ctx, message(1))) // by now the other has stopped
	cancelled, cancel := context.WithCancel(ctx)
	cancel()
	wantError(t, wrong.Send(cancelled, message(3)), context.Canceled, driftproof.ErrNotStored)
	wantError(t, c.Close(), driftproof.ErrConflict)
}
