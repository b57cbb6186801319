package nodesim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
)

func TestATrimThatIsHeldUpBeforeItsStampPassesNoRecovery(t *testing.T) {
	tellWith(t, func(s *setup) { s.Gateways = 0 }, func(w *world, _ dice) {
		ctx, servers := context.Background(), w.cluster.serversNow()
		add := func(event string) {
			l, err := w.cluster.connectTo(servers[0]).Acquire(ctx, "held")
			w.must(err, "acquiring")
			_, err = l.Append(nil, []byte(event))
			w.must(errors.Join(err, l.Release(ctx)), "appending")
		}
		add("kept")
		w.sleep(time.Second)
		putBack := w.imageServers(false)
		add("lost")
		markOf := func(n driftproof.Seq) string {
			for e, err := range w.cluster.connectTo(servers[0]).Read(ctx, "held", driftproof.ReadOptions{From: n, Mark: "any"}) {
				w.must(err, "reading")
				return e.Mark
			}
			return ""
		}
		lost := markOf(2)
		p, c := w.newClient("trimmer")
		heal, answer := w.mute(p.host), make(chan error)
		go func() {
			_, err := c.Admin().TrimWithMark(ctx, "held", 3, "any")
			answer <- err
		}()
		w.sleep(time.Second)
		w.locked(putBack)
		w.sleep(time.Second)
		leaderless := w.cluster.connectTo(servers[0]).Admin()
		for _, n := range servers {
			w.must(w.vouch(n, w.knowingVouch()), "a vouch")
		}
		add("new")
		heal()
		err := <-answer
		w.assert(errors.Is(err, driftproof.ErrRefused), "the trim of the lost event gave %v", err)
		_, err = leaderless.TrimWithMark(ctx, "held", 3, "any")
		w.assert(errors.Is(err, driftproof.ErrRefused), "a trim that was begun in the outage gave %v", err)
		for _, mark := range []string{"", lost} {
			_, err = c.Admin().TrimWithMark(ctx, "held", 3, mark)
			w.assert(errors.Is(err, driftproof.ErrRefused), "a later trim with the old number and the mark %q gave %v", mark, err)
		}
		_, err = c.Admin().TrimWithMark(ctx, "held", 2, "any")
		w.must(err, "a trim after the recovery")
		_, err = c.Admin().TrimWithMark(ctx, "held", 3, markOf(2))
		w.must(err, "a trim with the new event's mark")
	})
}
