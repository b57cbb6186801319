// Package health decides whether a node is slow, and whether the lead should move. It is pure: servers and doors
// only measure, and do what it says. See journal/one-judge.md.
//
//	distance.go   what part of a round trip is the way there and back
//	speed.go      which of some servers, doors or storage nodes are much slower than the rest
//	overhead.go   how much of a leader's delay is the work of leading
//	lead.go       why a leader gives way, and to whom
//	rest.go       how long one move waits after the last
package health

import (
	"cmp"
	"time"
)

const (
	// A delay that never lets up counts as distance after one to two of these. That is long enough to raise an alert first.
	distanceMemory = 30 * time.Minute
	// A long way also varies more. One part in jitterShare is allowed for that, and for clocks that drift.
	jitterShare = 4
)

// Distance is the round trip to a node at its best. A delay that was always there is distance, and one that came later is a fault.
type Distance struct {
	last, beforeLast time.Duration
	trips            int
	// These are the least trips of the period that began at since, and of the one before. Zero stands for none.
	least, earlier time.Duration
	since          time.Duration
}

// Note takes a round trip, and the time on any steady clock.
func (d *Distance) Note(trip, now time.Duration) {
	if trip <= 0 {
		return
	}
	if now-d.since >= distanceMemory {
		d.least, d.earlier, d.since = 0, d.least, now
	}
	d.trips++
	a, b := d.last, d.beforeLast
	if d.last, d.beforeLast = trip, a; b != 0 { // a clock that stood still for a moment shortens one trip, but not the median of three
		trip = max(min(a, b), min(max(a, b), trip))
	}
	d.least = min(cmp.Or(d.least, trip), trip)
}

// RoundTrip returns 0 until a trip has been noted.
func (d *Distance) RoundTrip() time.Duration { return min(d.least, cmp.Or(d.earlier, d.least)) }

// Latest returns the last trip that was noted, or 0.
func (d *Distance) Latest() time.Duration { return d.last }

// Delay returns the part of a round trip that a distance does not explain. It is positive.
func Delay(trip, distance time.Duration) time.Duration {
	return max(trip-distance-distance/jitterShare, 1)
}

// Farther reports whether one distance is so much longer than another that work should go to the other.
func Farther(distance, than time.Duration) bool { return distance > bound(than, workMargin) }

// Steps returns how many times a distance is Farther, counting from none: once over 10 ms, and again over 40 and 130.
// A few handshakes on a busy machine prove no distance, so it is 0 at first.
func (d *Distance) Steps() (steps int) {
	const enoughTrips = 10
	for from := time.Duration(0); d.trips >= enoughTrips && Farther(d.RoundTrip(), from); from = bound(from, workMargin) {
		steps++
	}
	return steps
}
