package nodesim

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

// Asked for one by one, the 30 pages would take 60 to 90 round trips. The lease is only a few of them long.
func TestReadersAtADistanceGetManyPagesInARoundTrip(t *testing.T) {
	const roundTrip, events, eventBytes = 80 * time.Millisecond, 3000, 10 << 10
	// The bounds count round trips, and leave none for a save that is lost.
	tellWith(t, func(s *setup) { s.WindowBytes, s.SnapshotBytes, s.PathTrouble = 1<<30, 1<<30, 0 }, func(w *world, _ dice) {
		ctx, stop := context.WithCancel(context.Background())
		defer stop()
		leader := w.leader()
		writer := w.cluster.connectTo(leader)
		w.must(writer.Admin().PutGroup(ctx, driftproof.Group{Name: groupName, Prefix: probeShard, Shares: 1}), "making a group")
		l := w.acquire(writer, probeShard, time.Minute)
		for range events {
			w.must(l.Send(ctx, nil, make([]byte, eventBytes)), "sending")
		}
		_, err := l.Flush(ctx)
		w.must(err, "flushing")
		w.locked(func() { w.setup.RoundTrip = roundTrip })

		follower := w.cluster.serversNow()[int(leader.id)%w.setup.Servers]
		reader := w.cluster.connect(ctx, w.observer, driftproof.Config{Addrs: []string{follower.addr(doorPort)}, NoDiscovery: true, Lease: time.Second})
		began, got := w.now(), 0
		for e, err := range reader.Read(ctx, probeShard, driftproof.ReadOptions{}) {
			got++
			w.assert(err == nil && int(e.Seq) == got, "event %d came as %d: %v", got, e.Seq, err)
		}
		w.assert(got == events && w.now()-began < 25*roundTrip, "reading %d events took %v", got, w.now()-began)

		_ = reader.Consume(ctx, groupName, func(s *driftproof.Share) error {
			began, got := w.now(), 0
			for page, err := range s.Pages(driftproof.PageOptions{}) {
				w.assert(err == nil && w.now()-began < 25*roundTrip, "the group got %d events in %v: %v", got, w.now()-began, err)
				if got += len(page.Events); got == events {
					stop()
				}
			}
			return nil
		})
	})
}

// A feed cannot tell this from a service that has become busy.
func TestAFeedKeepsItsPaceWhenItsRoundTripGrows(t *testing.T) {
	const roundTrip, events, eventBytes = 20 * time.Millisecond, 600, 100 << 10 // 30 pages
	tellWith(t, func(s *setup) { s.WindowBytes, s.SnapshotBytes, s.PathTrouble = 1<<30, 1<<30, 0 }, func(w *world, _ dice) {
		ctx, leader := context.Background(), w.leader()
		c := w.cluster.connectTo(leader)
		l := w.acquire(c, probeShard, time.Minute)
		for range events {
			w.must(l.Send(ctx, nil, make([]byte, eventBytes)), "sending")
		}
		_, err := l.Flush(ctx)
		w.must(err, "flushing")
		began, got := w.now(), 0
		for page, err := range c.Feed(ctx, driftproof.FeedOptions{Prefix: probeShard}) {
			w.must(err, "reading")
			w.locked(func() { w.setup.RoundTrip, w.observer.host.zone = roundTrip, (leader.zone+1)%zones })
			got += len(page.Events)
		}
		w.assert(got == events && w.now()-began < 24*roundTrip, "reading %d events took %v", got, w.now()-began)
	})
}

// feedOverThinLinks returns how long a feed takes, as a multiple of the time that one link needs. Each host is in a zone of its own.
// A page takes 5 s on a link, so the server has forgotten any early one by the time that it arrives.
func (w *world) feedOverThinLinks(door *node) float64 {
	const roundTrip, window, events, eventBytes = 160 * time.Millisecond, 32 << 10, 200, 100 << 10 // 10 pages
	const once = events * eventBytes / window * roundTrip / 2
	ctx, leader := context.Background(), w.leader()
	c := w.cluster.connectTo(door)
	l, noise, event := w.acquire(c, probeShard, time.Minute), rand.NewChaCha8([32]byte{}), make([]byte, eventBytes)
	for range events {
		_, _ = noise.Read(event)
		w.must(l.Send(ctx, nil, event), "sending")
	}
	w.must(l.Release(ctx), "releasing")
	w.locked(func() {
		w.setup.RoundTrip, w.observer.host.zone, w.observer.host.window = roundTrip, (leader.zone+1)%zones, window
		if door != leader {
			door.zone, door.window = (leader.zone+2)%zones, window
		}
	})
	began, got := w.now(), 0
	for page, err := range c.Feed(ctx, driftproof.FeedOptions{Prefix: probeShard}) {
		w.must(err, "reading")
		got += len(page.Events)
	}
	w.assert(got == events, "the feed had %d events", got)
	w.notef("the feed took %v, and one link needs %v", w.now()-began, once)
	return float64(w.now()-began) / float64(once)
}

func oneServerThatKeepsItsLog(s *setup) {
	s.Servers, s.WindowBytes, s.SnapshotBytes, s.PathTrouble = 1, 1<<30, 1<<30, 0
}

func TestAFeedOnAThinLinkDoesNotGetEachPageTwice(t *testing.T) {
	tellWith(t, oneServerThatKeepsItsLog, func(w *world, _ dice) {
		took := w.feedOverThinLinks(w.leader())
		w.assert(took < 1.2, "the feed took %.2f times as long as its link needs", took)
	})
}

// This is why seeds 580 and 4300072 can miss the bound of their last reads, with 80 ms between zones.
func TestKnownBugAFeedOverTwoThinLinksGetsHalfTheirRate(t *testing.T) {
	var slow atomic.Bool
	tellWith(t, oneServerThatKeepsItsLog, func(w *world, _ dice) { slow.Store(w.feedOverThinLinks(w.gateway()) >= 1.5) })
	if _, isChild := childSeed(t); !isChild {
		t.Skip("each run failed as expected")
	}
	knownbug.Expect(t, slow.Load(), "a feed through a gateway uses one thin link at a time")
}
