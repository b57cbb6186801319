// Package outlier finds the doors or storage nodes that are much slower than their peers, from their round trips.
package outlier

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// A door or a storage node is slow if even the quickest of its last few round trips to the leader took slowFactor times
// the usual one of its peers, and slowMargin more. Whatever the cause, work then leaves it. When all are slow none
// stands out, so nothing moves. Servers judge each other in consensus. See journal/slow-doors.md and slow-servers.md.
const (
	// Kept is how many trips count. There is one in each beat.
	Kept       = 6
	slowFactor = 3
	slowMargin = 10 * time.Millisecond
	// Peers that take longer than this have no room for more clients, and moves would only add to their load.
	busyTrip = 50 * time.Millisecond
)

// Trips are the latest round trips of one node.
type Trips struct {
	mu     sync.Mutex
	latest []time.Duration
}

// Add takes the latest.
func (t *Trips) Add(trip time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.latest = append(t.latest, trip); len(t.latest) > Kept {
		t.latest = slices.Delete(t.latest, 0, 1)
	}
}

// Clear forgets them all.
func (t *Trips) Clear() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.latest = nil
}

// Speed sums up a node's trips.
type Speed struct {
	addr            string
	quickest, usual time.Duration
}

// Speed returns false until there are enough trips.
func (t *Trips) Speed(addr string) (Speed, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.latest) < Kept {
		return Speed{}, false
	}
	sorted := slices.Sorted(slices.Values(t.latest))
	return Speed{addr, sorted[0], sorted[Kept/2]}, true
}

// Slow returns the slow nodes of a group. They are half of it at most, since the rest must take their work.
// One that was slow stays so until it is well below the bound, so that its work does not follow every swing.
func Slow(group []Speed, were []string) (slow []string) {
	if len(group) < 2 {
		return nil
	}
	slices.SortFunc(group, func(a, b Speed) int { return cmp.Compare(a.usual, b.usual) })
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
