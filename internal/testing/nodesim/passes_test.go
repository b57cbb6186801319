package nodesim

import (
	"context"
	"testing"
	"time"
)

func TestDatagramsKeepALeaseThroughABarAndARestartOfAllDoors(t *testing.T) {
	const lease = 10 * time.Second
	story := func(w *world, d dice) {
		h := w.nextHolder(lease, 1)
		w.sleep(lease / 2)
		w.locked(func() {
			h.p.host.noTCP = true
			storm{w, d}.reset(h.p.host, 1)
		})
		c := w.cluster.connectTo(w.leader())
		w.must(c.Admin().RevokeCertificate(context.Background(), certificateOf(c, 99)), "barring a certificate")
		w.sleep(3 * time.Second)
		w.locked(func() {
			for _, n := range w.cluster.nodesThat((*node).isDoor) {
				n.kill(false)
			}
		})
		w.sleep(lease * 3 / 2)
		w.within("datagrams alone to keep the lease", func() {
			for !h.Held() {
				w.sleep(100 * time.Millisecond)
			}
		})
	}
	t.Run("plain", func(t *testing.T) { tell(t, story) })
	t.Run("TLS", func(t *testing.T) { tellWithTLS(t, story) })
}

func TestABarReplacesThePassesOfAWorkerWithNoConnection(t *testing.T) {
	tellWithTLS(t, func(w *world, d dice) {
		h := w.nextHolder(10*time.Second, 1)
		w.sleep(5 * time.Second)
		c := w.cluster.connectTo(w.leader())
		w.locked(func() {
			h.p.host.noTCP = true
			storm{w, d}.reset(h.p.host, 1)
		})
		w.must(c.Admin().RevokeCertificate(context.Background(), certificateOf(c, 99)), "barring a certificate")
		for range 15 {
			w.sleep(time.Second)
			w.assert(h.Held(), "the lease is suspended")
		}
	})
}
