package door

import (
	"net"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// maxAdminBytes fits a command with the longest names, and bounds what waits for each stamp.
const maxAdminBytes = 2 << 10

// stampFor takes a stamp for an administrative command that came without one, and then routes it.
//
// The command may have lain unread while the door was paused, and a stamp taken now would put it after
// whatever its caller has done since. But a caller who is still waiting once the stamp is taken has
// done nothing since. So the door looks then, and drops the command of one who has left. A proxy can hide
// that, so the command is also marked, and the state machine refuses it if a late copy could delete events.
func (d *Door) stampFor(from caller, req *pb.Request, reply upstream.Reply) {
	if size := max(proto.Size(req), wire.ItemCost(req)); size > maxAdminBytes {
		reply(wire.Failure(pb.Code_CODE_INVALID, "an administrative command is at most %d bytes, and this one has %d", maxAdminBytes, size))
		return
	}
	ask := wire.StampRequestFor(req)
	ask.KeyId = req.GetKeyId()
	d.route(from.conn, ask, func(response []byte) {
		var resp pb.Response
		if wire.ParseMessage(response, &resp) != nil || resp.GetStamp().GetStamp() == 0 {
			reply(response)
			return
		}
		if from.hasLeft() {
			reply(wire.Failure(pb.Code_CODE_UNAVAILABLE, "the caller had stopped waiting, so the command was dropped"))
			return
		}
		req.Stamp, req.StampedByDoor = resp.GetStamp().GetStamp(), true
		d.route(from.conn, req, func(response []byte) {
			if wire.CodeOf(response) == pb.Code_CODE_SUPERSEDED {
				response = wire.Failure(pb.Code_CODE_UNAVAILABLE, "another command overtook this one: send it again")
			}
			reply(response)
		})
	})
}

// caller is who sent a request.
type caller struct {
	// conn takes turns with the other connections. It is nil for a call from within the process.
	conn net.Conn
	// call tells this request from the others that are unanswered on conn.
	call uint64
	// done, if set, is closed when the caller gives up this one call.
	done <-chan struct{}
}

func (c caller) hasLeft() bool {
	select {
	case <-c.done:
		return true
	default:
		return socket.HungUp(c.conn)
	}
}
