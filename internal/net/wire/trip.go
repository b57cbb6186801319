package wire

import (
	"math"
	"time"
)

// Trip is how long a client's latest append and its answer spent between the client and the door, which is the append's
// wait less what the Held frame said. It is thus the only sign that a door has of a queue in the network or in its own sockets.
//
// It stands in bits 20 to 25 of an append's tag. A value n means (n-1)²/4 ms or a little more. A client that obeys no pause leaves it 0.
type Trip uint8

const (
	// TripBits are those of a tag that hold the trip. The bits below them are the client's own.
	TripBits  = longestTrip << tripShift
	tripShift = 20
	// UnknownTrip is from a client that has had no Held frame lately.
	UnknownTrip Trip = 63

	longestTrip = 63
	tripUnit    = time.Millisecond / 4
)

// TripOf returns the trip in a tag.
func TripOf(tag uint32) Trip { return Trip(tag & TripBits >> tripShift) }

// TripFor rounds a time down.
func TripFor(took time.Duration) Trip {
	return Trip(min(1+math.Sqrt(float64(max(took, 0)/tripUnit)), float64(UnknownTrip-1)))
}

// Tag returns the trip as it stands in a tag.
func (t Trip) Tag() uint32 { return uint32(t) << tripShift }

// Duration is 0 for a trip that is 0 or unknown.
func (t Trip) Duration() time.Duration {
	if t == 0 || t == UnknownTrip {
		return 0
	}
	return time.Duration(t-1) * time.Duration(t-1) * tripUnit
}
