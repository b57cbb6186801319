// Twenty workers fill a gateway's uplink of 40 Mbit/s, and 40 of their shards are recalled. The control offers a fifth of what the link carries.
package main

import (
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof"
)

func main() {
	apart = true
	startCluster(1)
	need(dial(driftproof.Config{}).Admin().PutPool(bg, driftproof.Pool{Name: "scans", Shards: 240}), "the pool")
	var held, released, lost atomic.Int64
	var loaded atomic.Bool
	handle := func(l *driftproof.Lease) {
		defer l.StartRelease() // as soon as it is recalled
		for draining := l.Draining(); draining.Err() == nil; {
			if !loaded.Load() || control {
				time.Sleep(2500 * time.Millisecond)
			}
			l.Send(draining, nil, random(10_000))
		}
	}
	hooks := driftproof.Hooks{
		Granted:  func(l *driftproof.Lease) { held.Add(1); go handle(l) },
		Released: func(*driftproof.Lease) { released.Add(1) },
		Lost:     func(*driftproof.Lease) { lost.Add(1) },
	}
	join := func(int) {
		c := dial(driftproof.Config{Addrs: []string{door(4)}, NoDiscovery: true})
		need(must(c.NewSession(bg, driftproof.SessionConfig{Hooks: hooks})).Join(within(40*time.Second), "scans"), "joining")
	}
	each(20, 20, join)
	if !until(20*time.Second, func() bool { return held.Load() >= 240 }) {
		exit(2, "set-up failed: %d shards are held", held.Load())
	}
	sh("ip netns exec n4 tc qdisc add dev eth0 root tbf rate 40mbit burst 128k latency 20ms")
	loaded.Store(true)
	time.Sleep(12 * time.Second)
	released.Store(0) // the first workers have shared the pool out
	each(4, 4, join)
	ended := until(80*time.Second, func() bool { return released.Load()+lost.Load() >= 40 })
	time.Sleep(2 * time.Second)
	m := metrics(1)
	switch {
	case m["sessions_expired_total"] > 0:
		exit(1, "BUG: %.0f sessions ended", m["sessions_expired_total"])
	case lost.Load() > 0:
		exit(1, "BUG: %d recalled leases were revoked, and %d released", lost.Load(), released.Load())
	case !ended:
		exit(1, "BUG: only %d recalls ended in 80 s", released.Load())
	}
	exit(0, "ok: %d leases were released, and none was lost", released.Load())
}
