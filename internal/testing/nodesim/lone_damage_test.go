package nodesim

import (
	"bytes"
	"context"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

func TestALoneServerNamesTheDamageThatEndsItsReplay(t *testing.T) {
	tellWith(t, func(s *setup) { s.Servers, s.Gateways = 1, 0 }, func(w *world, _ dice) {
		n, middle := w.leader(), "<the middle of the event, which is not compressed>"
		l, err := w.cluster.connectTo(n).Acquire(context.Background(), "s")
		w.must(err, "the grant")
		payload := make([]byte, 5000)
		_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
		copy(payload[2500:], middle)
		_, err = l.Append(nil, payload)
		w.must(err, "the append")
		w.must(w.putPool("later"), "making a pool")
		w.must(w.putPool("later-still"), "making a pool")
		w.locked(func() {
			n.kill(false)
			for _, name := range n.data.Files() {
				b, _ := disk.ReadFile(n.data.Mem, name)
				if at := bytes.Index(b, []byte(middle[:16])); at >= 0 && strings.HasSuffix(name, ".seg") {
					err = n.data.Corrupt(name, int64(at), 4)
				}
			}
		})
		w.must(err, "damaging the log")
		w.sleep(time.Second)
		ctx, cancel := clock.WithTimeout(context.Background(), w.observer, 10*time.Second)
		defer cancel()
		_, err = driftproof.Dial(clock.NewContext(ctx, w.observer), driftproof.Config{Addrs: []string{n.addr(doorPort)}, Cluster: w.cluster.id, IgnoreEnv: true,
			Key: w.cluster.key, TLS: w.cluster.clientTLS, Dialer: w.observer.dial, DatagramDialer: w.observer.dialDatagrams})
		w.assert(err != nil && strings.Contains(err.Error(), "are damaged") && strings.Contains(err.Error(), "restore a backup"), "a client is told: %v", err)
	})
}
