package door

import (
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestAFloodOfCommandsDelaysOnlyItself(t *testing.T) {
	bulk := strings.Repeat("x", 4<<10)
	for name, numbered := range map[string]func(n uint64) *pb.Request{
		"renewals": func(n uint64) *pb.Request {
			return &pb.Request{Body: &pb.Request_OpenSession{OpenSession: &pb.OpenSessionRequest{Secret: n, Worker: bulk}}}
		},
		"acquires": func(n uint64) *pb.Request {
			return &pb.Request{Body: &pb.Request_Acquire{Acquire: &pb.AcquireRequest{Counter: n, Shards: []string{bulk}}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			leader, flood, other := r.servers[0], r.greet(), r.greet()
			const sent, neighbours = upstream.MaxWaitingBytes >> 12, 1 << 40 // enough to fill the queue
			for n := range uint64(sent) {
				flood.ask(numbered(1 + n))
			}
			flood.sync()
			other.ask(numbered(neighbours))
			other.sync()
			var taken int
			for _, c := range r.conns() {
				taken += int(c.unanswered.Load())
			}
			if taken > upstream.SharedWaitingBytes>>12 {
				t.Fatalf("the door took %d commands", taken)
			}

			// The first entry left with the flood's first command, so the neighbour's belongs in the second.
			var last uint64
			neighbourIn := 0
			for entry := 1; taken > 0; entry++ {
				e, commands, responses := <-leader.Bundles, new(pb.Commands), new(pb.Responses)
				for _, req := range must(commands, wire.ParseMessage(e.Body, commands)).GetRequests() {
					if n := req.GetOpenSession().GetSecret() | req.GetAcquire().GetCounter(); n == neighbours {
						neighbourIn = entry
					} else if last++; n != last {
						t.Fatalf("the flood's command %d came in place of %d", n, last)
					}
					responses.Responses = append(responses.Responses, &pb.Response{})
					taken--
				}
				leader.Out.SendCall(wire.TypeResults, e.Number, responses)
			}
			if neighbourIn != 2 {
				t.Errorf("the neighbour's command was in entry %d", neighbourIn)
			}
		})
	}
}
