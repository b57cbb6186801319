package replica

import (
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// Relay takes a renewal to the leader. It calls reply once with a coded pb.Response, and does not block.
type Relay func(renewal *pb.Request, reply func(response []byte))

// SetRelay gives the server its own door, for the renewals of doors that are cut off from the leader.
func (r *Replica) SetRelay(relay Relay) { r.relay.Store(&relay) }

func (r *Replica) relayRenewal(door *wire.Outbox, id uint64, renewal *pb.Request) {
	if relay := r.relay.Load(); relay != nil {
		(*relay)(renewal, func(response []byte) { door.SendBytes(wire.TypeReply, id, response) })
	} else {
		door.SendCall(wire.TypeReply, id, pb.Failure(r.unavailable("has yet to open its door")))
	}
}
