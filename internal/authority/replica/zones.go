package replica

import "github.com/driftproof/driftproof/internal/pb"

// Every door, a server's too, names its zone when it links to a server.

// noteZone keeps a server's zone, also for when its link is down.
func (d *doors) noteZone(l *doorLink) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.serverZones == nil {
		d.serverZones = map[uint64]string{}
	}
	if l.server != 0 {
		d.serverZones[l.server] = l.zone
	}
}

// zonesLocked returns the zone of each door that has one, by its address for clients.
func (d *doors) zonesLocked(members []*pb.Member) map[string]string {
	zones := map[string]string{}
	for _, m := range members {
		if z := d.serverZones[m.GetId()]; z != "" {
			zones[m.GetDoorAddr()] = z
		}
	}
	for _, l := range d.links {
		if l.gateway != "" && l.zone != "" {
			zones[l.gateway] = l.zone
		}
	}
	return zones
}
