// One gateway's network becomes slower by 100 ms. In the control a server's disk does.
package main

import (
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/fault"
)

func main() {
	server, gateway := faultsOf(3), faultsOf(4)
	startCluster(3)
	admin := dial(driftproof.Config{}).Admin()
	time.Sleep(5 * time.Second) // in which the nodes measure their distances
	if control {
		server.SetSyncDelay(100 * time.Millisecond)
	} else {
		gateway.SetNetwork(fault.Network{Delay: 100 * time.Millisecond})
	}
	var slow []string
	if until(30*time.Second, func() bool {
		status := must(admin.Status(bg))
		slow = status.Slow
		return len(slow) > 0 && status.Health != driftproof.Healthy
	}) {
		exit(0, "ok: the status asks for attention to %v", slow)
	} else if len(slow) == 0 {
		exit(2, "set-up failed: no node is listed as slow")
	}
	exit(1, "BUG: the status stays healthy, though it lists %v as slow", slow)
}
