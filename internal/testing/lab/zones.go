package lab

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/driftproof/driftproof/internal/sys/fault"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

// zoneEnv tells a node or a client the name of its zone.
const zoneEnv = "DRIFTPROOF_ZONE"

func zoneName(zone int) string { return fmt.Sprint("zone-", zone+1) }

// zoneOf deals each kind of process to the zones in turn, and each set's nodes by themselves. Zones count from 0.
func zoneOf(c scenario.Cluster, r role, index int) int {
	if r == storageRole {
		index %= c.NodesPerSet()
	}
	return index % max(c.Zones, 1)
}

// sources are the loopback addresses that a zone's processes dial from.
func sources(zone int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{127, byte(1 + zone), 0, 0}), 16)
}

// source gives each machine a loopback address of its own. From one address, a door has 28,000
// ports, and finding a free one gets slow once half are taken.
func (p *process) source() netip.Addr {
	ip := sources(p.zone).Addr().As4()
	ip[2], ip[3] = byte(p.index/250), byte(1+p.index%250)
	return netip.AddrFrom4(ip)
}

// zoneFor tells a process's injector where the others are. It returns nil if the scenario has no zones.
func (h *host) zoneFor(p *process) *fault.Zone {
	c := h.scenario.Cluster
	if c.Zones == 0 {
		return nil
	}
	z := &fault.Zone{Number: p.zone, Source: p.source(), Ports: map[uint16]int{}, RoundTrip: c.ZoneRoundTrip.Duration}
	for zone := range c.Zones {
		z.Sources = append(z.Sources, sources(zone))
	}
	for _, node := range h.with(nodeRoles...) {
		for _, listens := range []string{node.door, node.peer} {
			if addr, err := netip.ParseAddrPort(listens); err == nil { // a gateway has no peer address
				z.Ports[addr.Port()] = node.zone
			}
		}
	}
	return z
}

// checkZonesAreHeeded keeps the nodes of an earlier release from seeming to be quick across zones.
func (h *host) checkZonesAreHeeded() error {
	if h.scenario.Cluster.Zones > 0 && !slices.ContainsFunc(h.own(serverRole), func(p *process) bool { return p.injector.KnowsZones() }) {
		return fmt.Errorf("%s is from before driftlab had zones, and would not keep its distance: leave out cluster.zones", h.Program)
	}
	return nil
}

// cutBetweenZones adds to a process's network what a partition of one zone from the others means for it.
func (p *process) cutBetweenZones(network *fault.Network, o *occurrence) {
	cut := fault.ZoneSet(1) << o.targets[0].zone
	sending, receiving := &network.CutTo, &network.CutFrom
	if p.zone == o.targets[0].zone {
		cut = ^cut
	} else {
		sending, receiving = receiving, sending
	}
	if *sending |= cut; !o.OneWay {
		*receiving |= cut
	}
}

// crossZoneBytes returns how much this host's processes have sent between zones so far.
func (h *host) crossZoneBytes() (sum uint64) {
	for _, p := range h.own(allRoles...) {
		if p.injector != nil {
			sum += p.injector.CrossZoneBytes()
		}
	}
	return sum
}
