package store

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/wire"
)

// growFat adds about 40 KB with each entry, so that runs take several pages.
func (h *history) growFat(entries int) {
	for range entries {
		h.bundle(20, func() (wire.ShardID, [][]byte) {
			return h.pick(), [][]byte{bytes.Repeat([]byte{byte(h.rand.Uint32())}, h.rand.IntN(4000))}
		})
	}
}

func TestAPositionIsGoodOnServersThatHaveMergedDifferently(t *testing.T) {
	h := newHistory(1, 200)
	nodes := []*node{
		newNode(t, h, newMem(1), Options{WindowBytes: 1500 << 10, FanIn: 2}),
		newNode(t, h, newMem(2), Options{WindowBytes: 1500 << 10, FanIn: 1000}), // has merged nothing
		newNode(t, h, newMem(3), Options{WindowBytes: 1 << 30}),                 // has sealed nothing
	}
	all, odd := newConsumer(h), newConsumer(h)
	odd.match = func(id wire.ShardID) bool { return id%2 == 1 }
	for round := range 40 {
		h.growFat(5 + 200*(1-min(round%10, 1)))
		for _, n := range nodes {
			n.apply()
		}
		for _, c := range []*consumer{all, odd} {
			_, err := c.page(nodes[h.rand.IntN(len(nodes))], 0)
			must(t, err)
		}
	}
	for _, c := range []*consumer{all, odd} {
		c.drain(nodes[0])
		c.checkDone(t)
	}
}

func TestFeedFromNowWaitsForAMatchingEvent(t *testing.T) {
	h := newHistory(2, 2)
	n := newNode(t, h, newMem(1), small)
	h.grow(50)
	n.apply()
	page, err := n.Feed(t.Context(), FeedQuery{FromNow: true, Wait: time.Millisecond}, func(wire.ShardID, Event) { t.Error("got an old event") })
	must(t, err)

	c := newConsumer(h)
	c.position, c.match = page.Position, func(id wire.ShardID) bool { return id == 1 }
	_, c.next[1] = h.bounds(1)
	done := make(chan error)
	go func() {
		_, err := c.page(n, time.Minute)
		done <- err
	}()
	for _, id := range []wire.ShardID{0, 0, 1} {
		h.bundle(1, func() (wire.ShardID, [][]byte) { return id, [][]byte{nil} })
		n.apply()
	}
	must(t, <-done)
	c.checkDone(t)
}

func TestFeedReportsItsLag(t *testing.T) {
	h := newHistory(3, 20)
	n := newNode(t, h, newMem(1), Options{WindowBytes: 1 << 20, FanIn: 1000})
	h.growFat(400)
	n.settle()
	c, last := newConsumer(h), h.now
	for page := (FeedPage{}); !page.CaughtUp; last = page.Lag {
		var err error
		page, err = c.page(n, 0)
		must(t, err)
		if page.Lag > last || (page.Lag == 0) != page.CaughtUp || last-page.Lag > h.now/4 {
			t.Fatalf("the lag went from %v to %v, caught up: %v", last, page.Lag, page.CaughtUp)
		}
	}
}

func TestFeedTellsOfTrimmedEventsThatItNeverDelivered(t *testing.T) {
	for _, reclaim := range []bool{false, true} {
		h := newHistory(4, 30)
		n := newNode(t, h, newMem(1), small)
		h.grow(100)
		n.apply()
		c := newConsumer(h)
		c.drain(n)
		h.trimAll() // only what it has seen
		h.grow(300)
		n.settle()
		_, next := h.bounds(2)
		h.trim(2, next-1)
		h.trim(3, 1<<40)
		if reclaim {
			must(t, n.Reclaim(t.Context(), false))
		}
		c.drain(n)
		c.checkDone(t)
		if len(c.missed) != 2 || c.missed[2] != next-1 || c.missed[3] != h.stream(3).first {
			t.Errorf("reclaim %v: told of %v", reclaim, c.missed)
		}
	}
}

func TestFeedRefusesForeignPositions(t *testing.T) {
	n := newNode(t, newHistory(5, 1), newMem(1), small)
	other, ahead, own := oldestPosition("other", Selection{}), oldestPosition("test", Selection{}), oldestPosition("test", Selection{})
	ahead.After = 99
	flipped := own.encode()
	flipped[7] ^= 1
	for _, c := range []struct {
		position []byte
		want     pb.Code
	}{
		{[]byte("nonsense"), pb.Code_CODE_INVALID}, {flipped, pb.Code_CODE_INVALID}, {append(own.encode(), 0), pb.Code_CODE_INVALID},
		{other.encode(), pb.Code_CODE_WRONG_CLUSTER}, {ahead.encode(), pb.Code_CODE_UNAVAILABLE},
	} {
		if _, err := n.Feed(t.Context(), FeedQuery{Position: c.position}, nil); pb.CodeOf(err) != c.want {
			t.Errorf("position %x: got %v, want %v", c.position, err, c.want)
		}
	}
}

func TestAFeedThatHasDeliveredNothingTellsOfTrims(t *testing.T) {
	h := newHistory(6, 2)
	n := newNode(t, h, newMem(1), small)
	c := newConsumer(h)
	c.drain(n)
	h.grow(50)
	h.trim(0, 4)
	n.apply()
	c.drain(n)
	if c.checkDone(t); len(c.missed) != 1 || c.missed[0] != 4 {
		t.Errorf("told of %v", c.missed)
	}
}

func TestAFeedIsNotToldOfTrimsFromBeforeItBegan(t *testing.T) {
	h := newHistory(7, 200)
	n := newNode(t, h, newMem(1), Options{WindowBytes: 1 << 20})
	h.growFat(200)
	h.trimSome()
	n.settle()
	c := newConsumer(h)
	c.match = func(id wire.ShardID) bool { return id != 0 }
	if page, err := c.page(n, 0); err != nil || page.CaughtUp {
		t.Fatalf("the first page is %+v: %v", page, err)
	}
	h.trim(0, 1<<40) // which is not one of the feed's
	n.apply()
	c.drain(n)
	if c.checkDone(t); len(c.missed) != 0 {
		t.Errorf("told of %v", c.missed)
	}
}

func TestAPageThatEndsInsideABatchHasNotCaughtUp(t *testing.T) {
	h := newHistory(8, 2)
	n := newNode(t, h, newMem(1), Options{})
	h.bundle(1, func() (wire.ShardID, [][]byte) { return 0, [][]byte{nil} })
	n.apply()
	// The feed looks at this event, which it does not want, after it has noted the log's end.
	// It then waits, and finds a batch of several pages.
	arrived, events := false, 0
	q := FeedQuery{Wait: time.Minute}
	q.HasPrefix = func(id wire.ShardID) bool {
		if !arrived {
			arrived = true
			h.bundle(1, func() (wire.ShardID, [][]byte) { return 1, slices.Repeat([][]byte{make([]byte, 400<<10)}, 8) })
			n.apply()
		}
		return id == 1
	}
	for page := (FeedPage{}); !page.CaughtUp; q.Position = page.Position {
		var err error
		page, err = n.Feed(t.Context(), q, func(wire.ShardID, Event) { events++ })
		must(t, err)
	}
	if events != 8 {
		t.Errorf("the feed had caught up after %d events of a batch of 8", events)
	}
}
