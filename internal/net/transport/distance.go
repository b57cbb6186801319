package transport

import (
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/health"
)

// distances has how far away each server and storage node is. Every handshake measures that.
type distances struct {
	mu sync.Mutex
	to map[uint64]health.Distance
}

// NoteTrip takes the time that a node took to answer anything.
func (n *Network) NoteTrip(id uint64, trip time.Duration) {
	now := time.Duration(n.config.Clock.Now())
	n.distances.mu.Lock()
	defer n.distances.mu.Unlock()
	if n.distances.to == nil {
		n.distances.to = map[uint64]health.Distance{}
	}
	d := n.distances.to[id]
	d.Note(trip, now)
	n.distances.to[id] = d
}

// Distance returns the round trip to a node at its best, or 0 if it was never reached.
func (n *Network) Distance(id uint64) time.Duration {
	n.distances.mu.Lock()
	defer n.distances.mu.Unlock()
	d := n.distances.to[id]
	return d.RoundTrip()
}

// LatestTrip returns the time that a node last took to answer, or 0 if it was never reached.
func (n *Network) LatestTrip(id uint64) time.Duration {
	n.distances.mu.Lock()
	defer n.distances.mu.Unlock()
	d := n.distances.to[id]
	return d.Latest()
}

// Remoteness orders the nodes that could do the same work, given the zone that each has named. It is 0 for all of a
// cluster in one place, 1 in another zone nearby, and grows each time that the distance is health.Farther again, up to MostRemote.
func (n *Network) Remoteness(id uint64, zone string) int {
	n.distances.mu.Lock()
	d := n.distances.to[id]
	n.distances.mu.Unlock()
	steps := d.Steps()
	if steps > 0 || n.IsElsewhere(zone) {
		steps++
	}
	return min(steps, MostRemote)
}

// MostRemote is reached at a round trip of 130 ms.
const MostRemote = 4

// IsElsewhere reports whether a zone is known not to be this node's.
func (n *Network) IsElsewhere(zone string) bool {
	return zone != "" && n.Zone() != "" && zone != n.Zone()
}
