package replica

import (
	"slices"

	"github.com/driftproof/driftproof/internal/authority/outlier"
)

// judgeDoors compares gateways with gateways, and followers' doors with each other. The leader's own has no network to cross.
func (r *Replica) judgeDoors() {
	s, d := r.raft.Load(), &r.doors
	var gateways, servers []outlier.Speed
	d.mu.RLock()
	for _, l := range d.links {
		group, addr := &gateways, r.doorAddr(l)
		if l.gateway == "" {
			group = &servers
		}
		if speed, known := l.trips.Speed(addr); known && addr != "" && s.Leading && l.answers() {
			*group = append(*group, speed)
		}
	}
	were := d.slow
	d.mu.RUnlock()
	slow := append(outlier.Slow(gateways, were), outlier.Slow(servers, were)...)
	if slices.Sort(slow); slices.Equal(slow, were) {
		return
	}
	d.mu.Lock()
	d.slow = slow
	d.mu.Unlock()
	r.cfg.Logger.Info("clients are told to leave the doors that are much slower than the others", "doors", slow)
	r.announce()
}
