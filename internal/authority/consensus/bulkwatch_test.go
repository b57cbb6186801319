package consensus

import (
	"io"
	"net"
	"sync"
	"testing"

	"github.com/driftproof/driftproof/internal/net/transport"
)

func TestAStalledBulkConnectionIsDialledAfresh(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, Limits{})
	c.settle()
	// Each server's next bulk connection from each peer is taken by a reader that passes nothing on.
	for _, a := range c.running() {
		var stalled sync.Map
		receive := a.receiver(transport.RaftBulk)
		a.net.Handle(transport.RaftBulk, transport.Striped(func(conn net.Conn, from uint64) {
			if _, again := stalled.LoadOrStore(from, true); again {
				receive(conn, from)
				return
			}
			defer conn.Close()
			_, _ = io.Copy(io.Discard, conn)
		}))
	}
	leader := c.leader()
	var follower uint64
	leader.Node.mu.Lock()
	for follower = range leader.remotes {
		leader.remotes[follower].bulk.hangUp()
		break
	}
	leader.Node.mu.Unlock()
	c.settle()
	c.settle()
}

func TestASlowAnswerIsWaitedForEverLonger(t *testing.T) {
	var w answerWatch
	const takes = 5 * silentTicks
	redials := 0
	for range 4 {
		w.ask()
		for waited := 0; waited < takes && redials < 100; waited++ {
			if w.overdue() {
				redials, waited = redials+1, 0
				w.ask()
				w.answered() // the leader's first append on a new connection is empty
				w.ask()
			}
		}
		w.answered()
	}
	if redials != 3 {
		t.Errorf("a slow peer cost %d redials", redials)
	}
}

func TestAnUnansweredRequestClosesOnlyASilentInboundConnection(t *testing.T) {
	for _, arriving := range []bool{false, true} {
		var w bulkWatch
		w.sent(&Message{Kind: KindWant})
		closed := false
		for range silentTicks {
			w.arrived.Store(arriving)
			_, in := w.tick()
			closed = closed || in
		}
		if closed == arriving {
			t.Errorf("bytes arrive: %v, and it is closed: %v", arriving, closed)
		}
	}
}
