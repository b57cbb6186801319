package nodesim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/inbox"
)

// tellOfShop begins a story with two pools, of which none has run, and an inbox of 40 events that is kept for an hour.
func tellOfShop(t *testing.T, story func(ctx context.Context, s *shop)) {
	tellWith(t, func(s *setup) { s.Servers, s.Gateways = 3, 0 }, func(w *world, d dice) {
		s := w.newShop(d)
		s.upgraded = true
		s.publish(s.c, 40)
		story(context.Background(), s)
	})
}

// keeps requires that the inbox has so many events once its age limit has had time to work.
func (s *shop) keeps(events int) {
	s.wait(time.Millisecond)
	s.sleep(10 * time.Second)
	kept, _ := s.bounds("in")
	s.assert(kept == events, "the inbox keeps %d events, and not %d", kept, events)
}

func (s *shop) eventsOf(partition int) int {
	return int(s.describe(fmt.Sprint("in/", partition)).Next - 1)
}

func (s *shop) seek(name, cursor string) {
	s.must(s.admin.Seek(context.Background(), name, driftproof.SeekOptions{Cursor: []byte(cursor), Start: cursor == ""}), "seeking")
}

// fill appends events of 100 bytes.
func (s *shop) fill(stream string, events int) {
	l, err := s.c.Acquire(context.Background(), stream)
	s.must(err, "acquiring")
	_, err = l.Append(nil, slices.Repeat([][]byte{make([]byte, 100)}, events)...)
	s.must(errors.Join(err, l.Release(context.Background())), "appending")
}

// snapshotAll has the pool "out" handle everything, and its next holder take snapshots.
func (s *shop) snapshotAll() {
	s.run("out", 3*time.Second, false)
	s.run("out", 3*time.Second, false)
}

func (s *shop) refuses(what string, err error, says string) {
	s.assert(errors.Is(err, driftproof.ErrRefused) && strings.Contains(err.Error(), says), "%s gave %v", what, err)
}

func TestAPoolCountsBeforeItHasHandledAnEvent(t *testing.T) {
	tellOfShop(t, func(ctx context.Context, s *shop) {
		s.run("side", time.Second, true)
		s.snapshotAll()
		s.keeps(40)
		s.must(s.admin.RetirePool(ctx, "side"), "retiring")
		s.keeps(0)
	})
}

func TestAPoolCountsForEachInboxThatItsCursorsName(t *testing.T) {
	tellOfShop(t, func(ctx context.Context, s *shop) {
		s.must(s.admin.PutInbox(ctx, driftproof.Inbox{Name: "other", Partitions: 2}), "creating an inbox")
		s.run("side", time.Second, true)
		s.seek("side/block/0", "0"+inbox.SuffixOf("other"))
		s.snapshotAll()
		s.keeps(40)
	})
}

func TestAStateCountsBeforeItsFirstReplay(t *testing.T) {
	tellOfShop(t, func(ctx context.Context, s *shop) {
		s.run("side", time.Second, false)
		held, err := s.c.Acquire(ctx, "state/side/0")
		s.must(err, "acquiring")
		s.sideState = true
		s.run("side", 300*time.Millisecond, false)
		s.must(held.Release(ctx), "releasing")
		s.keeps(40)
		s.run("side", 3*time.Second, false)
		s.keeps(0)
	})
}

func TestACursorCountsOnlyOnceItsBlockHasAcceptedIt(t *testing.T) {
	tellOfShop(t, func(_ context.Context, s *shop) {
		s.run("side", time.Second, false)
		s.seek("side/block/1", fmt.Sprint(s.eventsOf(1)))
		s.keeps(s.eventsOf(1))
		s.run("side", time.Second, false)
		s.keeps(0)
	})
}

