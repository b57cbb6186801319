// One gateway's network is slower than the others' by 100 ms from its start. In the control it becomes so later.
package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/fault"
)

func main() {
	gateway, slow := faultsOf(4), fault.Network{Delay: 100 * time.Millisecond}
	if !control {
		gateway.SetNetwork(slow)
	}
	startCluster(3)
	admin := dial(driftproof.Config{}).Admin()
	time.Sleep(5 * time.Second) // in which the nodes measure their distances
	gateway.SetNetwork(slow)
	if !until(30*time.Second, func() bool { return strings.Contains(fmt.Sprint(must(admin.Status(bg)).Slow), door(4)) }) {
		exit(1, "BUG: the gateway is not listed as slow")
	}
	exit(0, "ok: the gateway is listed as slow")
}
