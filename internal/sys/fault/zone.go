package fault

import (
	"net/netip"
	"slices"
	"time"
)

// Zone puts a process on loopback at a distance from some others. Each process delays what it sends over TCP to
// another zone, so its reads cost what they always do. A client delays datagrams both ways.
//
// A connection has no slow start and no window, so the distance limits only what the product itself paces.
type Zone struct {
	// Number is the process's own zone, below MaxZones, and Source the address that it dials from.
	Number int
	Source netip.Addr
	// Sources has the addresses that each zone dials from, and Ports the zone of each port that is listened on at 127.0.0.1.
	// Any other address is in no zone, and near to all.
	Sources []netip.Prefix
	Ports   map[uint16]int
	// RoundTrip is added between any two zones.
	RoundTrip time.Duration
}

// MaxZones is how many fit in a ZoneSet.
const MaxZones = 8

// ZoneSet has a bit for each zone.
type ZoneSet uint8

var listenAddr = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// distance is what lies between the two ends of a connection. The zero value is nothing.
type distance struct {
	zone   ZoneSet // of the far end
	oneWay time.Duration
	links  *links
}

func (inj *Injector) distanceTo(remote string) distance {
	z := inj.zone
	if z == nil {
		return distance{}
	}
	addr, _ := netip.ParseAddrPort(remote) // any other kind is in no zone
	zone, known := z.Ports[addr.Port()]
	if addr.Addr() != listenAddr {
		zone = slices.IndexFunc(z.Sources, func(p netip.Prefix) bool { return p.Contains(addr.Addr()) })
		known = zone >= 0
	}
	if !known || zone == z.Number {
		return distance{}
	}
	return distance{1 << zone, z.RoundTrip / 2, inj.links}
}

// count notes that n bytes have travelled the distance.
func (d distance) count(n int) {
	if d.links != nil {
		d.links.crossed.Add(uint64(n))
	}
}
