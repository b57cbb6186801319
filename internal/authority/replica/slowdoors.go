package replica

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/health"
)

// judgeDoors compares gateways with gateways, and followers' doors with each other. The leader's own has no network to cross.
//
// While the log is the bottleneck, trips only show which doors have bundles to send. Clients that left those would
// gain nothing, and their appends would be logged twice.
func (r *Replica) judgeDoors() {
	_, backlogged := r.commits.Backlog()
	backlogged = backlogged || r.doors.carrying.Load()
	s, d := r.raft.Load(), &r.doors
	groups, addrs := map[bool][]*health.Meter{}, map[*health.Meter]string{}
	d.mu.RLock()
	for _, l := range d.links {
		delay, addr := time.Duration(l.delay.Swap(0)), d.addr(l, s.Members)
		if backlogged || addr == "" || !s.Leading || !l.answers() {
			l.meter = health.Meter{}
			continue
		} else if delay > 0 {
			l.meter.Add(delay)
		}
		groups[l.gateway != ""], addrs[&l.meter] = append(groups[l.gateway != ""], &l.meter), addr
	}
	were := d.slow
	d.mu.RUnlock()
	var slow []string
	for _, group := range groups {
		health.Compare(group)
	}
	for meter, addr := range addrs {
		if meter.Slow() {
			slow = append(slow, addr)
		}
	}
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
