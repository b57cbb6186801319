package replica

import (
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// A door counts as served for so many beats after its link last worked. So one that only has to dial again is back
// before the lead would move.
const servedBeats = 15

// service says when a door's link last worked in both directions. Only its reader writes it.
type service struct {
	began int64 // a beat, like the others
	// deafUntil is set while the door says that it does not hear this server. If that lasted longer, it would hang up.
	deafUntil int64
	until     atomic.Int64
}

func (s *service) noteProbe(p wire.LinkProbe, now int64) {
	if s.deafUntil = 0; p.LastTrip == 0 {
		s.deafUntil = now + silentBeats
	}
	s.noteArrival(now)
}

// noteArrival ignores a link's first beats. One that loses large packets may be made again and again, and stick at its first bundle.
func (s *service) noteArrival(now int64) {
	if now >= s.deafUntil && now-s.began > quietBeats {
		s.until.Store(now + servedBeats)
	}
}

// servedDoors counts the gateways and the servers' doors, its own too, whose links to this server work.
func (r *Replica) servedDoors() (n int) {
	r.doors.mu.RLock()
	defer r.doors.mu.RUnlock()
	for _, l := range r.doors.links {
		if r.beats.Load() < l.service.until.Load() && (l.server == r.cfg.ID || r.doorAddr(l) != "") {
			n++
		}
	}
	return n
}
