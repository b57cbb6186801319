package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof"
)

// startZones starts a server and a gateway in each of three zones. Server i and node i+3 are in zoneOf(i).
func startZones() {
	apart = true
	for i := 1; i <= 6; i++ {
		prefix[i] = []string{"env", "DRIFTPROOF_ZONE=" + zoneOf(i)}
	}
	startCluster(3)
}

func zoneOf(node int) string { return fmt.Sprint("zone-", node%3) }

// keepToTwoCores confines this process, and the nodes that it starts afterward.
func keepToTwoCores() {
	sh(`taskset -apc "$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:2], sep=",")')" $PPID`)
}

// drop has a node lose the incoming packets that match a rule of nftables. It needs `apart`.
func drop(node int, match string) {
	sh("ip netns exec n%d nft 'table inet t { chain in { type filter hook input priority 0; %s drop; }; }'", node, match)
}

// longestWait has workers append twice a second, each with a client of its own. It then strikes, and returns the longest append after that.
func longestWait(workers int, config func(worker int) driftproof.Config, strike func()) time.Duration {
	leases := make([]*driftproof.Lease, setting("WORKERS", workers))
	each(len(leases), 16, func(i int) { leases[i] = must(dial(config(i)).Acquire(bg, fmt.Sprint("s/", i))) })
	measured := time.Now().Add(10 * time.Second)
	longest := make([]time.Duration, len(leases))
	var all sync.WaitGroup
	for i, lease := range leases {
		event := random(200)
		if i%10 == 0 {
			event = random(3000) // too large for a datagram
		}
		all.Go(func() {
			for time.Since(measured) < 8*time.Second {
				time.Sleep(rand.N(time.Second))
				began := time.Now()
				if must(lease.Append(nil, event)); began.After(measured) {
					longest[i] = max(longest[i], time.Since(began))
				}
			}
		})
	}
	time.Sleep(time.Until(measured))
	strike()
	all.Wait()
	return slices.Max(longest)
}

// judgeCrowd ends the trial by whether any append waited over a second after the strike, which the control leaves out.
func judgeCrowd(workers int, config func(worker int) driftproof.Config, strike func()) {
	if control {
		strike = func() {}
	}
	waited := longestWait(workers, config, strike)
	if waited > time.Second {
		exit(1, "BUG: an append waited over a second, for %v", waited)
	}
	exit(0, "ok: the longest append took %v", waited)
}
