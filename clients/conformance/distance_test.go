package conformance

import (
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/sys/fault"
)

// A third of the lease is 500 ms, and that less half a round trip is 300 ms.
func aFarClientRenewsSooner(w *world) {
	const lease, watched = 1500 * time.Millisecond, 5 * time.Second
	d := w.driver(lease, "DRIVER_NO_UDP=1")
	d.lag.Store(int64(400 * time.Millisecond))
	d.acquire("dock")
	d.append("dock", "", "a").succeeds()
	renewals, left := 0, 2*lease
	for began := time.Now(); time.Since(began) < watched; time.Sleep(10 * time.Millisecond) {
		before := left
		if left = w.describe("dock").ExpiresIn; left > before {
			renewals++
		}
	}
	w.Logf("%d renewals", renewals)
	w.equal("it renewed more often than a near client", renewals > 11, true)
}

// Each vain dial triples the pause before the next, so to try all of the zone's doors first would take over 10 s.
func theZoneOfACutOffDoorIsTriedLast(w *world) {
	const inZone = 7
	cluster, controls := w.processesIn(append(slices.Repeat([]string{"near"}, inZone), "far"))
	var addrs []string
	for _, gateway := range cluster.Gateways {
		addrs = append(addrs, gateway.Door)
	}
	d := w.driver(2*longLease, "DRIVER_NO_UDP=1", "DRIFTPROOF_EXPECT_CLUSTER=", "DRIFTPROOF_ADDR="+strings.Join(addrs, ","), "DRIFTPROOF_ZONE=near")
	d.acquire("dock")
	w.await("it uses its own zone", func() bool { return !d.appendsVia("dock", addrs[inZone]) })
	for _, control := range controls[:inZone] {
		control.SetNetwork(fault.Network{CutOut: fault.Servers, CutIn: fault.Servers})
	}
	began := time.Now()
	d.append("dock", "", "a").succeeds()
	w.Logf("the append took %v", time.Since(began))
	w.equal("it soon left the zone", time.Since(began) < 8*time.Second, true)
}
