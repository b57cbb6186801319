package replica

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// A door is slow if even the quickest of its last few round trips to the leader took slowFactor times the usual
// one of its peers, and slowMargin more. Whether its network or its CPU is the cause, its clients then leave it.
// When all doors are slow none stands out, so nothing moves. See journal/slow-doors.md.
const (
	tripsKept  = 6 // a door reports one in each beat
	slowFactor = 3
	slowMargin = 10 * time.Millisecond
	// Peers that take longer than this have no room for more clients, and moves would only add to their load.
	busyTrip = 50 * time.Millisecond
)

// trips are the latest round trips that a door has reported.
type trips struct {
	mu     sync.Mutex
	latest []time.Duration
}

func (t *trips) add(trip time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.latest = append(t.latest, trip); len(t.latest) > tripsKept {
		t.latest = slices.Delete(t.latest, 0, 1)
	}
}

type doorSpeed struct {
	addr            string
	quickest, usual time.Duration
}

// speed is false until the door has reported enough trips.
func (t *trips) speed(addr string) (doorSpeed, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.latest) < tripsKept {
		return doorSpeed{}, false
	}
	sorted := slices.Sorted(slices.Values(t.latest))
	return doorSpeed{addr, sorted[0], sorted[tripsKept/2]}, true
}

// slowAmong returns the slow doors of a group. They are half of it at most, since the rest must take their clients.
// One that was slow stays so until it is well below the bound, so that its clients are not told of every swing.
func slowAmong(group []doorSpeed, were []string) (slow []string) {
	if len(group) < 2 {
		return nil
	}
	slices.SortFunc(group, func(a, b doorSpeed) int { return cmp.Compare(a.usual, b.usual) })
	usual := group[(len(group)-2)/2].usual
	if usual > busyTrip {
		return nil
	}
	bound := slowFactor*usual + slowMargin
	for _, d := range group[(len(group)+1)/2:] {
		if d.quickest > bound || d.quickest > bound/2 && slices.Contains(were, d.addr) {
			slow = append(slow, d.addr)
		}
	}
	return slow
}

// judgeDoors compares gateways with gateways, and followers' doors with each other. The leader's own has no network to cross.
func (r *Replica) judgeDoors() {
	s, d := r.standing.Load(), &r.doors
	var gateways, servers []doorSpeed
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
