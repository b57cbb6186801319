package replica

import (
	"slices"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

const (
	// A door counts as served for so many beats after its link last worked. So one that only has to dial again is back
	// before the lead would move.
	servedBeats = 15
	// A door whose link is this old has had the time to dial the farthest server too.
	oldBeats = 30
)

// service says when a door's link last worked in both directions. Only its reader writes it.
type service struct {
	began int64 // a beat, like the others
	// deafUntil is set while the door says that it does not hear this server. If that lasted longer, it would hang up.
	deafUntil int64
	until     atomic.Int64
	old       atomic.Bool
	// overloadedUntil is set while the door says that it has more load than it can pass on.
	overloadedUntil atomic.Int64
	// full is as in the door's latest probe.
	full atomic.Bool
	// waitingUntil is set while the door says that it keeps connections waiting.
	waitingUntil atomic.Int64
}

func (s *service) noteProbe(p wire.LinkProbe, now int64) {
	if s.deafUntil = 0; p.LastTrip == 0 {
		s.deafUntil = now + silentBeats
	}
	if s.full.Store(p.Full); p.Overloaded {
		s.overloadedUntil.Store(now + servedBeats)
	}
	if p.KeepsWaiting {
		s.waitingUntil.Store(now + servedBeats)
	}
	s.noteArrival(now)
}

// noteArrival ignores a link's first beats. One that loses large packets may be made again and again, and stick at its first bundle.
func (s *service) noteArrival(now int64) {
	if now >= s.deafUntil && now-s.began > quietBeats {
		s.until.Store(now + servedBeats)
		s.old.Store(now-s.began >= oldBeats)
	}
}

// served counts the gateways and the servers' doors, its own too, whose links to this server work.
func (d *doors) served(members []*pb.Member, now int64) (all, old int) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for _, l := range d.links {
		if now < l.service.until.Load() && (l.server == d.self || d.addr(l, members) != "") {
			if all++; l.service.old.Load() {
				old++
			}
		}
	}
	return all, old
}

func (d *doors) hasOverloaded(now int64) bool {
	return d.anySays(func(s *service) bool { return now < s.overloadedUntil.Load() })
}

func (d *doors) keepWaiting(now int64) bool {
	return d.anySays(func(s *service) bool { return now < s.waitingUntil.Load() })
}

func (d *doors) anyIsFull() bool {
	return d.anySays(func(s *service) bool { return s.full.Load() })
}

func (d *doors) anySays(says func(*service) bool) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for _, l := range d.links {
		if says(&l.service) {
			return true
		}
	}
	return false
}

// gatewaysToTell leaves a follower's new gateways out of its status, since they may still be dialling the leader. It needs d.mu.
func (d *doors) gatewaysToTell(follows bool) []string {
	return slices.DeleteFunc(d.gatewaysLocked(), func(addr string) bool {
		for _, l := range d.links {
			if l.gateway == addr && l.service.old.Load() {
				return false
			}
		}
		return follows
	})
}
