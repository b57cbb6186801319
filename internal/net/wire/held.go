package wire

import (
	"math"
	"time"
)

// A Held frame goes just ahead of acks from a door that has many clients. It says for how long the door had those
// appends before it answered. The client can thus tell the time that they spent between it and the door.
// It is coded as microseconds u32.

// AppendHeld appends the body of a Held frame.
func AppendHeld(b []byte, held time.Duration) []byte {
	return le.AppendUint32(b, uint32(min(max(held.Microseconds(), 0), math.MaxUint32)))
}

// ParseHeld reads the body of a Held frame.
func ParseHeld(body []byte) (time.Duration, error) {
	if len(body) < 4 {
		return 0, garbled("a duration of %d bytes is cut short", len(body))
	}
	return time.Duration(le.Uint32(body)) * time.Microsecond, nil
}
