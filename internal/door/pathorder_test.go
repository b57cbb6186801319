package door

import (
	"bytes"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
)

// appendsInTurn returns one request for each of a shard's first appends.
func (r *pathRig) appendsInTurn(n wire.Seq) (requests [][]byte) {
	for seq := range n {
		var a datagram.Appends
		slot := wire.WindowSlot(1 + seq%wire.LastWindowSlot)
		a.Add(wire.AppendEvent(wire.AppendTagged(nil, slot.Tag(), &wire.Append{Secret: 1, Token: 1, Seq: 1 + seq, Count: 1, Size: 1}), nil), slot)
		requests = append(requests, bytes.Clone(r.link.SealAppends(&a)))
	}
	return requests
}

// expectStored stores each bundle, and wants the answers for these numbers in their order.
func (r *pathRig) expectStored(next, last wire.Seq) {
	r.t.Helper()
	for next <= last {
		select {
		case bundle := <-r.servers[0].Bundles:
			r.servers[0].Store(bundle)
		case p := <-r.sent:
			reply, _ := r.link.OpenReply(p.Data)
			for t, body, ok := reply.NextFrame(); ok; t, body, ok = reply.NextFrame() {
				for ; t == wire.TypeAcks && len(body) > 0; next++ {
					var ack wire.Ack
					if ack, body, _ = wire.ParseAck(body); ack.Seq != next {
						r.t.Fatalf("append %d came in place of %d", ack.Seq, next)
					}
				}
			}
		case <-time.After(time.Minute):
			r.t.Fatalf("append %d has no answer", next)
		}
	}
	r.until("no path waits", func() bool { return r.door.paths.waiting.Load() == 0 })
}

func TestRequestsThatOvertakeAnotherWaitForIt(t *testing.T) {
	r, _ := newPathRig(t, orderWait)
	requests := r.appendsInTurn(4)
	for _, i := range []int{2, 1, 0, 3} {
		r.arrive(requests[i], 1)
	}
	r.expectStored(1, 4)
}

func TestRequestsDoNotWaitForEverForOneThatIsLost(t *testing.T) {
	r, _ := newPathRig(t)
	r.arrive(r.appendsInTurn(2)[1], 1)
	r.expectStored(2, 2)
}

func TestOnlySoManyRequestsWaitForOneThatIsLost(t *testing.T) {
	r, _ := newPathRig(t, orderWait)
	for _, request := range r.appendsInTurn(maxOvertakers + 1)[1:] {
		r.arrive(request, 1)
	}
	r.expectStored(2, maxOvertakers+1)
}
