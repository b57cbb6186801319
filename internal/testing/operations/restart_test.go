package operations

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/driftproof/driftproof/internal/local"
)

// The steps are those of docs/operate/runbook.md. In one round the leader of the moment goes each time.
func TestRollingRestartFailsNoAppend(t *testing.T) {
	t.Parallel()
	for _, config := range []local.Config{{Servers: 3}, {Servers: 5, Gateways: 2, Secure: true}} {
		t.Run(fmt.Sprintf("%d servers and %d gateways", config.Servers, config.Gateways), func(t *testing.T) {
			t.Parallel()
			c := start(t, config)
			busy := c.load(8, "a", "b", "c", "d", "e", "f")
			restart := func(n *local.Node) {
				check(t, n.Stop())
				busy.advance(20)
				check(t, n.Start(deadline(t)))
				eventually(t, func() error {
					if code, text := c.http(n, "GET /readyz", ""); code != http.StatusOK {
						return fmt.Errorf("%s is not ready: %s", n.Name, text)
					}
					return nil
				})
				c.healthy()
			}
			for _, n := range c.Nodes() {
				restart(n)
			}
			for range c.Servers {
				restart(c.Servers[c.healthy().Leader-1])
			}
			busy.stop()

			client := c.client()
			for shard, tail := range busy.tails() {
				if info := readAll(t, client, shard); info.Next != tail+1 || info.Token != 1 || !info.Held {
					t.Errorf("%d was confirmed under the first token, and the shard is %+v", tail, info)
				}
			}
			succeeds(t, c.command("verify"))
		})
	}
}
