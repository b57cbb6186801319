package operations

import (
	"testing"

	"github.com/driftproof/driftproof/internal/local"
)

// The clients have no other door, so the gateway must also stop without them.
func TestAGatewayDrainsACrowdBeforeItStops(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1, Gateways: 1})
	gateway, config := c.Gateways[0], c.config()
	config.Addrs, config.NoDiscovery = []string{gateway.Door}, true
	for range 520 {
		dial(t, config)
	}
	check(t, gateway.Stop())
	check(t, contains(readFile(t, gateway.LogFile), "draining"))
}
