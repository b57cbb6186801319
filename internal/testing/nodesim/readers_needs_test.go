package nodesim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/version"
)

// A shop has a pipeline, a second pool "side" that may get a state, and a second group "own" whose consumer keeps its own position.
// Its operator forces nothing, so no reader may ever meet a trim.
type shop struct {
	*pipeline
	dice
	p         *process
	admin     driftproof.Admin
	sideState bool
	position  []byte
	upgraded  bool
	// mends counts the changes of the handler. Each is followed by a seek that builds the states anew.
	mends [2]byte
}

func (w *world) newShop(d dice) *shop {
	ctx := context.Background()
	p, c := w.newClient("shop")
	s := &shop{pipeline: w.newPipeline(c), dice: d, p: p, admin: c.Admin()}
	w.must(errors.Join(s.admin.PutPool(ctx, driftproof.Pool{Name: "side", Shards: 2, Partitions: 2, RebalanceDelay: time.Millisecond}),
		s.admin.PutGroup(ctx, driftproof.Group{Name: "own", Prefix: "out/", Shares: 1, RebalanceDelay: time.Millisecond})), "making the shop")
	s.wait(time.Hour)
	return s
}

// slowCounter has a takeover come in the middle of a replay.
type slowCounter struct {
	counter
	s *shop
	b *driftproof.Block
}

// handler returns the version of the code that keeps the state.
func (c *slowCounter) handler() byte {
	if strings.HasPrefix(c.b.Name(), "out/") {
		return c.s.mends[c.b.Index()]
	}
	return 0
}

func (c *slowCounter) MarshalBinary() ([]byte, error) {
	data, err := c.counter.MarshalBinary()
	return append(data, c.handler()), err
}

func (c *slowCounter) UnmarshalBinary(data []byte) error {
	err := c.counter.UnmarshalBinary(data[:len(data)-1])
	c.s.assert(c.n == 0 || data[len(data)-1] == c.handler(), "%s has loaded a state from before it was built anew", c.b.Name())
	return err
}

func (c *slowCounter) Handle(e driftproof.Event) ([]driftproof.Item, error) {
	c.s.p.rest(c.b.Draining(), 40*time.Millisecond)
	c.n++
	c.s.assert(driftproof.Seq(c.n) == e.Seq, "the state of %s has had %d events at event %d", c.b.Name(), c.n, e.Seq)
	return []driftproof.Item{{Shard: c.b.First(), Data: []byte("item")}}, nil
}

// run has a pool get a new holder for a while from the first grant. One that is broken fails at its first event.
func (s *shop) run(pool string, lasts time.Duration, broken bool) {
	s.notef("the pool %s runs for %v", pool, lasts)
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	_ = s.c.WorkBlocks(ctx, pool, func(b *driftproof.Block) (err error) {
		s.notef("%s is granted", b.Name())
		s.p.AfterFunc(lasts, stop)
		if pool == "out" || s.sideState {
			err = b.ReadInboxWithState("in", "state", &slowCounter{s: s, b: b})
		} else {
			err = b.ReadInbox("in", func(driftproof.Event) ([]driftproof.Item, error) {
				if broken {
					<-b.Draining().Done()
				}
				return nil, nil
			})
		}
		s.assert(err == nil || ctx.Err() != nil && !strings.Contains(err.Error(), "pool seek"), "%s has stopped: %v", b.Name(), err)
		return err
	})
}

func (s *shop) read(group string, lasts time.Duration) {
	s.notef("the group %s reads for %v", group, lasts)
	ctx, stop := clock.WithTimeout(context.Background(), s.p, lasts)
	defer stop()
	_ = s.c.Consume(ctx, group, func(share *driftproof.Share) error {
		pages := share.Pages(driftproof.PageOptions{MaxEvents: 5})
		if group == "own" {
			pages = share.PagesFrom(s.position, driftproof.PageOptions{MaxEvents: 5})
		}
		for page, err := range pages {
			if err != nil {
				return s.unlessTrimmed(err)
			} else if group == "own" {
				s.position = page.Position
			}
			s.p.rest(share.Draining(), 50*time.Millisecond)
		}
		return nil
	})
}

func (s *shop) describe(name string) driftproof.ShardInfo {
	info, err := s.c.Describe(context.Background(), name)
	s.must(err, "describing "+name)
	return info
}

