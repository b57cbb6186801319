package replica

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// consumer follows a feed, and checks that it goes on in each stream where it was, or where it was told to.
type consumer struct {
	*rig
	req          *pb.FeedRequest
	next, missed map[string]uint64
}

func (r *rig) consume(req *pb.FeedRequest) *consumer {
	return &consumer{r, req, map[string]uint64{}, map[string]uint64{}}
}

func (c *consumer) page() *pb.FeedResponse {
	c.t.Helper()
	page := c.call(feed(c.req)).GetFeed()
	for _, m := range page.GetMissed() {
		c.missed[m.GetShard()] = m.GetBefore()
	}
	for _, s := range page.GetStreams() {
		for _, e := range s.GetEvents() {
			if due := max(c.next[s.GetShard()], c.missed[s.GetShard()], 1); e.GetSeq() != due {
				c.t.Fatalf("the feed gave event %d of %s where %d was due", e.GetSeq(), s.GetShard(), due)
			}
			c.next[s.GetShard()] = e.GetSeq() + 1
		}
	}
	c.req.Position, c.req.FromNow = page.GetPosition(), false
	return page
}

// drain reads until the feed has caught up, and checks where the streams end and all that it has been told it missed.
func (c *consumer) drain(next, missed map[string]uint64) {
	c.t.Helper()
	for !c.page().GetCaughtUp() {
		continue
	}
	if !maps.Equal(c.next, next) || !maps.Equal(c.missed, missed) {
		c.t.Fatalf("the feed caught up at %v and missed %v, not at %v and %v", c.next, c.missed, next, missed)
	}
}

// fill appends so many events of a size, one at a time.
func (r *rig) fill(l lease, from wire.Seq, events, size int) {
	r.t.Helper()
	for i := range wire.Seq(events) {
		if got := r.append(l, from+i, strings.Repeat("x", size)); got != wire.Stored {
			r.t.Fatalf("append %d got %v", from+i, got)
		}
	}
}

// sealWith cuts the window, and waits until runs hold exactly so many events. It cuts only once, so that no runs are
// merged: a feed that is inside a merged run has reached only the time of its start.
func (r *rig) sealWith(events uint64) {
	r.t.Helper()
	r.call(&pb.Request{Body: &pb.Request_Cut{Cut: &pb.CutRequest{}}})
	r.until("the runs hold the events", func() bool { return r.stored().Events == events })
}

func TestAFeedTellsOfTrimmedEventsThatItNeverDelivered(t *testing.T) {
	for _, where := range []string{"in bundles", "in a run", "reclaimed"} {
		t.Run(where, func(t *testing.T) {
			r := startAlone(t)
			seen, most, all := r.acquire("seen"), r.acquire("most"), r.acquire("all")
			fresh, c := r.consume(&pb.FeedRequest{}), r.consume(&pb.FeedRequest{})
			fresh.drain(nil, nil)
			for _, l := range []lease{seen, most, all} {
				r.fill(l, 1, 3, 10)
			}
			c.drain(map[string]uint64{"seen": 4, "most": 4, "all": 4}, nil)
			size := map[bool]int{false: 10, true: 1000}[where == "reclaimed"]
			r.fill(seen, 4, 2, 1000)
			r.fill(most, 4, 7, size)
			r.fill(all, 4, 7, size)
			if where != "in bundles" {
				r.sealWith(25)
			}
			r.call(trim("seen", 4))
			r.call(trim("most", 10))
			r.call(trim("all", 11))
			if where == "reclaimed" {
				r.until("only kept events are left", func() bool { return r.stored().Events == 3 })
			}
			c.drain(map[string]uint64{"seen": 6, "most": 11, "all": 4}, map[string]uint64{"most": 10, "all": 11})
			// That one had delivered nothing.
			fresh.drain(map[string]uint64{"seen": 6, "most": 11}, map[string]uint64{"seen": 4, "most": 10, "all": 11})
		})
	}
}

func TestAFeedIsNotToldOfTrimsFromBeforeItBegan(t *testing.T) {
	r := startAlone(t)
	for _, shard := range []string{"a/1", "a/2", "b"} {
		r.fill(r.acquire(shard), 1, 8, 300<<10)
		r.call(trim(shard, 3))
	}
	r.sealWith(24)
	c := r.consume(&pb.FeedRequest{Prefix: "a/"})
	if c.next = map[string]uint64{"a/1": 3, "a/2": 3}; c.page().GetCaughtUp() {
		t.Fatal("the first page has caught up")
	}
	r.call(trim("b", 9)) // which is not one of the feed's
	c.drain(map[string]uint64{"a/1": 9, "a/2": 9}, nil)
}

func TestAFeedFromNowWaitsForAMatchingEventAndIsNotCaughtUpInsideItsBatch(t *testing.T) {
	r := startAlone(t)
	other, own := r.acquire("other"), r.acquire("own")
	r.fill(own, 1, 2, 1)
	c := r.consume(&pb.FeedRequest{Prefix: "own", FromNow: true})
	c.drain(nil, nil)
	c.next["own"], c.req.WaitMs = 3, 30_000
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		r.until("the feed waits", func() bool { return r.readers.Feeds() > 0 })
		r.fill(other, 1, 2, 1)
		r.append(own, 3, slices.Repeat([]string{strings.Repeat("x", 400<<10)}, 8)...)
	})
	c.drain(map[string]uint64{"own": 11}, nil)
}

