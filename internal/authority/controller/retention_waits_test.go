package controller

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

func publish(t *testing.T, m *state.Machine, name string, events int) {
	producer := inbox.IssueID(1, 1)
	id, _ := inbox.ParseID(producer)
	to := m.Query(&pb.Request{Body: &pb.Request_FindInbox{FindInbox: &pb.FindInboxRequest{Inbox: name, Producer: producer}}}).GetInbox()
	at, _ := inbox.Skip(to, id, inbox.Begin(to, 1), nil)
	coded, _ := inbox.NewCoder(to, id).Code(nil, 0, at, slices.Repeat([]wire.Message{{Subject: "parcel"}}, events))
	var a wire.Append
	_, _, _, _ = wire.ParseTagged(coded, &a)
	var bundle wire.BundleBuilder
	bundle.Add(&a, nil)
	var out state.Outcome
	if err := m.Apply(m.Stats().Index+1, bundle.Finish(nil, 0), &out); err != nil || out.Statuses[0] != wire.Stored {
		t.Fatal(err, out.Statuses)
	}
}

// Any tenant may have stored a cursor before version 7, while the inbox's own pool has yet to start.
func TestOnlyACursorWhoseWriterIsKnownLetsAnInboxBeTrimmed(t *testing.T) {
	m := state.New(nil)
	m.BeginAt(version.V6)
	apply := func(r *pb.Request) {
		t.Helper()
		var out state.Outcome
		if err := m.Apply(m.Stats().Index+1, wire.CommandsEntry(wire.KindCommands, 0, r), &out); err != nil || out.Responses[0].GetError() != nil {
			t.Fatal(err, out.Responses)
		}
	}
	handle := func(pool, handled string) {
		apply(&pb.Request{Body: &pb.Request_PutPool{PutPool: &pb.PoolSpec{Name: pool, Shards: 1, Partitions: 1}}})
		cursor := &pb.SeekRequest_Cursor{Cursor: []byte(handled + inbox.SuffixOf("in"))}
		apply(&pb.Request{Body: &pb.Request_Seek{Seek: &pb.SeekRequest{Name: pool + "/block/0", To: cursor}}})
	}
	allowed := func() []partitionTrim {
		view := func(f func(*state.Machine) error) (uint64, error) { return 0, f(m) }
		needs, err := query.NeedsOf(t.Context(), view, func(string) bool { return true })
		if err != nil {
			t.Fatal(err)
		}
		trims, _ := allowedBy(needs.OfInbox["in"], []partitionTrim{{first: 1, before: 10}})
		return trims
	}
	apply(&pb.Request{Body: &pb.Request_BeginEpoch{BeginEpoch: &pb.History{Epochs: []*pb.Epoch{{Id: 1}}}}})
	apply(&pb.Request{Body: &pb.Request_PutPool{PutPool: &pb.PoolSpec{Name: "in", Shards: 1, Inbox: &pb.InboxSpec{}}}})
	publish(t, m, "in", 9)
	handle("early", "5")
	m.BeginAt(version.V7)
	if trims := allowed(); len(trims) != 0 {
		t.Errorf("a cursor from before the upgrade allows %v", trims)
	}
	handle("late", "9")
	if trims := allowed(); len(trims) != 1 || trims[0].before != 6 {
		t.Errorf("the pools have handled 5 and 9 events, and allow %v", trims)
	}

	// A backup's check must agree with retention.
	apply(&pb.Request{Body: &pb.Request_PutRetention{PutRetention: &pb.RetentionRule{Name: "in/0", MaxAgeMs: 1}}})
	id, _ := m.Lookup("in/0")
	if s, reader, _ := query.FirstAwaited(m, []query.Stretch{{Shard: id, Before: 6}, {Shard: id, Before: 7}}); s.Before != 7 || reader.Name != "early" {
		t.Errorf("%v awaits %+v", reader, s)
	}
}

// Every append waits for each look at the state, and a leader must not run out of memory.
func TestNeedsCostWhatAnInboxHas(t *testing.T) {
	m := state.New(nil)
	m.BeginAt(version.Newest)
	apply := func(r *pb.Request) {
		var out state.Outcome
		if err := m.Apply(m.Stats().Index+1, wire.CommandsEntry(wire.KindCommands, 0, r), &out); err != nil || out.Responses[0].GetError() != nil {
			t.Fatal(err, out.Responses)
		}
	}
	apply(&pb.Request{Body: &pb.Request_PutPool{PutPool: &pb.PoolSpec{Name: "in", Shards: 4096, Inbox: &pb.InboxSpec{}}}})
	apply(&pb.Request{Body: &pb.Request_PutPool{PutPool: &pb.PoolSpec{Name: "large", Shards: 2_000_000}}})
	const states = 1000
	for i := range states {
		apply(&pb.Request{Body: &pb.Request_PutPool{PutPool: &pb.PoolSpec{Name: fmt.Sprint("state-", i), Shards: 1}}})
		apply(&pb.Request{Body: &pb.Request_Seek{Seek: &pb.SeekRequest{Name: fmt.Sprint("state-", i, "/0"), To: &pb.SeekRequest_Cursor{Cursor: []byte("1 1 0" + inbox.SuffixOf("in"))}}}})
	}
	looks := 0
	view := func(f func(*state.Machine) error) (uint64, error) { looks++; return 0, f(m) }
	all := func(string) bool { return true }
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	needs, err := query.NeedsOf(t.Context(), view, all)
	runtime.ReadMemStats(&after)
	if bytes := after.TotalAlloc - before.TotalAlloc; err != nil || len(needs.OfInbox["in"]) != states+1 || looks > 5 || bytes > 8<<20 {
		t.Errorf("%d needs took %d looks and %d bytes: %v", len(needs.OfInbox["in"]), looks, bytes, err)
	}
	left, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := query.NeedsOf(left, view, all); err == nil {
		t.Error("the search goes on for a caller that has left")
	}
}
