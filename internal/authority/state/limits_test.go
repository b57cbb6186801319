package state

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func (r *rig) open(secret uint64) *pb.Session {
	return r.must(&pb.OpenSessionRequest{Secret: secret, LeaseMs: 10_000}).GetUpdate().Session
}

func numbered(prefix string, from, n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint(prefix, from+i))
	}
	return names
}

func TestMalformedEntryChangesNothing(t *testing.T) {
	f := startFleet(t, 2, 10)
	good := bundleEntry(wire.Append{Secret: 1, Token: 1, Seq: 1, Count: 1}, wire.Append{Secret: 1, Token: 1, Seq: 2, Count: 1})
	commands := wire.CommandsEntry(wire.KindCommands, 0, request(&pb.PoolSpec{Name: "q", Shards: 1}))
	before := snapshotOf(f.m)
	for _, entry := range [][]byte{{}, {wire.Version}, good[:len(good)-1], append(commands, 0xff),
		append(wire.TickEntry(time.Millisecond), 0), wire.AppendID(wire.BeginEntry(nil, wire.KindTick, 0), uint64(time.Hour))} {
		if err := f.m.Apply(f.index, entry, &f.out); err != nil || len(f.out.Bundle.Appends)+len(f.out.Responses) > 0 || !bytes.Equal(snapshotOf(f.m), before) {
			t.Errorf("%x: %v, %+v", entry, err, f.out)
		}
	}
}

func TestChangeLogIsBoundedAndPaged(t *testing.T) {
	r := newRig(t)
	id, counter := r.open(1), uint64(0)
	acquire := func(have uint64) *pb.Request {
		return request(&pb.AcquireRequest{Session: id, Counter: counter + 1, Have: have, Shards: slices.Repeat([]string{"s"}, wire.MaxShardsPerCall)})
	}
	for ; counter < maxChanges/wire.MaxShardsPerCall; counter++ {
		if got := len(r.do(acquire(0))[0].GetUpdate().GetChanges()); got != maxChangesPerPage {
			t.Fatalf("a page has %d changes", got)
		}
	}
	if e := r.do(acquire(0))[0].GetError(); e.GetCode() != pb.Code_CODE_UNAVAILABLE {
		t.Fatalf("with a full log: %v", e)
	}
	if got := r.m.Unacked(); !slices.Equal(got, []wire.Notice{{Secret: 1, Version: maxChanges}}) {
		t.Errorf("unacked: %v", got)
	}
	total := 0
	for _, response := range r.do(slices.Repeat([]*pb.Request{request(&pb.RenewRequest{Session: id, Number: 1})}, 10)...) {
		total += len(response.GetUpdate().Changes)
	}
	if total != maxChangesPerEntry {
		t.Errorf("one entry's responses carry %d changes", total)
	}
	if u := r.do(acquire(maxChanges))[0].GetUpdate(); u.GetVersion() != maxChanges+wire.MaxShardsPerCall || u.Changes[0].Version != maxChanges+1 {
		t.Errorf("the same counter after catching up reached version %d", u.GetVersion())
	}
}

func TestRefusalsUseUpTheCounter(t *testing.T) {
	r := newRig(t)
	id := r.open(1)
	for i, shards := range [][]string{{""}, {"a\nb"}, {strings.Repeat("é", 5000)}, numbered("s", 0, wire.MaxShardsPerCall+1)} {
		u := r.must(&pb.AcquireRequest{Session: id, Counter: uint64(i + 1), Have: uint64(i), Shards: shards}).GetUpdate()
		if len(u.Changes) != 1 || u.Changes[0].Error.GetCode() != pb.Code_CODE_INVALID || len(wire.AppendMessage(nil, u)) > 1000 {
			t.Errorf("request %d: %v", i, u)
		}
		reload(t, snapshotOf(r.m))
	}
	if r.m.Shards() != 0 {
		t.Error("a refusal made a shard")
	}
}