func TestASeekThatNamesTheInboxCountsOnlyOnceItsBlockHasGoneOn(t *testing.T) {
	tellOfShop(t, func(ctx context.Context, s *shop) {
		s.must(s.admin.PutPool(ctx, driftproof.Pool{Name: "late", Shards: 2, Partitions: 2}), "creating a pool")
		for _, pool := range []string{"late", "side"} {
			for block := range 2 {
				s.seek(fmt.Sprint(pool, "/block/", block), fmt.Sprint(s.eventsOf(block), inbox.SuffixOf("in")))
			}
		}
		s.keeps(40)
		s.must(s.admin.RetirePool(ctx, "late"), "retiring")
		s.sideState = true
		s.publish(s.c, 40)
		s.run("side", 10*time.Second, false)
		s.run("side", 10*time.Second, false)
		s.keeps(0)
	})
}

func TestAStateThatWasBuiltAnewOutlastsItsHolder(t *testing.T) {
	tellOfShop(t, func(_ context.Context, s *shop) {
		s.snapshotAll()
		s.mend()
		s.run("out", time.Second, false)
	})
}

func TestAResizeDoesNotMakeASeekCountAsASavedPosition(t *testing.T) {
	tellOfShop(t, func(ctx context.Context, s *shop) {
		s.read("own", time.Second)
		s.snapshotAll()
		s.read("sink", 5*time.Second)
		s.must(s.admin.Seek(ctx, "own", driftproof.SeekOptions{Now: true}), "seeking")
		s.resizeOwn()
		s.keeps(0)
		kept, _ := s.bounds("out")
		s.assert(kept == 40, "%d events are kept, and the consumer has had none", kept)
		s.read("own", 5*time.Second)
		s.sleep(10 * time.Second)
		kept, _ = s.bounds("out")
		s.assert(kept == 0, "%d events are kept, and the consumers need none", kept)
	})
}

func TestASnapshotAheadOfItsCursorIsKeptAndSoIsItsPartition(t *testing.T) {
	tellOfShop(t, func(_ context.Context, s *shop) {
		s.snapshotAll()
		snapshot := s.describe("state/out/1").Cursor
		s.seek("out/block/1", fmt.Sprint(s.eventsOf(1)-1, inbox.SuffixOf("in")))
		s.keeps(s.eventsOf(1))
		s.seek("out/block/1", "")
		s.run("out", 300*time.Millisecond, false)
		s.assert(bytes.Equal(snapshot, s.describe("state/out/1").Cursor), "an earlier snapshot has replaced %q", snapshot)
		s.keeps(s.eventsOf(1))
		s.run("out", 3*time.Second, false)
		s.keeps(0)
	})
}

func TestASnapshotOfAnUnknownBlockHoldsEveryPartition(t *testing.T) {
	tellOfShop(t, func(ctx context.Context, s *shop) {
		s.run("side", time.Second, false)
		store, err := s.c.Acquire(ctx, "state/side/block-1")
		s.must(err, "acquiring")
		_, err = store.Append([]byte("1 1 3"+inbox.SuffixOf("in")), []byte("state"))
		s.must(errors.Join(err, store.Release(ctx)), "appending")
		s.keeps(40)
		s.awaitNotes(`unknown block in "state/side/block-1"`, `"own"`, `"sink"`)
		s.seek("state/side/block-1", "")
		s.keeps(0)
	})
}

func TestOnlyAWholeSnapshotLetsAnInboxBeTrimmed(t *testing.T) {
	tellOfShop(t, func(ctx context.Context, s *shop) {
		s.snapshotAll()
		_, err := s.admin.Forced().Trim(ctx, "state/out/1", s.describe("state/out/1").Next)
		s.must(err, "trimming")
		s.keeps(s.eventsOf(1))
	})
}