// unforced reports whether a command was accepted. Before version 8 its caller must ask first, as the command line does.
func (s *shop) unforced(what string, ask func() ([]string, error), command func() error) bool {
	passed, err := ask()
	if s.must(err, "asking about "+what); len(passed) == 0 || s.upgraded {
		err = command()
	}
	s.notef("%s would pass %q, and gave %v", what, passed, err)
	s.assert(err == nil || s.upgraded && errors.Is(err, driftproof.ErrRefused), "%s gave %v", what, err)
	return err == nil && (len(passed) == 0 || s.upgraded)
}

func (s *shop) setRule(r driftproof.Retention) bool {
	return s.unforced(fmt.Sprintf("the rule %+v", r), func() ([]string, error) {
		passed, _, err := s.admin.TryRetention(context.Background(), r)
		return passed, err
	}, func() error { return s.admin.PutRetention(context.Background(), r) })
}

// wait gives the inbox, the pool and the snapshots rules that wait for all their readers.
func (s *shop) wait(age time.Duration) {
	for _, r := range []driftproof.Retention{{Name: "in/"}, {Name: "out/", WaitFor: []string{"own", "sink"}}, {Name: "state/", MaxBytes: 1}} {
		r.IsPrefix, r.MaxAge = true, age
		s.assert(s.setRule(r), "%+v is refused, though it waits", r)
	}
}

// tryRule sets a rule that waits for nobody, and lifts it before anything is appended. So all that it deletes, it would have at once.
func (s *shop) tryRule() {
	r := driftproof.Retention{Name: pick(s.dice, "in/", "out/", "state/") + fmt.Sprint(s.IntN(2)), Strict: s.chance(0.5)}
	if r.Name[0] == 's' {
		r.Name = "state/out/0"
	}
	if r.MaxAge = time.Millisecond; s.chance(0.6) {
		r.MaxAge, r.MaxBytes = 0, uint64(1+s.IntN(60))
	}
	if s.setRule(r) {
		s.sleep(4 * time.Second)
		s.assert(s.setRule(driftproof.Retention{Name: r.Name}), "the rule for %s cannot be removed", r.Name)
	}
}

func (s *shop) tryTrim() {
	name := pick(s.dice, "in/", "out/", "state/out/") + fmt.Sprint(s.IntN(2))
	if info := s.describe(name); info.First < info.Next {
		before := info.First + 1 + driftproof.Seq(s.IntN(int(info.Next-info.First)))
		s.unforced(fmt.Sprint("the trim of ", name, " below ", before), func() ([]string, error) { return s.admin.UnreadBy(context.Background(), name, before) }, func() error {
			_, err := s.admin.Trim(context.Background(), name, before)
			return err
		})
	}
}

// seekBlock moves one to an event that is kept. It takes that back if the block needs what was trimmed before the seek had returned.
func (s *shop) seekBlock() {
	pool, index := pick(s.dice, "out", "side"), s.IntN(2)
	block, partition := fmt.Sprint(pool, "/block/", index), fmt.Sprint("in/", index)
	kept, former := s.describe(partition), s.describe(block).Cursor
	to := kept.First - 1 + driftproof.Seq(s.IntN(int(kept.Next-kept.First)+1))
	seek := func(cursor []byte) {
		s.notef("%s moves to %q", block, cursor)
		s.must(s.admin.Seek(context.Background(), block, driftproof.SeekOptions{Cursor: cursor}), "seeking")
	}
	seek(fmt.Append(nil, to, pick(s.dice, "", inbox.SuffixOf("in"))))
	if latest, _ := inbox.ParseSnapshotCursor(s.describe(fmt.Sprint("state/", pool, "/", index)).Cursor); uint64(to) < latest.At.Handled {
		to = 0
	}
	if mistyped := s.upgraded && s.chance(0.4); mistyped {
		s.sleep(5 * time.Second)
		seek(former)
	} else if s.describe(partition).First > to+1 {
		seek(former)
	}
}

// mend changes a block's handler and moves it to the start, while the inbox is whole.
func (s *shop) mend() {
	s.wait(time.Hour)
	if index := s.IntN(2); s.describe(fmt.Sprint("in/", index)).First == 1 {
		s.mends[index]++
		s.seek(fmt.Sprint("out/block/", index), "")
		s.run("out", 5*time.Second, false)
	}
}

// leaveBehind has the pool "side" and the group "own" be all that still needs some new events.
func (s *shop) leaveBehind() {
	s.wait(time.Millisecond)
	s.publish(s.c, 10)
	s.snapshotAll()
	s.read("sink", 5*time.Second)
}

