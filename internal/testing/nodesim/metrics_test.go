package nodesim

import (
	"bytes"
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestServersGiveTheirMetricsSoonUnderLoadAndAfterARestart(t *testing.T) {
	tell(t, func(w *world, d dice) {
		o, h := operator{w: w, p: w.observer, dice: d}, w.nextHolder(time.Minute, 1)
		scrapeAll := func() {
			for _, n := range w.cluster.serversNow() {
				w.send(d, h.Lease)
				ctx, cancel := clock.WithTimeout(context.Background(), w.observer, time.Second)
				_, page, err := o.request(ctx, n, http.MethodGet, "/metrics", nil)
				cancel()
				w.assert(bytes.Contains(page, []byte("driftproof_runs")), "%s gave %.200q (%v)", n.name, page, err)
			}
		}
		scrapeAll()
		leader := w.leader()
		for _, n := range w.cluster.serversNow() {
			if n != leader {
				w.locked(func() { n.kill(false) })
			}
		}
		w.store(d, h.Lease)
		w.leader()
		scrapeAll()
	})
}
