package replica

import (
	"slices"

	"github.com/driftproof/driftproof/internal/authority/outlier"
)

// judgeDoors compares gateways with gateways, and followers' doors with each other. The leader's own has no network to cross.
//
// While the log is the bottleneck, trips only show which doors have bundles to send. Clients that left those would
// gain nothing, and their appends would be logged twice.
func (r *Replica) judgeDoors() {
	r.leader.mu.Lock()
	backlogged := r.leader.lanes.Backlogged()
	r.leader.mu.Unlock()
	backlogged = backlogged || r.doors.carrying.Load()
	s, d := r.raft.Load(), &r.doors
	var gateways, servers []outlier.Speed
	d.mu.RLock()
	for _, l := range d.links {
		if backlogged {
			l.trips.Clear()
		}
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
	for _, b := range r.blockedDoors() {
		if b.othersWork && !slices.Contains(slow, b.addr) {
			slow = append(slow, b.addr)
		}
	}
	if slices.Sort(slow); slices.Equal(slow, were) {
		return
	}
	d.mu.Lock()
	d.slow = slow
	d.mu.Unlock()
	r.cfg.Logger.Info("clients are told to leave the doors that are much slower than the others", "doors", slow)
	r.announce()
}
