package replica

import (
	"github.com/driftproof/driftproof/internal/health"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/version"
)

// obstacles returns what the leader's next ticks should carry, so that the state blames no worker for it.
func (r *Replica) obstacles(places map[uint64]health.Place) (o wire.Obstacles) {
	if found := r.controller.LatestHealth(); found != nil && r.version.Load() >= version.V8 {
		o.KeptWaiting = r.doors.keepWaiting(r.beats.Load())
		if r.space.isFull() || mostAreFull(places) { // as the doors judge it
			o.StoppedSets = append(o.StoppedSets, 0)
		}
		for _, set := range found.Sets {
			if sets.Stopped(set) {
				o.StoppedSets = append(o.StoppedSets, byte(set.GetId()))
			}
		}
	}
	return o
}

func mostAreFull(servers map[uint64]health.Place) bool {
	full := 0
	for _, p := range servers {
		if p.Space == health.Full {
			full++
		}
	}
	return 2*full >= len(servers)
}
