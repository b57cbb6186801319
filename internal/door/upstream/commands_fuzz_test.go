package upstream

import (
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// Whatever the leader answers, each command gets one reply, in order.
func FuzzAnswered(f *testing.F) {
	refusal := pb.Failure(pb.Errorf(pb.Code_CODE_REFUSED, "no"))
	f.Add(wire.AppendMessage(nil, &pb.Responses{Responses: []*pb.Response{refusal, {}, refusal}}))
	f.Fuzz(func(t *testing.T, responses []byte) {
		b := commandBundle{queue: newCommandQueue(nil, wire.KindCommands)}
		var replied []int
		for i := range 3 {
			b.commands = append(b.commands, &command{reply: func([]byte) { replied = append(replied, i) }})
		}
		if _ = b.Answered(responses); !slices.Equal(replied, []int{0, 1, 2}) {
			t.Fatalf("the replies went to %v", replied)
		}
	})
}