func TestAGroupsSeekCountsOnlyOnceItsConsumerHasSavedAPosition(t *testing.T) {
	tellOfShop(t, func(ctx context.Context, s *shop) {
		s.read("own", time.Second)
		s.snapshotAll()
		s.sleep(time.Second)
		s.must(s.admin.Seek(ctx, "own", driftproof.SeekOptions{Now: true}), "seeking")
		// A consumer that waits for a time to come has had all that it will get.
		s.must(s.admin.Seek(ctx, "sink", driftproof.SeekOptions{Since: s.p.Wall().Add(24 * time.Hour)}), "seeking")
		s.read("sink", 5*time.Second)
		s.keeps(0)
		kept, _ := s.bounds("out")
		s.assert(kept == 40, "%d events are kept, and the consumer has had none", kept)
		s.read("own", 5*time.Second)
		s.sleep(10 * time.Second)
		kept, _ = s.bounds("out")
		s.assert(kept == 0, "%d events are kept, and the consumers need none", kept)
	})
}

func TestTheServiceRefusesWhatWouldPassAReader(t *testing.T) {
	tellOfShop(t, func(ctx context.Context, s *shop) {
		put := func(r driftproof.Retention) error { return s.admin.PutRetention(ctx, r) }
		s.run("side", time.Second, true)
		s.snapshotAll()
		_, err := s.admin.Trim(ctx, "in/0", 2)
		s.refuses("a trim", err, `the pool "side"`)
		s.refuses("a size limit", put(driftproof.Retention{Name: "in/0", MaxBytes: uint64(4 * s.eventsOf(0) / 2)}), `the pool "side"`)
		s.must(put(driftproof.Retention{Name: "in/0", MaxBytes: uint64(20 * s.eventsOf(0))}), "a size limit that the backlog fits")
		s.refuses("a size limit", put(driftproof.Retention{Name: "out/0", MaxBytes: 1}), `the group "sink"`)

		s.refuses("a rule from a command that knows no waiting", put(driftproof.Retention{Name: "out/", IsPrefix: true, MaxAge: time.Hour}), "waits for a consumer group")
		s.must(put(driftproof.Retention{Name: "out/", IsPrefix: true}), "removing the rule")
		s.must(put(driftproof.Retention{Name: "ou", IsPrefix: true, MaxAge: time.Second}), "a rule for other streams")
		s.refuses("widening it", put(driftproof.Retention{Name: "ou*", IsPrefix: true, MaxAge: time.Second}), `the group "sink"`)

		strict := driftproof.Retention{Name: "state/", IsPrefix: true, MaxAge: time.Hour, Strict: true}
		s.refuses("a strict rule", put(strict), "latest snapshot")
		s.must(s.admin.Forced().PutRetention(ctx, strict), "forcing it")
		strict.MaxAge = time.Millisecond
		s.refuses("shortening it", put(strict), "latest snapshot")
	})
}

// After the seek the trim is refused, and after the trim the seek begins at the oldest kept event.
func TestATrimAndASeekThatRaceStopNoGroup(t *testing.T) {
	tellOfShop(t, func(ctx context.Context, s *shop) {
		for round := range 20 {
			name := fmt.Sprint("raced", round)
			s.fill(name+"/a", 10)
			s.must(s.admin.PutGroup(ctx, driftproof.Group{Name: name + "-group", Prefix: name + "/", Shares: 1, FromNow: true, RebalanceDelay: time.Millisecond}), "creating a group")
			trimmed := make(chan error)
			go func() {
				_, err := s.admin.Trim(ctx, name+"/a", 6)
				trimmed <- err
			}()
			s.sleep(time.Duration(round) * 500 * time.Microsecond)
			s.must(s.admin.Seek(ctx, name+"-group", driftproof.SeekOptions{Start: true}), "seeking")
			if err := <-trimmed; err != nil {
				s.refuses("the trim", err, name+"-group")
			}
			s.read(name+"-group", time.Second)
		}
	})
}

