package state

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// An operation is what an operator does in one go. Its first command is the one that may come late.
type operation []proto.Message

var (
	latePool  = &pb.PoolSpec{Name: "p", Shards: 4, StartPaused: true}
	lateParts = &pb.PoolSpec{Name: "q", Shards: 4, Partitions: 2}
	lateGroup = &pb.PoolSpec{Name: "g", Shards: 2, Group: &pb.GroupSpec{}}
)

func lateKey(name string) *pb.Key {
	return &pb.Key{Name: name, Role: pb.Role_ROLE_ADMIN, Hash: fmt.Appendf(nil, "%32s", name)}
}

func operations() []operation {
	toCursor := func(name, cursor string) operation {
		return operation{&pb.SeekRequest{Name: name, To: &pb.SeekRequest_Cursor{Cursor: []byte(cursor)}}}
	}
	return []operation{
		{&pb.RetentionRule{Name: "s/0", MaxAgeMs: 1000}},
		{&pb.RetentionRule{Name: "s/0"}},
		{&pb.PoolSpec{Name: "p", Shards: 4, MaxPerWorker: 1}},
		{&pb.PoolSpec{Name: "p", Shards: 6}},
		{&pb.ShrinkPoolRequest{Name: "p", Shards: 2}},
		{&pb.ShrinkPoolRequest{Name: "p", Shards: 2}, latePool},
		{&pb.ShrinkPoolRequest{Name: "q", Shards: 2}, lateParts},
		{&pb.DeletePoolRequest{Name: "p"}},
		{&pb.DeletePoolRequest{Name: "p"}, latePool},
		{&pb.DeletePoolRequest{Name: "q"}, lateParts},
		{&pb.DeletePoolRequest{Name: "g", Group: true}, lateGroup},
		{&pb.SplitGroup{Resize: &pb.ResizeGroupRequest{Name: "g", Shares: 3}, Positions: make([][]byte, 3)}},
		{&pb.SetPoolStateRequest{Name: "p", State: pb.PoolState_POOL_STATE_RETIRED}},
		{&pb.SetPoolStateRequest{Name: "p", State: pb.PoolState_POOL_STATE_ACTIVE}},
		{&pb.SetPoolStateRequest{Name: "g", State: pb.PoolState_POOL_STATE_PAUSED}},
		toCursor("p/3", "a"), toCursor("p/3", "b"), toCursor("q"+blocksSuffix+"/1", "a"), toCursor("s/0", "a"), toCursor("s/0", "b"),
		{&pb.SeekRequest{Name: "g", To: &pb.SeekRequest_Start{Start: &pb.Done{}}}},
		{&pb.SeekRequest{Name: "g/1", To: &pb.SeekRequest_Now{Now: &pb.Done{}}}},
		{&pb.SkipRequest{Group: "g", What: &pb.SkipRequest_Trimmed_{Trimmed: pb.SkipRequest_TRIMMED_ALWAYS}}},
		{&pb.SkipRequest{Group: "g", What: &pb.SkipRequest_Trimmed_{Trimmed: pb.SkipRequest_TRIMMED_SO_FAR}}},
		{&pb.Placement{Preferred: []string{"east"}}},
		{&pb.Placement{Preferred: []string{"west"}}},
		{&pb.Reopen{LongestLeaseMs: 10_000}},
		{&pb.Reopen{LongestLeaseMs: 600_000}},
		{&pb.TrimRequest{Shard: "s/0", Before: 2}},
		{&pb.RevokeRequest{Shard: "s/0", Token: 1}},
		{lateKey("new")},
		{&pb.LimitKeyRequest{Id: 2, Limits: &pb.KeyLimits{MaxStreams: new(uint64(5))}}},
		{&pb.LimitKeyRequest{Id: 2, Limits: &pb.KeyLimits{MaxStreams: new(uint64(6))}}},
		{&pb.RevokeKeyRequest{Id: 2}},
		{&pb.SetRequest{Action: pb.SetRequest_ACTION_DRAIN, Set: 1}},
		{&pb.SetRequest{Action: pb.SetRequest_ACTION_RESUME, Set: 1}},
	}
}

// settings describes all that the operations change, without the log indexes and ids, which depend on the order.
func settings(m *Machine) string {
	lines := []string{fmt.Sprint(m.placement.GetPreferred(), m.OpensIn())}
	for _, r := range m.rules {
		lines = append(lines, fmt.Sprint(r.GetName(), r.GetMaxAgeMs()))
	}
	for _, k := range m.keys {
		if m.keyIsValid(k.GetId()) {
			lines = append(lines, fmt.Sprint(k.GetName(), MaxStreams(k)))
		}
	}
	for set, l := range m.ledgers {
		lines = append(lines, fmt.Sprint("set ", set, l.Drained))
	}
	for _, p := range m.pools {
		if lines = append(lines, fmt.Sprint(p.name, p.size, p.state, p.maxPerWorker)); p.group != nil {
			lines = append(lines, fmt.Sprint(p.name, " skips ", p.group.SkipsTrim(1), p.group.SkipsTrim(everyTrim)))
		}
	}
	for id := range wire.ShardID(m.shardCount) {
		if m.exists(id) {
			info := m.info(id)
			if start, ok := ParseStart(info.GetCursor()); ok {
				info.Cursor = fmt.Append(nil, start.FromNow)
			}
			lines = append(lines, fmt.Sprintf("%s %q %d %v", info.GetShard(), info.GetCursor(), info.GetFirst(), info.GetHeld()))
		}
	}
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}

// A late command must be without effect, or else have the one that it would have had in its turn.
func TestNoLateCommandUndoesALaterOne(t *testing.T) {
	const never, inTurn, late = 0, 1, 2
	run := func(first proto.Message, arrives int, later operation) string {
		r := newestRig(t)
		r.appendByName("s/0")
		(&fleet{rig: r}).report(nodes(1, 2, 3), nodes(1, 2, 3))
		for _, command := range []proto.Message{latePool, lateParts, lateGroup, &pb.SetRequest{Action: pb.SetRequest_ACTION_ADD, Set: 1, Members: nodes(4, 5, 6)}, lateKey("root")} {
			r.must(command)
		}
		send := func(command proto.Message) sent {
			if split, ok := command.(*pb.SplitGroup); ok {
				split = proto.CloneOf(split)
				split.OldPositions, _ = r.m.CheckResize(1, split.GetResize())
				command = split
			}
			req := request(command)
			req.KeyId, req.Stamp = 1, r.doAs(1, &pb.StampRequest{}).GetStamp().GetStamp()
			return sent{r, req}
		}
		send(lateKey("second")).gives(accepted)
		r.m.waitFor(fleetLease * 2)
		s := send(first)
		if arrives == inTurn {
			s.gives(accepted)
		}
		for _, command := range later {
			r.do(send(command).req)
		}
		if arrives == late {
			r.do(s.req)
		}
		return settings(r.m)
	}
	tried := map[string]bool{}
	for _, first := range operations() {
		tried[fmt.Sprintf("%T", request(first[0]).GetBody())] = true
		for _, later := range operations() {
			if got := run(first[0], late, later); got != run(first[0], never, later) && got != run(first[0], inTurn, later) {
				t.Errorf("%T %[1]v came after %v, and left:\n%s", first[0], later, got)
			}
		}
	}
	source, err := os.ReadFile("stamps.go")
	if err != nil {
		t.Fatal(err)
	}
	for _, kind := range regexp.MustCompile(`\*pb\.Request_\w+`).FindAllString(string(source), -1) {
		if !tried[kind] {
			t.Errorf("no operation begins with %s", kind)
		}
	}
}
