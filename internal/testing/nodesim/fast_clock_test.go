package nodesim

import (
	"context"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
)

func TestALeadersFastClockDeletesNoYoungEvent(t *testing.T) {
	tellWith(t, func(s *setup) { s.Lease = time.Minute }, func(w *world, _ dice) {
		ctx := context.Background()
		c := w.cluster.connect(ctx, w.observer, driftproof.Config{})
		w.must(c.Admin().PutRetention(ctx, driftproof.Retention{Name: "young", MaxAge: time.Minute}), "setting the rule")
		l, err := c.Acquire(ctx, "young")
		w.must(err, "acquiring")
		_, err = l.Append(nil, []byte("a"))
		w.must(err, "appending")
		leader := w.leader()
		w.locked(func() { leader.process.setClock(0, 5) })
		for _, first := range []driftproof.Seq{1, 2} {
			w.sleep(39 * time.Second)
			info, err := c.Describe(ctx, "young")
			w.assert(err == nil && info.First == first, "the stream begins at %d, and not at %d: %v", info.First, first, err)
		}
	})
}

func TestALeaderThatIsAFifthFastDeletesNoEventBeforeItsAge(t *testing.T) {
	tellWith(t, func(s *setup) { s.Lease = time.Minute }, func(w *world, _ dice) {
		ctx := context.Background()
		c := w.cluster.connect(ctx, w.observer, driftproof.Config{})
		w.must(c.Admin().PutRetention(ctx, driftproof.Retention{Name: "young", MaxAge: time.Minute}), "setting the rule")
		l, err := c.Acquire(ctx, "young")
		w.must(err, "acquiring")
		_, err = l.Append(nil, []byte("a"))
		w.must(err, "appending")
		leader, servers := w.leader(), w.cluster.serversNow()
		w.locked(func() {
			for _, n := range servers {
				n.process.setClock(0, 1)
			}
			leader.process.setClock(0, 1.2)
		})
		w.sleep(56 * time.Second)
		info, err := c.Describe(ctx, "young")
		w.assert(err == nil && info.First == 1, "the stream begins at %d: %v", info.First, err)
	})
}
