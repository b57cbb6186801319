package wire

import (
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

// MinSpread is the least time over which a Welcome has a door's clients spread the moves that they make by choice.
const MinSpread = time.Second

// flightSpeed is how many times as fast they leave a door that has failed. That makes 5,000 handshakes a second.
const flightSpeed = 10

// FlightSpread returns the time over which a door's clients spread their moves if it ends or falls silent. The other doors
// could not admit a crowd any sooner. And if the door has only stalled, most of its clients hear from it before they dial.
// It is zero for a door with few clients. See journal/forty-thousand-connections.md.
func FlightSpread(w *pb.Welcome) time.Duration {
	return max(time.Duration(w.GetSpreadMs())*time.Millisecond-MinSpread, 0) / flightSpeed
}
