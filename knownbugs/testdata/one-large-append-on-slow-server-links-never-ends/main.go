// One append of 4 MB to servers whose uplinks carry it to both followers in about 70 s. The control has links twice as fast.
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
	mbit := 1
	if control {
		mbit = 2
	}
	limitServers(mbit)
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
		if _, err := big.Append(nil, random(1e6), random(1e6), random(1e6), random(1e6)); err != nil {
			say("%v", err)
			return
		}
		done.Add(1)
	}()
	ok := until(170*time.Second, func() bool { return done.Load() == 1 })
	saw := fmt.Sprintf("in %.0f s, beside %d of a bystander's ten a second; %s leaders stepped down; the servers sent %s MB", time.Since(t).Seconds(), smalls.Load(),
		strings.TrimSpace(sh("cat %s/node*.log | grep -c 'stepping down' || true", work)),
		strings.TrimSpace(sh(`for i in 1 2 3; do ip netns exec n$i tc -s qdisc show dev eth0; done | awk '/Sent/ {s+=$2} END {print int(s/1e6)}'`)))
	if !ok {
		exit(1, "BUG: the large append was not confirmed %s; the bystander's lease: %v", saw, small.Err())
	}
	exit(0, "ok: it was confirmed %s", saw)
}
