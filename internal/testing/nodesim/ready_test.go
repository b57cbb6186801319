package nodesim

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

func (w *world) isReady(n *node) bool {
	ctx, cancel := clock.WithTimeout(context.Background(), w.observer, time.Minute)
	defer cancel()
	resp, _, err := operator{w: w, p: w.observer}.request(ctx, n, http.MethodGet, "/readyz", nil)
	w.must(err, "a probe")
	return resp.StatusCode == http.StatusOK
}

// Heartbeats and a probe wait for the server during its pause, and nothing newer reaches it.
func TestAServerThatWakesFromAPauseIsNotReady(t *testing.T) { wakeFromPauses(t, 1) }

func TestAServerIsNotReadyAfterAPauseThatNoClockShows(t *testing.T) { wakeFromPauses(t, 0.001) }

// The server's clocks run at this share of their rate during each pause.
func wakeFromPauses(t *testing.T, share float64) {
	tell(t, func(w *world, _ dice) {
		for i, pause := range []time.Duration{time.Second, 2100 * time.Millisecond, 2900 * time.Millisecond, 8 * time.Second} {
			servers := w.cluster.serversNow()
			n := servers[(slices.Index(servers, w.leader())+(i+int(w.seed/2))%2)%len(servers)] // the leader or a follower
			w.within("a ready server", func() {
				for !w.isReady(n) {
					w.sleep(100 * time.Millisecond)
				}
			})
			w.locked(func() { n.process.pauses++; n.process.setClock(0, n.process.rate*share) })
			w.sleep(200 * time.Millisecond)
			var others []*host
			for _, other := range w.cluster.nodes {
				if other != n {
					others = append(others, other.host)
				}
			}
			heal := w.cutBothWays(n.host, others)
			w.observer.AfterFunc(pause-200*time.Millisecond, func() {
				w.locked(func() {
					n.process.setClock(0, n.process.rate/share)
					n.process.pauses--
					n.process.resumed.Broadcast()
				})
			})
			for range 30 {
				w.assert(!w.isReady(n), "%v is ready after a pause of %v, and has heard nobody since", n, pause)
				w.sleep(20 * time.Millisecond)
			}
			heal()
			w.sleep(2 * time.Second)
		}
	})
}
