package nodesim

import (
	"slices"
	"time"
)

// zones is how many there are in a run that has a setup.RoundTrip. Hosts are dealt to them in turn, so the founders and
// the first nodes of each set are spread evenly, and those that come later lie wherever they fall.
const zones = 3

func (h *host) zoneName() string { return string(rune('a' + h.zone)) }

// distance is what a packet takes one way, beyond the latency within a zone.
func (w *world) distance(from, to *host) time.Duration {
	if to == nil || from.zone == to.zone {
		return 0
	}
	return w.setup.RoundTrip / 2
}

// strikesZone says whether a fault of several hosts is to take a whole zone.
func (s storm) strikesZone() bool { return s.setup.RoundTrip > 0 && s.chance(0.5) }

// cutZone cuts a zone off with its clients, in one direction or both.
func (s storm) cutZone() {
	zone := s.victim().zone
	s.isolate(slices.DeleteFunc(s.hosts(), func(h *host) bool { return h.zone != zone })...)
}

// zoneOfVictims returns those in one zone.
func (s storm) zoneOfVictims() []*node {
	zone := s.victim().zone
	return slices.DeleteFunc(s.victims(), func(n *node) bool { return n.zone != zone })
}
