package query

import (
	"fmt"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
)

func TestAPrefixIsNarrowedToItsStreamsAsTheyCome(t *testing.T) {
	const step = 2*minGap + 1
	lastOfEachStep := func(first, end wire.ShardID, yield func(wire.ShardID)) {
		for id := first; id < end; id++ {
			if id%step == step-1 {
				yield(id)
			}
		}
	}
	var few narrowed
	var want []wire.ShardID
	for end := wire.ShardID(step); end <= 3*step; end += step {
		want = append(want, end-1, end)
		if got := few.extend([]wire.ShardID{0, end}, nil, namesPerTurn, lastOfEachStep); !slices.Equal(got, want) {
			t.Fatalf("the ranges are %v, want %v", got, want)
		}
	}
	if got := new(narrowed).extend([]wire.ShardID{0, 9}, nil, namesPerTurn, lastOfEachStep); got == nil || len(got) > 0 {
		t.Errorf("a prefix with no streams has the ranges %#v", got)
	}
}

// bareServer is only a state machine.
type bareServer struct {
	Server
	m *state.Machine
}

func (s bareServer) Peek(f func(*state.Machine)) { f(s.m) }

func TestAPrefixIsNarrowedByTheNamesInTheState(t *testing.T) {
	m := state.New(nil)
	apply := func(r *pb.Request) *pb.Response {
		var out state.Outcome
		if err := m.Apply(m.Stats().Index+1, wire.CommandsEntry(wire.KindCommands, 0, r), &out); err != nil || out.Responses[0].GetError() != nil {
			t.Fatal(err, out.Responses)
		}
		return out.Responses[0]
	}
	session := apply(&pb.Request{Body: &pb.Request_OpenSession{OpenSession: &pb.OpenSessionRequest{Secret: 1, LeaseMs: 10_000}}}).GetUpdate().GetSession()
	r := &Readers{server: bareServer{m: m}}
	var want []wire.ShardID
	for round := range uint64(3) {
		var names []string
		for i := range 2 * minGap {
			names = append(names, fmt.Sprintf("few-not/%d/%d", round, i))
		}
		apply(&pb.Request{Body: &pb.Request_Acquire{Acquire: &pb.AcquireRequest{Session: session, Counter: round + 1, Shards: append(names, fmt.Sprint("few/", round))}}})
		end := wire.ShardID(m.Shards())
		want = append(want, end-1, end)
		if got := r.narrow(r.memoryOf(m), prefix.Parse("few"), []wire.ShardID{0, end}, nil, false); !slices.Equal(got, want) {
			t.Fatalf("the ranges are %v, want %v", got, want)
		}
	}
	if got := r.narrow(r.memoryOf(m), prefix.Parse("none"), []wire.ShardID{0, 9}, nil, false); got == nil || len(got) > 0 {
		t.Errorf("a prefix with no streams has the ranges %#v", got)
	}
}

func TestTheNamesOfAWholePoolAreNotGoneThrough(t *testing.T) {
	const first, end, last = 5000, 2_000_000, 2_000_100
	looked := 0
	got := new(narrowed).extend([]wire.ShardID{0, last + 1}, []wire.ShardID{first, 9000, 9000, end}, namesPerTurn, func(from, to wire.ShardID, yield func(wire.ShardID)) {
		for id := from; id < to; id++ {
			if looked++; first <= id && id < end || id == last {
				yield(id)
			}
		}
	})
	if want := []wire.ShardID{first, end, last, last + 1}; !slices.Equal(got, want) || looked > first+namesAtOnce+last-end {
		t.Errorf("after %d names the ranges are %v, want %v", looked, got, want)
	}
}
