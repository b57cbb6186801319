package operations

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/sys/fault"
)

func TestAClientLeavesASlowGatewayThatStillAnswers(t *testing.T) {
	t.Parallel()
	c := open(t, local.Config{Servers: 1, Gateways: 2})
	slow, path := c.Gateways[0], filepath.Join(t.TempDir(), "faults")
	control, err := fault.CreateControl(path, fault.Options{})
	check(t, err)
	defer control.Close()
	slow.Env = []string{fault.Env + "=" + path}
	check(t, c.Start(deadline(t)))
	c.healthy()

	config := c.config()
	config.Addrs, config.NoDiscovery = []string{slow.Door, c.Gateways[1].Door}, true
	client := dial(t, config)
	for client.Door() != slow.Door {
		client = dial(t, config)
	}
	// The client is idle, so no late answer can make it move.
	control.SetNetwork(fault.Network{Delay: 100 * time.Millisecond})
	eventually(t, func() error {
		if at := client.Door(); at != c.Gateways[1].Door {
			return fmt.Errorf("the client is at %q", at)
		}
		return nil
	})
	put(t, client, "a", 5)
}
