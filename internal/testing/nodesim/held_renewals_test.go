package nodesim

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

// clogLog slows the links to the followers to under 2 MB/s, and begins an append of 3 MB. The channel gets its outcome.
func (w *world) clogLog(d dice, leader *node, l *driftproof.Lease) <-chan error {
	w.locked(func() {
		for _, n := range w.cluster.servers() {
			if n != leader {
				n.window = 256
			}
		}
	})
	stored, event := make(chan error, 1), driftproof.Message{Data: payload(d, "", 1e6)}
	go func() {
		_, err := l.AppendMessages(nil, event, event, event)
		stored <- err
	}()
	return stored
}

func TestALargeAppendOnThinLinksSuspendsNoLease(t *testing.T) {
	tell(t, func(w *world, d dice) {
		leader := w.leader()
		l := w.acquire(w.cluster.connectTo(leader), probeShard, time.Second)
		stored, began := w.clogLog(d, leader, w.acquire(w.cluster.connectTo(leader), namedShards[0], time.Minute)), w.now()
		w.within("the large append", func() {
			for ; len(stored) == 0; w.sleep(time.Millisecond) {
				w.assert(l.Held(), "the lease is suspended %v after the append began", w.now()-began)
			}
		})
		w.must(<-stored, "appending")
		w.assert(w.now()-began > time.Second, "the append took only %v", w.now()-began)
	})
}

func TestALeaderThatIsCutOffBehindALargeAppendKeepsNoLease(t *testing.T) {
	tell(t, func(w *world, d dice) {
		leader := w.leader()
		l := w.acquire(w.cluster.connectTo(leader), probeShard, time.Second)
		w.clogLog(d, leader, w.acquire(w.cluster.connectTo(leader), namedShards[0], time.Minute))
		w.sleep(500 * time.Millisecond)
		for _, n := range w.cluster.serversNow() {
			if n != leader {
				w.sever(n.host, leader.host)
			}
		}
		w.sleep(20 * time.Millisecond) // for the answers that are on their way
		w.sleep(l.Remaining() + 20*time.Millisecond)
		w.assert(!l.Held(), "a leader that heard no majority has confirmed a renewal")
	})
}

// handoversSuspend reports whether a lease of 1 s is ever suspended while the leadership goes round the zones.
func (w *world) handoversSuspend(d dice) bool {
	var suspended atomic.Bool
	servers, c := w.cluster.serversNow(), w.cluster.connectTo(w.cluster.nodes[w.setup.Servers])
	for _, shard := range namedShards { // whose renewals come at different moments
		l := w.acquire(c, shard, time.Second)
		go func() {
			for l.Held() {
				w.sleep(5 * time.Millisecond)
			}
			suspended.Store(true)
		}()
	}
	for i := 0; i < 2*zones && !suspended.Load(); i++ {
		w.sleep(time.Second + d.upTo(time.Second))
		w.must(c.Admin().TransferLeadership(context.Background(), servers[i%zones].id), "handing over")
	}
	return suspended.Load()
}

func TestAHandoverBetweenFarZonesSuspendsNoLease(t *testing.T) {
	tellWith(t, func(s *setup) { s.RoundTrip, s.Sync = 80*time.Millisecond, 20*time.Millisecond }, func(w *world, d dice) {
		w.assert(!w.handoversSuspend(d), "a lease was suspended")
	})
}

func TestKnownBugALeaseOfAFewRoundTripsIsSuspended(t *testing.T) {
	var suspended atomic.Bool
	tellWith(t, func(s *setup) { s.RoundTrip, s.Sync = 200*time.Millisecond, 20*time.Millisecond }, func(w *world, d dice) {
		suspended.Store(w.handoversSuspend(d))
	})
	if _, isChild := childSeed(t); !isChild {
		t.Skip("each run failed as expected")
	}
	knownbug.Expect(t, suspended.Load(), "a lease of 1 s is suspended with 200 ms between zones")
}

func TestAShortLeaseDoesNotShortenTheHoldsOfLongOnes(t *testing.T) {
	tell(t, func(w *world, d dice) {
		const lease = 30 * time.Second
		leader := w.leader()
		c := w.cluster.connectTo(leader)
		short := w.acquire(c, probeShard, time.Second)
		for range 20 { // so that the long lease's renewal shares its entry
			_, err := c.NewSession(context.Background(), driftproof.SessionConfig{Lease: time.Second})
			w.must(err, "opening a session")
		}
		long := w.acquire(c, namedShards[1], lease)
		large := w.acquire(w.cluster.connectTo(leader), namedShards[0], time.Minute)
		w.sleep(lease/4 - time.Second)
		for stored, before := w.clogLog(d, leader, large), long.Remaining(); long.Remaining() <= before; {
			if before = long.Remaining(); len(stored) > 0 {
				stored = w.clogLog(d, leader, large)
			}
			w.assert(short.Held(), "the short lease is suspended")
			w.sleep(time.Millisecond)
		}
		w.assert(long.Remaining() > lease*3/4, "a renewal left only %v", long.Remaining())
	})
}
