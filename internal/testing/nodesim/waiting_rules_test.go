package nodesim

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// counter is a worker's state. Its items say how many events it has had, so one that is lost or counted twice shows.
type counter struct{ shard, n int }

func (c *counter) Handle(driftproof.Event) ([]driftproof.Item, error) {
	c.n++
	return []driftproof.Item{{Shard: c.shard, Data: fmt.Append(nil, c.n)}}, nil
}

func (c *counter) MarshalBinary() ([]byte, error) { return fmt.Append(nil, c.n), nil }

func (c *counter) UnmarshalBinary(data []byte) (err error) {
	c.n, err = strconv.Atoi(string(data))
	return err
}

// A pipeline goes from the inbox "in" through the pool "out" to the group "sink". Each rule's age is far below the readers' outages.
type pipeline struct {
	*world
	c        *driftproof.Client
	consumed sync.Map // has each event's stream and number
}

func (w *world) newPipeline(c *driftproof.Client) *pipeline {
	ctx, admin := context.Background(), c.Admin()
	w.must(errors.Join(
		admin.PutInbox(ctx, driftproof.Inbox{Name: "in", Partitions: 2}),
		admin.PutPool(ctx, driftproof.Pool{Name: "out", Shards: 2, Partitions: 2, RebalanceDelay: time.Millisecond}),
		admin.PutGroup(ctx, driftproof.Group{Name: "sink", Prefix: "out/", Shares: 2, RebalanceDelay: time.Millisecond}),
		admin.PutRetention(ctx, driftproof.Retention{Name: "in/", IsPrefix: true, MaxAge: time.Millisecond}),
		admin.PutRetention(ctx, driftproof.Retention{Name: "out/", IsPrefix: true, MaxAge: time.Millisecond, WaitFor: []string{"sink"}}),
	), "making the pipeline")
	return &pipeline{world: w, c: c}
}

func (l *pipeline) publish(c *driftproof.Client, n int) {
	producer, err := c.NewProducer(context.Background(), "in", driftproof.ProducerOptions{})
	l.must(err, "opening a producer")
	for i := range n {
		l.must(producer.Publish(context.Background(), driftproof.Message{Subject: fmt.Sprint("parcel ", i), Data: []byte("scan")}), "publishing")
	}
}

func (l *pipeline) unlessTrimmed(err error) error {
	if _, trimmed := errors.AsType[*driftproof.TrimmedError](err); trimmed {
		l.failf("retention has passed a reader: %v", err)
	}
	return err
}

func (l *pipeline) work(p *process, c *driftproof.Client, lasts time.Duration) {
	ctx, stop := clock.WithTimeout(context.Background(), p, lasts)
	defer stop()
	_ = c.WorkBlocks(ctx, "out", func(b *driftproof.Block) error { // it may give up on a door as it stops
		return l.unlessTrimmed(b.ReadInboxWithState("in", "state", &counter{shard: b.First()}))
	})
}

func (l *pipeline) consume(p *process, c *driftproof.Client, lasts time.Duration) {
	ctx, stop := clock.WithTimeout(context.Background(), p, lasts)
	defer stop()
	_ = c.Consume(ctx, "sink", func(share *driftproof.Share) error {
		for page, err := range share.Pages(driftproof.PageOptions{MaxEvents: 3}) {
			if err != nil {
				return l.unlessTrimmed(err)
			}
			for _, e := range page.Events {
				l.assert(string(e.Data) == fmt.Sprint(e.Seq), "event %d of %s has the count %s", e.Seq, e.Shard, e.Data)
				l.consumed.Store(fmt.Sprint(e.Shard, " ", e.Seq), true)
			}
			p.rest(share.Draining(), 100*time.Millisecond)
		}
		return nil
	})
}

// bounds returns how many events the two streams under a name keep, and how many they have had.
func (l *pipeline) bounds(name string) (kept, stored int) {
	for i := range 2 {
		info, err := l.c.Describe(context.Background(), fmt.Sprint(name, "/", i))
		l.must(err, "describing a stream")
		kept, stored = kept+int(info.Next-info.First), stored+int(info.Next-1)
	}
	return kept, stored
}