func TestAFeedsLagFallsStepByStepAndIsZeroOnlyOnceItHasCaughtUp(t *testing.T) {
	r := startAlone(t)
	l := r.acquire("a")
	// Service time goes on while the feed is read, so the test follows the time that the feed has reached.
	serviceMs := func() int64 {
		r.mu.RLock()
		defer r.mu.RUnlock()
		return r.machine.ServiceTime().Milliseconds()
	}
	const rounds = 6
	var began [rounds + 1]int64
	for i := range rounds {
		began[i] = serviceMs()
		r.fill(l, wire.Seq(1+4*i), 4, 300<<10)
		r.sealWith(uint64(4 + 4*i))
		ended := serviceMs()
		r.until("service time has gone on", func() bool { return serviceMs() > ended })
	}
	began[rounds] = serviceMs()
	c := r.consume(&pb.FeedRequest{})
	for caughtUp := false; !caughtUp; {
		before := serviceMs()
		page := c.page()
		lag, round := int64(page.GetLagMs()), (c.next["a"]-2)/4
		if caughtUp = page.GetCaughtUp(); caughtUp && lag == 0 {
			break
		}
		if least, most := before-began[round+1], serviceMs()-began[round]; caughtUp || lag < least || lag > most || lag == 0 && round < rounds-1 {
			t.Fatalf("before event %d the lag is %d ms, not from %d to %d; caught up: %v", c.next["a"], lag, least, most, caughtUp)
		}
	}
	c.drain(map[string]uint64{"a": 1 + 4*rounds}, nil)
}

func TestAFeedRefusesForeignPositions(t *testing.T) {
	r := startAlone(t)
	coded := func(cluster string, after uint64) []byte {
		const afterAt, size = 66, 7 // in a position's bytes
		p := r.call(feed(&pb.FeedRequest{})).GetFeed().GetPosition()
		p = p[:len(p)-crc32.Size]
		copy(p[afterAt:afterAt+size], binary.LittleEndian.AppendUint64(nil, after))
		return query.MovePosition(binary.LittleEndian.AppendUint32(p, crc32.ChecksumIEEE(p)), "test", cluster)
	}
	flipped := coded("test", 1)
	flipped[7] ^= 1
	r.call(feed(&pb.FeedRequest{Position: coded("test", 1)}))
	for _, c := range []struct {
		position []byte
		want     pb.Code
	}{
		{[]byte("nonsense"), pb.Code_CODE_INVALID}, {flipped, pb.Code_CODE_INVALID}, {append(coded("test", 1), 0), pb.Code_CODE_INVALID},
		{coded("other", 1), pb.Code_CODE_WRONG_CLUSTER}, {coded("test", 1<<40), pb.Code_CODE_WRONG_CLUSTER},
	} {
		if _, err := r.door.Call(r.ctx, r.root, feed(&pb.FeedRequest{Position: c.position})); pb.CodeOf(err) != c.want {
			t.Errorf("position %x: got %v, want %v", c.position, err, c.want)
		}
	}
}

func TestSeekingFindsTheFirstEventOfATime(t *testing.T) {
	r := startAlone(t)
	l := r.acquire("a")
	for i := range wire.Seq(20) {
		r.wallAhead.Add(int64(time.Minute))
		if r.append(l, 1+2*i, "x", "y"); i == 12 {
			r.sealWith(26)
		}
	}
	for _, first := range []uint64{1, 8} {
		r.call(trim("a", first))
		events := r.call(read("a")).GetRead().GetEvents()
		for _, e := range events {
			for label := e.GetTimeUnixMs() - 1; label <= e.GetTimeUnixMs()+1; label++ {
				want := 0
				if i := slices.IndexFunc(events, func(e *pb.Event) bool { return e.GetTimeUnixMs() >= label }); i >= 0 {
					want = len(events) - i
				}
				got := r.call(&pb.Request{Body: &pb.Request_Read{Read: &pb.ReadRequest{Shard: "a", SinceUnixMs: label}}}).GetRead()
				if len(got.GetEvents()) != want || got.GetNext() != 41 {
					t.Fatalf("reading since %d gave %d events up to %d, not the last %d", label, len(got.GetEvents()), got.GetNext(), want)
				}
			}
		}
	}
}

func TestFollowersWakeForTheirOwnEvent(t *testing.T) {
	r := startAlone(t)
	own, other := r.acquire("own"), r.acquire("other")
	id := wire.ShardID(own.grant.GetShardId())
	var waiting sync.WaitGroup
	for i := range wire.Seq(1000) {
		waiting.Go(func() {
			came := r.readers.AwaitEvent(r.ctx, id, 1+i%10)
			if _, next := r.bounds(id); !came || next <= 1+i%10 || r.ctx.Err() != nil {
				t.Errorf("the wait for event %d ended with %v when the next was %d", 1+i%10, came, next)
			}
		})
	}
	for seq := wire.Seq(1); seq <= 10; seq++ {
		r.append(other, seq, fmt.Sprint(seq))
		r.append(own, seq, fmt.Sprint(seq))
	}
	waiting.Wait()

	cancelled, cancel := context.WithCancel(r.ctx)
	if cancel(); r.readers.AwaitEvent(cancelled, id, 11) || !r.readers.AwaitEvent(cancelled, id, 10) {
		t.Error("only the event that is stored should need no wait")
	}
	if left := r.readers.Tailers.Streams(); left != 0 {
		t.Errorf("%d streams still have followers", left)
	}
}
