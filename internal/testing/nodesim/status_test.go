package nodesim

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
)

func TestADoorThatIsCutFromSomeServersDoesNotCallTheClusterDown(t *testing.T) {
	tellWith(t, func(s *setup) { s.Gateways = 2 }, func(w *world, _ dice) {
		leader, gateway := w.leader(), w.cluster.nodes[w.setup.Servers]
		var followers []*host
		for _, n := range w.cluster.serversNow() {
			if n != leader {
				followers = append(followers, n.host)
			}
		}
		admin := w.cluster.connectTo(gateway).Admin()
		cuts := [][]*host{{leader.host}, followers}
		for i, cut := range cuts {
			// The second gateway lacks the other servers, so that a move of the lead would gain nothing.
			heal := all(w.cutBothWays(gateway.host, cut), w.cutBothWays(w.cluster.nodes[w.setup.Servers+1].host, cuts[1-i]))
			w.sleep(5 * time.Second)
			status, err := admin.Status(context.Background())
			w.must(err, "asking for the status")
			w.assert(status.Health == driftproof.Degraded && status.Leader == leader.id && strings.Contains(fmt.Sprint(status.Reasons), "but not the door"),
				"cut from %v, the gateway says that the cluster is %s under server %d: %q", cut, status.Health, status.Leader, status.Reasons)
			heal()
			w.sleep(5 * time.Second)
		}
		defer w.cutBothWays(leader.host, followers)()
		defer w.cutBothWays(gateway.host, followers)()
		w.sleep(5 * time.Second)
		status, err := admin.Status(context.Background())
		w.assert(err == nil && status.Health == driftproof.Down, "beside a deposed leader, the gateway says that the cluster is %s: %v", status.Health, err)
	})
}
