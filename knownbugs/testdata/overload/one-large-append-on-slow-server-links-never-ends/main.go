// One append of 4 MB to servers whose uplinks carry it to both followers in about 7 s.
package main

import (
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof"
)

func main() {
	apart = true
	startCluster(0)
	lease := func(name string) *driftproof.Lease {
		return must(must(dial(driftproof.Config{}).NewSession(bg, driftproof.SessionConfig{})).Acquire(within(20*time.Second), name))
	}
	big, small := lease("big"), lease("small")
	for i := 1; i <= 3; i++ {
		sh("ip netns exec n%d tc qdisc add dev eth0 root tbf rate %dmbit burst 128k latency 20ms", i, setting("MBIT", 10))
	}
	var smalls, done atomic.Int64
	go func() {
		for ; ; time.Sleep(100 * time.Millisecond) {
			if _, err := small.Append(nil, random(10)); err == nil {
				smalls.Add(1)
			}
		}
	}()
	t := time.Now()
	go func() {
		for range 3 {
			q := 1_000_000
			if control {
				q = 250_000
			}
			if _, err := big.Append(nil, random(q), random(q), random(q), random(q)); err != nil {
				say("%v", err)
				return
			}
			done.Add(1)
		}
	}()
	ok := until(100*time.Second, func() bool { return done.Load() == 3 })
	saw := fmt.Sprintf("%d of 3 large appends were confirmed in %.0f s, and %d of a bystander's ten a second; %s leaders stepped down; the servers sent %s MB", done.Load(), time.Since(t).Seconds(), smalls.Load(),
		strings.TrimSpace(sh("cat %s/node*.log | grep -c 'stepping down' || true", work)),
		strings.TrimSpace(sh(`for i in 1 2 3; do ip netns exec n$i tc -s qdisc show dev eth0; done | awk '/Sent/ {s+=$2} END {print int(s/1e6)}'`)))
	if !ok {
		exit(1, "BUG: %s; the bystander's lease: %v", saw, small.Err())
	}
	exit(0, "ok: %s", saw)
}
