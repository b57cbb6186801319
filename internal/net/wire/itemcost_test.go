package wire

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestTheLongestValidListsAreWithinTheLimit(t *testing.T) {
	session, names := &pb.Session{Secret: 1, Opened: 1}, slices.Repeat([]string{strings.Repeat(`{",\`, MaxNameBytes/4)}, MaxShardsPerCall)
	leases := slices.Repeat([]*pb.LeaseRef{{ShardId: 1, Token: 1}}, MaxShardsPerCall)
	for _, m := range []proto.Message{
		&pb.AcquireRequest{Session: session, Shards: names},
		&pb.ReleaseRequest{Session: session, Leases: leases, Withdraw: names},
		&pb.SettleRequest{Leases: leases},
	} {
		text, _ := protojson.Marshal(m)
		for _, cost := range []int{CodedItemCost(AppendMessage(nil, m), m.ProtoReflect().Descriptor()), JSONItemCost(text)} {
			if cost < ItemCost(m) || cost > MaxItemCost {
				t.Errorf("a %T costs %d decoded, and %d coded", m, ItemCost(m), cost)
			}
		}
	}
}

func FuzzItemCost(f *testing.F) {
	f.Add([]byte(`{"release": {"leases": [{}, {"token": "1"}], "withdraw": ["a\\", "\""]}}`))
	f.Add(AppendMessage(nil, &pb.Request{Body: &pb.Request_Settle{Settle: &pb.SettleRequest{Leases: []*pb.LeaseRef{{}, {}}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var req pb.Request
		if cost := CodedItemCost(data, req.ProtoReflect().Descriptor()); proto.Unmarshal(data, &req) == nil && cost < ItemCost(&req) {
			t.Errorf("it costs %d coded, and %d decoded", cost, ItemCost(&req))
		}
		if cost := JSONItemCost(data); protojson.Unmarshal(data, &req) == nil && cost < ItemCost(&req) {
			t.Errorf("it costs %d as JSON, and %d decoded", cost, ItemCost(&req))
		}
	})
}
