package door

import (
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/remote"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A door has at most maxClaims under way, each for at most claimTimeout. A reader that is refused gets its payloads through a server.
const maxClaims, claimTimeout = 128, 2 * time.Second

// claims brings the payloads of the feed's large pages straight from storage nodes. The reference is the reader's
// permission, since a server gives it only with a page that the reader's key may have whole.
type claims struct {
	*remote.Claims
	layout   atomic.Pointer[pb.Layout]
	inFlight atomic.Int32
}

func (c *claims) onTopology(t *pb.Topology) {
	if t.GetLayout() != nil {
		c.layout.Store(t.GetLayout())
	}
}

func (c *claims) node(id uint64) *pb.Member {
	for _, set := range c.layout.Load().GetSets() {
		if m := sets.Find(sets.Nodes(set), id); m != nil {
			return remote.Peer(m)
		}
	}
	return nil
}

// noPayloads is not CODE_UNAVAILABLE, since the same claim would fail again.
var noPayloads = wire.Failure(pb.Code_CODE_NOT_FOUND, "the door cannot get those payloads: ask for the page again, without references")

func (d *Door) claim(ref *pb.PayloadRef, reply upstream.Reply) {
	node := d.claims.node(ref.GetNode())
	if d.claims.inFlight.Add(1) > maxClaims || node == nil {
		d.claims.inFlight.Add(-1)
		reply(noPayloads)
		return
	}
	go func() {
		defer d.claims.inFlight.Add(-1)
		ctx, cancel := clock.WithTimeout(d.ctx, d.cfg.Clock, claimTimeout)
		defer cancel()
		if d.claims.Claim(ctx, node, ref.GetSecret(), func(block []byte) {
			reply(wire.AppendMessage(nil, &pb.Response{Packed: &pb.PackedEvents{Payloads: [][]byte{block}}}))
		}) != nil {
			reply(noPayloads)
		}
	}()
}
