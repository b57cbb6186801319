package nodesim

import (
	"testing"
	"time"
)

// After a restart the leader must dial each node, and the handshakes alone take most of a report's timeout.
func TestNodesOnOtherContinentsAnswerTheirPolls(t *testing.T) {
	tell(t, func(w *world, d dice) {
		w.withASet(d)
		servers := w.cluster.serversNow()
		w.locked(func() {
			w.setup.RoundTrip = 350 * time.Millisecond
			w.observer.host.zone = servers[0].zone
			for _, n := range w.cluster.nodes[:len(servers)+1] { // the gateway too
				n.zone = servers[0].zone
				n.kill(false)
			}
		})
		w.sleep(5 * time.Second)
		w.leader()
	})
}