func TestATrimStopsNoGroupThatWasCreatedWhileItWasOnItsWay(t *testing.T) {
	tellOfShop(t, func(ctx context.Context, s *shop) {
		for round := range 40 {
			name := fmt.Sprint("raced", round)
			s.fill(name+"/a", 10)
			trimmed := make(chan error)
			go func() {
				s.sleep(2 * time.Millisecond)
				_, err := s.admin.Trim(ctx, name+"/a", 6)
				trimmed <- err
			}()
			s.sleep(time.Duration(round) * 100 * time.Microsecond)
			s.must(s.admin.PutGroup(ctx, driftproof.Group{Name: name + "-group", Prefix: name + "/", Shares: 1, RebalanceDelay: time.Millisecond}), "creating a group")
			if err := <-trimmed; err != nil {
				s.refuses("the trim", err, name+"-group")
			}
			s.read(name+"-group", time.Second)
		}
	})
}

func TestASizeLimitIsAcceptedForManyStreamsWhoseOldEventsWereRead(t *testing.T) {
	tellOfShop(t, func(ctx context.Context, s *shop) {
		const streams = 300
		for i := range streams {
			s.fill(fmt.Sprint("many/", i), 10)
		}
		s.must(s.admin.PutGroup(ctx, driftproof.Group{Name: "late", Prefix: "many/", Shares: 1, FromNow: true}), "creating a group")
		for i := range streams {
			s.fill(fmt.Sprint("many/", i), 1)
		}
		s.must(s.admin.PutRetention(ctx, driftproof.Retention{Name: "many/", IsPrefix: true, MaxBytes: 500}), "a size limit that the backlog fits")
		s.refuses("a size limit", s.admin.PutRetention(ctx, driftproof.Retention{Name: "many/", IsPrefix: true, MaxBytes: 1}), `the group "late"`)
	})
}

// A remote node asks for the limits of streams in whole blocks of ids, and so of some that do not exist.
func TestARulesGuardAsksTheNodesOfASecondSet(t *testing.T) {
	tellOfShop(t, func(ctx context.Context, s *shop) {
		s.addSet()
		for i := range 12 {
			s.fill(fmt.Sprint("out/more/", i), 2)
		}
		s.sleep(2 * time.Second)
		put := func(bytes uint64) error {
			return s.admin.PutRetention(ctx, driftproof.Retention{Name: "out/more/", IsPrefix: true, MaxAge: time.Hour, MaxBytes: bytes, WaitFor: []string{"own", "sink"}})
		}
		s.refuses("a size limit", put(1), `the group "sink"`)
		s.must(put(1<<30), "a size limit that the backlog fits")
	})
}

func TestAGroupThatIsMovedBackInAQuietClusterIsThatFarBehind(t *testing.T) {
	tellOfShop(t, func(ctx context.Context, s *shop) {
		since := s.p.Wall().Add(-time.Second)
		s.snapshotAll()
		s.sleep(time.Minute)
		s.must(s.admin.Seek(ctx, "sink", driftproof.SeekOptions{Since: since}), "seeking")
		group, err := s.admin.Pool(ctx, "sink")
		s.assert(err == nil && group.Lag > 50*time.Second, "the lag is %v: %v", group.Lag, err)
		s.refuses("an age limit", s.admin.PutRetention(ctx, driftproof.Retention{Name: "out/0", MaxAge: 20 * time.Second, WaitFor: []string{"own"}}), `the group "sink"`)
	})
}

func TestTheStatusNamesAGroupWhoseGapLiesBeyondItsNextEvent(t *testing.T) {
	tellOfShop(t, func(ctx context.Context, s *shop) {
		for _, name := range []string{"out/early", "out/late"} {
			l, err := s.c.Acquire(ctx, name)
			s.must(err, "acquiring")
			_, err = l.Append(nil, []byte("a"), []byte("b"))
			s.must(err, "appending")
		}
		s.must(s.admin.SkipTrimmed(ctx, "sink", true), "skipping")
		_, err := s.admin.Forced().Trim(ctx, "out/late", 2)
		s.must(err, "trimming")
		s.awaitNotes(`before the group "own" had read`)
	})
}
