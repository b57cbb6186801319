// 2,500 workers use one gateway, which is then killed. A firewall lets them reach the servers only by TCP.
// The control's firewall drops their datagrams to the gateway too, so that no worker ever uses UDP.
package main

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/driftproof/driftproof"
)

func main() {
	apart = true
	startCluster(1)
	for i := 1; i <= 4; i++ {
		if i < 4 || control {
			drop(i, fmt.Sprintf("ip saddr 10.77.%d.1 meta l4proto udp", i)) // which is this process's address there
		}
	}
	workers := setting("WORKERS", 2500)
	var suspended, waited atomic.Int64
	hooks := driftproof.Hooks{Suspended: func() { suspended.Add(1) }}
	each(workers, 8, func(i int) {
		session := must(dial(driftproof.Config{}).NewSession(bg, driftproof.SessionConfig{Hooks: hooks}))
		lease := must(session.Acquire(bg, fmt.Sprint("s/", i)))
		go func() {
			for err := error(nil); err == nil && i%4 != 0; { // a quarter of the workers are idle
				time.Sleep(rand.N(250 * time.Millisecond << (2 * (i % 4))))
				began := time.Now()
				if _, err = lease.Append(nil, make([]byte, 100)); time.Since(began) > 3*time.Second {
					waited.Add(1)
				}
			}
		}()
	})
	time.Sleep(8 * time.Second)
	if suspended.Load() > 0 {
		exit(2, "set-up failed: leases were suspended before the fault")
	}
	waited.Store(0)
	signalNode(4, syscall.SIGKILL)
	time.Sleep(23 * time.Second)
	saw := fmt.Sprintf("of %d workers, %d were suspended, and %d waited over 3 s for an append", workers, suspended.Load(), waited.Load())
	if suspended.Load() > 0 || waited.Load() > int64(workers/4) {
		exit(1, "BUG: the crowd was slow to connect: %s", saw)
	}
	exit(0, "ok: %s", saw)
}
