package door

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// The Go clients of 0.7.0 and 0.7.1 send the same bytes as earlier ones, so a door tells them apart by what they can read. It sends
// two Welcomes. The first has a marked founding, which any client keeps for its later hellos. The second puts the founding right, but has
// a door_name that is not UTF-8. A client that knows this field hangs up, keeps the mark, and sends its calls again on a new connection.
// An earlier one passes over the field, loses the mark, and reads on. See journal/uncompared-repeats.md.

// foundingMark turns a founding into a marked one and back, by exclusive or.
const foundingMark = 0x0700_0700_0700_0700

var (
	welcomeFields = (&pb.Welcome{}).ProtoReflect().Descriptor().Fields()
	foundingField = welcomeFields.ByName("founding").Number()
	doorNameField = welcomeFields.ByName("door_name").Number()
)

// isStranger reports whether the client has known another cluster of the same id.
func (c *conn) isStranger(chain epoch.Chain) bool {
	founding := c.founding.Load()
	return chain.FoundedAfter(founding) && chain.FoundedAfter(founding^foundingMark)
}

// isMarked reports whether the client's hello has shown it to be of 0.7.0 or 0.7.1.
func (c *conn) isMarked() bool { return c.founding.Load()^foundingMark == c.door.Founding() }

// sendWelcome takes a Welcome and its code. It leaves the founding out for an earlier client that has named it, since that
// would wipe out a mark from another connection.
func (c *conn) sendWelcome(w *pb.Welcome, coded []byte) {
	named := c.founding.Load()
	c.out.Send(wire.TypeWelcome, func(b []byte) []byte {
		if b = append(b, coded...); c.earlier != nil && (named == w.GetFounding() || named^foundingMark == w.GetFounding()) {
			b = appendFounding(b, 0)
		}
		return b
	})
}

// appendFounding overrides that of a coded Welcome.
func appendFounding(b []byte, founding uint64) []byte {
	return protowire.AppendFixed64(protowire.AppendTag(b, foundingField, protowire.Fixed64Type), founding)
}

// markIfLater has a client of 0.7.0 or 0.7.1 come back marked, so that only an earlier one reads what is sent afterward.
// It reports false if the door cannot do that yet. Once is enough, and each time an earlier client has the mark for an instant.
func (c *conn) markIfLater() bool {
	c.door.mu.Lock()
	defer c.door.mu.Unlock()
	if c.earlier.offeredMark {
		return true
	}
	w := c.door.currentWelcome()
	if w.GetFounding() == 0 {
		return false
	}
	c.earlier.offeredMark = true
	c.out.Stage(wire.TypeWelcome, func(b []byte) []byte { return appendFounding(wire.AppendMessage(b, w), w.GetFounding()^foundingMark) })
	c.out.Send(wire.TypeWelcome, func(b []byte) []byte {
		return protowire.AppendString(protowire.AppendTag(wire.AppendMessage(b, w), doorNameField, protowire.BytesType), "\xff")
	})
	return true
}