// finish requires that each event comes through, and that retention then deletes them all.
func (l *pipeline) finish() {
	p, c := l.newClient("the last reader")
	l.within("all events to be handled and deleted", func() {
		for kept := 1; kept > 0; {
			l.work(p, c, time.Second) // each new holder takes a snapshot
			l.consume(p, c, 4*time.Second)
			in, _ := l.bounds("in")
			out, _ := l.bounds("out")
			kept = in + out
		}
	})
	consumed := 0
	for range l.consumed.Range {
		consumed++
	}
	_, published := l.bounds("in")
	_, stored := l.bounds("out")
	l.assert(published > 0 && stored == published && consumed == published, "of %d events, %d were stored and %d consumed", published, stored, consumed)
}

// awaitNotes waits until the status says these things about retention, and no more.
func (l *pipeline) awaitNotes(parts ...string) {
	l.within(fmt.Sprintf("the status to say %q", parts), func() {
		for said := false; !said; l.sleep(time.Second) {
			status, err := l.c.Admin().Status(context.Background())
			said = err == nil && len(status.Retention) == len(parts)
			for _, part := range parts {
				said = said && strings.Contains(strings.Join(status.Retention, "\n"), part)
			}
		}
	})
}

func TestRetentionWaitsForReadersThroughFaults(t *testing.T) {
	tellWith(t, func(s *setup) {
		s.Faults, s.FaultGap = []string{"kill", "power cut", "pause", "partition", "lag", "client pause"}, 2*time.Second
		s.WindowBytes, s.Lease, s.Sets = 4<<10, 2*time.Second, []int{3}
	}, func(w *world, d dice) {
		l := w.newPipeline(w.cluster.connect(context.Background(), w.observer, driftproof.Config{}))
		operator{w: w, p: w.observer, c: l.c, dice: d}.addSet(3)
		var endStorm func()
		w.stormy, endStorm = context.WithCancel(context.Background())
		w.operate("producer", func(o operator) { l.publish(o.c, 1+o.IntN(20)) })
		w.operate("worker", func(o operator) {
			l.work(o.p, o.c, o.upTo(2*time.Second))
			o.p.rest(w.stormy, o.upTo(5*time.Second))
		})
		w.operate("consumer", func(o operator) {
			l.consume(o.p, o.c, o.upTo(4*time.Second))
			o.p.rest(w.stormy, o.upTo(3*time.Second))
		})
		w.operate("keeper of the group", operator.moveSlots, operator.transfer, func(o operator) {
			o.insist("move the group to the start", func(ctx context.Context) error {
				return o.c.Admin().Seek(ctx, "sink", driftproof.SeekOptions{Start: true})
			})
		})
		go storm{w, newDice(w.seed, "storm")}.rage()
		w.sleep(30 * time.Second)
		endStorm()
		w.calm()
		w.settle()
		l.finish()
	})
}

func TestTheStatusNamesWhomRetentionWaitsForAndHasPassed(t *testing.T) {
	tellWith(t, func(s *setup) { s.Gateways = 0 }, func(w *world, _ dice) {
		ctx, servers := context.Background(), w.cluster.serversNow()
		p, c := w.newClient("reader")
		l := w.newPipeline(w.cluster.connect(ctx, w.observer, driftproof.Config{}))
		const group, pool, state = `waits for the group "sink"`, `waits for the pool "out"`, `waits for the workers' state in "state/out"`
		l.publish(c, 10)
		l.awaitNotes(group, `for a pool to read the inbox "in"`)
		l.work(p, c, time.Second)
		l.awaitNotes(group, state)
		l.work(p, c, time.Second)
		l.publish(c, 10)
		l.awaitNotes(group, pool)
		if kept, _ := l.bounds("in"); kept != 10 {
			w.failf("the inbox keeps %d events, and 10 are unhandled", kept)
		}

		// A recovery takes the readers back together with the trims that waited for them.
		putBack := w.imageServers(false)
		l.finish()
		l.consumed.Clear()
		w.locked(putBack)
		w.sleep(time.Second)
		for _, n := range servers {
			w.must(w.vouch(n, w.knowingVouch()), "a vouch")
		}
		p, c = w.newClient("later reader")
		l.c = w.cluster.connect(ctx, w.observer, driftproof.Config{})
		l.awaitNotes(group, pool)
		l.finish()

		l.publish(c, 10)
		l.work(p, c, time.Second)
		l.publish(c, 10)
		for _, name := range []string{"in/", "out/"} {
			w.must(l.c.Admin().Forced().PutRetention(ctx, driftproof.Retention{Name: name, IsPrefix: true, MaxAge: time.Millisecond, Strict: true}), "setting a strict rule")
		}
		const passedState = `before the workers' state in "state/out" had a snapshot`
		l.awaitNotes(`before the pool "out" had handled`, passedState, `before the group "sink" had read`)
		w.must(l.c.Admin().SkipTrimmed(ctx, "sink", false), "skipping")
		l.awaitNotes(`before the pool "out" had handled`, passedState)
	})
}

