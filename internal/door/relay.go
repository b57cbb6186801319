package door

import "github.com/driftproof/driftproof/internal/pb"

// Relay passes on a renewal that another door has admitted, and cannot get to the leader.
func (d *Door) Relay(renewal *pb.Request, reply func(response []byte)) {
	d.upstream.Renewals.AddRelayed(renewal, reply)
}
