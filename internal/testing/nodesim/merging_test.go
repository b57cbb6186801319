package nodesim

import (
	"context"
	"path"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/storage/catalog"
)

func TestAppendsSlowDownToThePaceOfMerging(t *testing.T) {
	// It compares rates over a few seconds, which one lost datagram would decide.
	tellWith(t, func(s *setup) { s.WindowBytes, s.PathTrouble = 4<<10, 0 }, func(w *world, d dice) {
		servers, h := w.cluster.serversNow(), w.nextHolder(time.Minute, 1)
		leader := w.leader()
		freeIn := func(delay time.Duration) {
			w.locked(func() {
				for _, n := range servers {
					n.data.freeDelay = delay
				}
			})
		}
		appendFor := func(length time.Duration) (appends int) {
			for end := w.now() + length; w.now() < end; w.sleep(10 * time.Millisecond) {
				w.store(d, h.Lease)
				appends++
			}
			return appends
		}

		// The nodes merge two runs a second, and the writer makes many more.
		freeIn(2 * time.Second)
		fast := appendFor(5 * time.Second)
		for servers[0].unmergedRuns() < 260 {
			appendFor(time.Second)
		}
		w.locked(func() { leader.kill(true) })
		appendFor(10 * time.Second)
		slow := appendFor(10 * time.Second)
		w.assert(slow >= 10 && slow < fast, "%d appends in the last 10 s, and %d in the first 5 s", slow, fast)
		for _, n := range servers {
			w.assert(n.unmergedRuns() < 360, "%v has %d runs to merge", n, n.unmergedRuns())
		}

		freeIn(0)
		w.within("merging to catch up", w.awaitHealth)
		w.sleep(10 * time.Second)
		again := appendFor(2 * time.Second)
		w.assert(again > fast/4, "%d appends in 2 s once merging has caught up, and %d in the first 5 s", again, fast)
		w.within("a read of every event", func() {
			w.read(context.Background(), "a reader", w.cluster.connectTo(leader), probeShard, driftproof.ReadOptions{}, nil)
		})
	})
}

func (n *node) unmergedRuns() (count int) {
	for _, name := range n.data.Files() {
		if r, ok := catalog.ParseFile(path.Base(name)); ok && r.Level == 0 && path.Dir(name) == catalog.Dir {
			count++
		}
	}
	return count
}