func TestABacklogKeepsItsAgeThroughARestart(t *testing.T) {
	tell(t, func(w *world, d dice) {
		p, c := w.newClient("reader")
		l := w.newPipeline(c)
		l.publish(c, 10)
		l.work(p, c, time.Second)
		l.publish(c, 10)
		w.sleep(20 * time.Second)
		w.restartAll(d)
		pool, err := c.Admin().Pool(context.Background(), "out")
		w.assert(err == nil && pool.Backlog.Events == 10 && pool.Backlog.Age > 18*time.Second, "the backlog is %+v: %v", pool.Backlog, err)
	})
}

func TestNoRuleTakesTheLatestWholeSnapshot(t *testing.T) {
	tell(t, func(w *world, _ dice) {
		ctx := context.Background()
		p, c := w.newClient("reader")
		l := w.newPipeline(c)
		w.must(c.Admin().PutRetention(ctx, driftproof.Retention{Name: "state/", IsPrefix: true, MaxBytes: 10, MaxAge: time.Second}), "setting the rule")
		l.publish(c, 10)
		l.finish()
		for i := range 2 { // as by workers that die in the middle of a snapshot
			store, err := c.Acquire(ctx, fmt.Sprint("state/out/", i))
			w.must(err, "acquiring")
			_, err = store.Append(store.Cursor(), []byte("an unfinished part"), []byte("and another"))
			w.must(errors.Join(err, store.Release(ctx)), "appending")
		}
		p.rest(ctx, 5*time.Second)
		kept, stored := l.bounds("state/out")
		w.assert(kept == 2*3 && stored > kept, "%d of %d parts are kept", kept, stored)
		l.publish(c, 10)
		l.finish()
	})
}

func TestACursorPastTheEndLetsNoAgeLimitDelete(t *testing.T) {
	tell(t, func(w *world, _ dice) {
		ctx := context.Background()
		p, c := w.newClient("reader")
		l := w.newPipeline(c)
		l.publish(c, 10)
		work, stop := context.WithTimeout(ctx, time.Second)
		defer stop()
		_ = c.WorkBlocks(work, "out", func(b *driftproof.Block) error {
			return b.ReadInbox("in", func(driftproof.Event) ([]driftproof.Item, error) { return nil, nil })
		})
		l.publish(c, 20)
		p.rest(ctx, 5*time.Second)
		before, _ := l.bounds("in")
		w.must(c.Admin().Forced().Seek(ctx, "out/block/0", driftproof.SeekOptions{Cursor: []byte("1000")}), "seeking")
		p.rest(ctx, 5*time.Second)
		after, _ := l.bounds("in")
		b, err := c.AcquireBlock(ctx, "out", 0)
		if err == nil {
			err = b.ReadInbox("in", func(driftproof.Event) ([]driftproof.Item, error) { return nil, nil })
		}
		w.assert(before == 20 && after == 20, "of %d unhandled events %d are left, and the worker says: %v", before, after, err)
	})
}