// mistype moves a block to the end of its partition, and takes that back once the age limit has had time to work.
func (s *shop) mistype() {
	s.leaveBehind()
	index := s.IntN(2)
	block := fmt.Sprint("side/block/", index)
	former := string(s.describe(block).Cursor)
	s.seek(block, fmt.Sprint(s.eventsOf(index), inbox.SuffixOf("in")))
	s.sleep(5 * time.Second)
	s.seek(block, former)
	s.run("side", time.Second, false)
}

// skipOwn gives the commands that do not move a consumer with its own position.
func (s *shop) skipOwn() {
	s.leaveBehind()
	s.must(s.admin.Seek(context.Background(), "own", driftproof.SeekOptions{Now: true}), "seeking")
	s.resizeOwn()
	s.sleep(5 * time.Second)
	s.read("own", 2*time.Second)
}

// resizeOwn leaves the group as its consumer needs it.
func (s *shop) resizeOwn() {
	for _, shares := range []int{2 + s.IntN(2), 1} {
		s.must(s.admin.ResizeGroup(context.Background(), "own", shares), "resizing")
		s.sleep(s.upTo(3 * time.Second))
	}
}

// giveState does that while the inbox is whole. The age limit comes back during the first replay.
func (s *shop) giveState() {
	s.wait(time.Hour)
	if kept, stored := s.bounds("in"); kept == stored && !s.sideState {
		s.sideState = true
		s.run("side", 300*time.Millisecond, false)
	}
	s.wait(time.Millisecond)
}

// addSet returns once half of the streams take their new events there.
func (s *shop) addSet() {
	operator{w: s.world, p: s.p, c: s.c, dice: s.dice}.addSet(3)
	s.sleep(5 * time.Second)
}

func (s *shop) upgrade() {
	s.locked(func() {
		s.raising = true // so that a new node has the next release, too
		for _, n := range s.cluster.nodes {
			n.program = nextRelease
		}
	})
	s.restartAll(s.dice)
	for !s.upgraded {
		s.sleep(time.Second)
		s.upgraded = s.admin.RaiseVersion(context.Background(), version.V8) == nil
	}
	s.sleep(time.Second) // until the doors have heard
}

func TestNoReaderIsPassedUnlessACommandIsForced(t *testing.T) {
	tellWith(t, func(s *setup) {
		thisRelease, nextRelease = version.Program{Release: "v1.0", Oldest: version.V7, Newest: version.V7}, version.Program{Release: "v2.0", Oldest: version.V7, Newest: version.V8}
		s.Servers, s.Gateways, s.Lease = 3, 0, 2*time.Second
	}, func(w *world, d dice) {
		ctx, s := context.Background(), w.newShop(d)
		s.run("side", time.Second, true)
		s.run("out", time.Second, false)
		s.publish(s.c, 40)
		s.run("out", 2*time.Second, false)
		s.read("own", time.Second)
		const steps = 80
		upgradeAt, growAt := d.IntN(steps/2), d.IntN(steps/2)
		s.run("out", time.Second, false) // its second holders take snapshots
		s.mend()
		for step := range steps {
			if step == upgradeAt {
				s.upgrade()
				s.mistype()
			}
			if step == growAt {
				s.addSet()
				s.skipOwn()
			}
			pick(d,
				func() { s.publish(s.c, 1+d.IntN(20)) },
				func() { s.run("out", d.upTo(2*time.Second), false) },
				func() { s.run("side", d.upTo(2*time.Second), false) },
				func() { s.read(pick(d, "sink", "own"), d.upTo(4*time.Second)) },
				func() { s.wait(pick(d, time.Millisecond, time.Millisecond, time.Hour)) },
				func() {
					to := pick(d, driftproof.SeekOptions{Start: true}, driftproof.SeekOptions{Now: true})
					w.must(s.admin.Seek(ctx, pick(d, "sink", "own"), to), "seeking")
					if d.chance(0.5) {
						s.resizeOwn()
					}
				},
				func() { w.must(s.admin.ResizeGroup(ctx, "sink", 1+d.IntN(3)), "resizing") },
				s.seekBlock, s.seekBlock, s.giveState, s.mend, s.tryRule, s.tryRule, s.tryTrim,
			)()
			w.sleep(d.upTo(3 * time.Second))
		}
		s.wait(time.Millisecond)
		s.publish(s.c, 40) // a block has accepted a cursor that names its inbox once it has gone on from there
		w.within("all events to be handled and deleted", func() {
			for kept := 1; kept > 0; {
				for _, pool := range []string{"out", "side"} {
					s.run(pool, 10*time.Second, false)
				}
				s.read("sink", 5*time.Second)
				s.read("own", 5*time.Second)
				in, _ := s.bounds("in")
				out, _ := s.bounds("out")
				kept = in + out
			}
		})
	})
}
