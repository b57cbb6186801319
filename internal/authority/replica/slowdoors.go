package replica

import "slices"

// judgeDoors compares gateways with gateways, and followers' doors with each other. The leader's own has no network to cross.
func (r *Replica) judgeDoors() {
	s, d := r.standing.Load(), &r.doors
	var gateways, servers []peerSpeed
	d.mu.RLock()
	for _, l := range d.links {
		group, addr := &gateways, l.gateway
		for _, m := range s.Members {
			if m.GetId() == l.server && l.server != r.cfg.ID {
				group, addr = &servers, m.GetDoorAddr()
			}
		}
		if speed, known := l.trips.speed(addr); known && addr != "" && s.Leading && l.silent.Load() <= tripsKept {
			*group = append(*group, speed)
		}
	}
	were := d.slow
	d.mu.RUnlock()
	slow := append(slowAmong(gateways, were), slowAmong(servers, were)...)
	if slices.Sort(slow); slices.Equal(slow, were) {
		return
	}
	d.mu.Lock()
	d.slow = slow
	d.mu.Unlock()
	r.cfg.Logger.Info("clients are told to leave the doors that are much slower than the others", "doors", slow)
	r.announce()
}
