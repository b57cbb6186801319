package nodesim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func (w *world) severZones(a, b int) (heal func()) {
	var heals []func()
	for _, here := range w.net.hosts {
		for _, there := range w.net.hosts {
			if here.zone == a && there.zone == b {
				heals = append(heals, w.sever(here, there), w.sever(there, here))
			}
		}
	}
	return all(heals...)
}

func (w *world) newClientWithoutUDP(name string, zone int) *driftproof.Client {
	p := w.newProcess(w.newHost(name))
	config := driftproof.Config{Cluster: w.cluster.id, IgnoreEnv: true, Dialer: p.dial, Logger: w.logger(p.host, func([]byte) {})}
	w.locked(func() {
		p.host.zone = zone
		config.Zone = p.host.zoneName()
		for _, n := range w.cluster.nodes {
			config.Addrs = append(config.Addrs, n.addr(doorPort))
		}
	})
	c, err := driftproof.Dial(clock.NewContext(context.Background(), p), config)
	w.must(err, "dialling")
	return c
}

func TestAZoneThatKeepsLosingItsLinkToTheLeadersLosesNoLease(t *testing.T) {
	tellWith(t, func(s *setup) { s.RoundTrip, s.NamedZones, s.Gateways = 10*time.Millisecond, true, 2*zones }, func(w *world, d dice) {
		leader := w.leader()
		zone := (leader.zone + 1) % zones
		var leases []*driftproof.Lease
		for i, shard := range namedShards {
			leases = append(leases, w.acquire(w.newClientWithoutUDP(fmt.Sprint("worker", i), zone), shard, 3*time.Second))
		}
		for range 4 {
			w.sleep(time.Second + d.upTo(2*time.Second))
			w.notef("the link is cut")
			heal := w.severZones(zone, leader.zone)
			w.sleep(time.Second + d.upTo(4*time.Second))
			w.notef("the link is back")
			heal()
		}
		w.sleep(2 * time.Second)
		for _, l := range leases {
			w.assert(l.Held(), "the lease on %s is not held: %v", l.Shard(), l.Err())
		}
	})
}
