// Each server sends 2 MB/s to each other one. One worker appends 4 MB at a time, and an idle one has a lease of 1 s, or in the control of 20.
package main

import (
	"time"

	"github.com/driftproof/driftproof"
)

func main() {
	apart = true
	startCluster(0)
	lease := time.Second
	if control {
		lease *= 20
	}
	big := must(dial(driftproof.Config{Lease: time.Minute}).Acquire(bg, "big"))
	idle := must(dial(driftproof.Config{Lease: lease}).Acquire(bg, "idle"))
	limitServers(32)
	suspended := func() bool { return !idle.Held() }
	if until(3*time.Second, suspended) {
		exit(2, "set-up failed: the lease was suspended before any append")
	}
	go func() {
		for {
			must(big.Append(nil, random(1e6), random(1e6), random(1e6), random(1e6)))
		}
	}()
	if until(20*time.Second, suspended) {
		exit(1, "BUG: the idle worker's lease was suspended")
	}
	exit(0, "ok: the idle worker's lease was held throughout")
}
