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
