package state

import (
	"bytes"
	"errors"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func withUnknownField[M proto.Message](m M) M {
	m.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	return m
}

func TestApplyStopsAtWhatItDoesNotKnow(t *testing.T) {
	pool := func() *pb.PoolSpec { return &pb.PoolSpec{Name: "q", Shards: 1} }
	commands := func(r *pb.Request) []byte { return wire.CommandsEntry(wire.KindCommands, 0, request(pool()), r) }
	for name, entry := range map[string][]byte{
		"version":         append([]byte{version.Newest + 1}, dealEntry[1:]...),
		"kind":            wire.BeginEntry(nil, 99, 0),
		"command":         commands(withUnknownField(&pb.Request{})),
		"field":           commands(request(withUnknownField(pool()))),
		"field in a list": commands(request(&pb.ArchiveChange{Add: []*pb.ArchivedRun{{}, withUnknownField(&pb.ArchivedRun{})}})),
		"enum value":      commands(request(&pb.Key{Role: 99})),
	} {
		r := newRig(t)
		r.apply(dealEntry)
		before := snapshotOf(r.m)
		if err := r.m.Apply(r.index+1, entry, &r.out); !errors.Is(err, wire.ErrVersion) || !bytes.Equal(snapshotOf(r.m), before) {
			t.Errorf("an unknown %s gave %v, or changed the state", name, err)
		}
	}
}

// Those releases logged whatever a client sent.
func TestReleasedEntriesKeepIgnoringUnknownFields(t *testing.T) {
	for released := range uint8(2) {
		r := newRig(t)
		r.version = released + 1
		r.apply(wire.BeginEntry(nil, 99, 0))
		if pools := r.must(withUnknownField(&pb.PoolSpec{Name: "q", Shards: 1})).GetPools().GetPools(); len(pools) != 1 {
			t.Errorf("version %d made the pools %v", r.version, pools)
		}
	}
}

func TestTheVersionOnlyRises(t *testing.T) {
	r := newRig(t)
	r.version = 2
	r.apply(dealEntry)
	r.version = 0
	if r.apply(dealEntry); r.m.Version() != version.First {
		t.Fatalf("a released cluster moved to version %d by itself", r.m.Version())
	}
	for _, step := range []struct {
		to, want uint32
		raised   bool
	}{{3, 3, false}, {4, 4, true}, {4, 4, false}, {3, 4, false}} {
		r.must(&pb.ClusterVersion{Version: step.to})
		if got := reload(t, snapshotOf(r.m)).Version(); uint32(got) != step.want || (r.out.Raised != nil) != step.raised {
			t.Errorf("%+v gave version %d and the outcome %v", step, got, r.out.Raised)
		}
	}
}