func TestQueuesAreBounded(t *testing.T) {
	r := newRig(t)
	var last *pb.SessionUpdate
	for _, id := range []*pb.Session{r.open(1), r.open(2)} {
		for i := range maxWaitsPerSession/wire.MaxShardsPerCall + 1 {
			last = r.must(&pb.AcquireRequest{Session: id, Counter: uint64(i + 1), Wait: true, Shards: numbered("s", i*wire.MaxShardsPerCall, wire.MaxShardsPerCall)}).GetUpdate()
		}
	}
	if r.m.Stats().Waiters != maxWaitsPerSession || last.Changes[0].Error.GetCode() != pb.Code_CODE_UNAVAILABLE {
		t.Fatalf("%+v, %v", r.m.Stats(), last.Changes[0])
	}
	r.must(&pb.CloseSessionRequest{Session: &pb.Session{Secret: 1, Opened: 1}})
	if entries := r.deal(); entries < maxWaitsPerSession*recallCost/stepBudget || r.m.Stats().Held != maxWaitsPerSession {
		t.Errorf("after %d entries: %+v", entries, r.m.Stats())
	}
}

func TestTimersAreBounded(t *testing.T) {
	r := newRig(t)
	id := r.open(1)
	for i := range uint64(1000) {
		r.must(&pb.AcquireRequest{Session: id, Counter: 2*i + 1, Have: 2 * i, Shards: []string{"s"}})
		r.must(&pb.RevokeRequest{Shard: "s", Token: i + 1})
		r.must(&pb.ReleaseRequest{Session: id, Counter: 2*i + 2, Leases: []*pb.LeaseRef{{Token: i + 1}}})
	}
	if n := r.m.bySecret[1].timers.Len(); n > 100 {
		t.Errorf("%d timers for one shard", n)
	}
}

func TestLaggingServerDoesNotEndSessions(t *testing.T) {
	response := New(nil).Query(request(&pb.ChangesRequest{Session: &pb.Session{Secret: 1, Opened: 5}}))
	if response.GetError().GetCode() != pb.Code_CODE_UNAVAILABLE {
		t.Error(response)
	}
}

func TestTokensStayExactOverManyRestores(t *testing.T) {
	r, restores := newRig(t), 0
	for ; r.m.Restore().Begin(r.m.TokenCeiling()) == nil; restores++ {
		u := r.must(&pb.AcquireRequest{Session: r.open(1), Counter: 1, Shards: []string{"s"}}).GetUpdate()
		if token := u.Changes[0].Token; token != uint64(restores+1)*tokenSpan+1 || r.m.TokenCeiling() >= 1<<53 {
			t.Fatalf("restore %d gave token %d", restores, token)
		}
		r.deal()
	}
	if restores < 8000 {
		t.Errorf("only %d restores", restores)
	}
}

// With this many names some hashes collide, and the arena takes several chunks.
func TestNamesAndListing(t *testing.T) {
	r := newRig(t)
	var want []string
	for i := range 64 {
		names := numbered(fmt.Sprint("n", i, "/"), 0, wire.MaxShardsPerCall)
		r.must(&pb.AcquireRequest{Session: r.open(uint64(i + 1)), Counter: 1, Shards: names})
		r.must(&pb.PoolSpec{Name: "pool", Shards: uint32(3*i + 3)})
		want = append(append(want, names...), numbered("pool/", 3*i, 3)...)
	}
	for i, name := range want {
		if id, ok := r.m.Lookup(name); !ok || int(id) != i || r.m.name(id) != name {
			t.Fatalf("%q is shard %d, named %q; want %d", name, id, r.m.name(id), i)
		}
	}
	for _, prefix := range []string{"n63*", "po*", "pool/1*", "pool/", "none*"} {
		var got []string
		for page := []byte(nil); ; {
			list := r.m.Query(request(&pb.ListShardsRequest{Prefix: prefix, Page: page, Limit: 100})).GetShards()
			for _, info := range list.Shards {
				got = append(got, info.Shard)
			}
			if page = list.NextPage; page == nil {
				break
			}
		}
		if !slices.Equal(got, slices.DeleteFunc(slices.Clone(want), func(name string) bool { return !strings.HasPrefix(name, strings.TrimSuffix(prefix, "*")) })) {
			t.Errorf("the prefix %q lists %d shards", prefix, len(got))
		}
	}
}

func TestArchive(t *testing.T) {
	r := newRig(t)
	r.must(&pb.ArchiveChange{Add: []*pb.ArchivedRun{{Name: "c"}, {Name: "a"}, {Name: "b"}}})
	r.must(&pb.ArchiveChange{Add: []*pb.ArchivedRun{{Name: "c", Meta: []byte("new")}}, Remove: []string{"b", "missing"}})
	if runs := reload(t, snapshotOf(r.m)).Archived(); len(runs) != 2 || runs[0].Name != "a" || string(runs[1].Meta) != "new" {
		t.Error(runs)
	}
}
