// Only the leader's uplink is slow. One append of 3 MB is made, and small ones go on through a follower. The control leaves the link alone.
package main

import (
	"time"

	"github.com/driftproof/driftproof"
)

func main() {
	apart = true
	startCluster(0)
	status := must(dial(driftproof.Config{}).Admin().Status(within(20 * time.Second)))
	var followers []string
	for _, m := range status.Members {
		if m.ID != status.Leader {
			followers = append(followers, m.DoorAddr)
		}
	}
	lease := func(name, door string) *driftproof.Lease {
		client := dial(driftproof.Config{Addrs: []string{door}, NoDiscovery: true})
		return must(must(client.NewSession(bg, driftproof.SessionConfig{})).Acquire(within(20*time.Second), name))
	}
	big, small := lease("big", followers[0]), lease("small", followers[1])
	time.Sleep(2 * time.Second)
	if !control {
		sh("ip netns exec n%d sh -ec 'ip link set eth0 gso_max_segs 1; tc qdisc add dev eth0 root tbf rate 800kbit burst 4k latency 50ms'", status.Leader)
	}
	go func() { _, _ = big.Append(nil, random(1e6), random(1e6), random(1e6)) }()
	for began := time.Now(); time.Since(began) < 8*time.Second; time.Sleep(50 * time.Millisecond) {
		done := make(chan error, 1)
		go func() { _, err := small.Append(nil, random(1)); done <- err }()
		select {
		case err := <-done:
			if err != nil {
				exit(2, "set-up failed: %v", err)
			}
		case <-time.After(15 * time.Second):
			exit(1, "BUG: an append of one byte has waited 15 s, though both followers are sound")
		}
	}
	exit(0, "ok: no small append waited long")
}
