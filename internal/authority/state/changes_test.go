package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestUnappliedRefusalsAreBoundedAndHoldUpNobodyElse(t *testing.T) {
	r := newRigOfVersion4(t)
	bad := slices.Repeat([]string{strings.Repeat("\x7f", wire.MaxNameBytes)}, wire.MaxShardsPerCall)
	var sessions []*pb.Session
	open := func() *pb.Session {
		s := r.must(&pb.OpenSessionRequest{Secret: uint64(len(sessions) + 1), LeaseMs: 10_000}).GetUpdate().GetSession()
		sessions = append(sessions, s)
		return s
	}
	acquire := func(s *pb.Session, counter uint64, names []string) *pb.Response {
		return r.do(request(&pb.AcquireRequest{Session: s, Counter: counter, Shards: names, Wait: true}))[0]
	}
	for range 20 {
		s := open()
		for counter := uint64(1); ; counter++ {
			response := acquire(s, counter, bad)
			if size := proto.Size(response); size > 4<<20 || counter > 3 {
				t.Fatalf("request %d of a session was taken, with an answer of %d bytes", counter, size)
			} else if response.GetError().GetCode() == pb.Code_CODE_UNAVAILABLE {
				break
			}
		}
	}
	snapshot := snapshotOf(r.m)
	if len(snapshot) > maxRefusedPerKey+maxRefusedPerSession {
		t.Errorf("the state takes %d MiB", len(snapshot)>>20)
	}
	r.m = reload(t, snapshot)
	if e := acquire(open(), 1, []string{"a", "a", "a"}).GetError(); e.GetCode() != pb.Code_CODE_UNAVAILABLE {
		t.Errorf("queuing twice for one shard gave %v", e)
	}
	if e := acquire(open(), 1, []string{"a"}).GetError(); e != nil {
		t.Errorf("a sound request gave %v", e)
	}
	keyed, key := &rig{tb: t, m: reload(t, snapshot), index: r.index}, adminKey("other", "")
	keyed.must(key)
	keyed.as(1, key, &pb.OpenSessionRequest{Secret: 1000, LeaseMs: 10_000})
	if code := keyed.as(1, key, &pb.AcquireRequest{Session: keyed.out.Responses[0].GetUpdate().GetSession(), Counter: 1, Shards: bad[:1]}); code != accepted {
		t.Errorf("another key's mistake gave %v", code)
	}
	for i, s := range sessions {
		if i%2 == 0 {
			r.must(&pb.CloseSessionRequest{Session: s})
		} else {
			r.must(&pb.RenewRequest{Session: s, Number: 1, Have: 1 << 30})
		}
	}
	if e := acquire(open(), 1, bad[:1]).GetError(); e != nil || r.m.refused[0] > 4<<10 {
		t.Errorf("once they are applied, %d bytes count, and a mistake gave %v", r.m.refused[0], e)
	}
}

func TestRefusalsOfFullQueuesAreBoundedToo(t *testing.T) {
	r := newRigOfVersion4(t)
	s := r.must(&pb.OpenSessionRequest{Secret: 1, LeaseMs: 10_000}).GetUpdate().GetSession()
	counter := uint64(0)
	acquire := func(part int) *pb.Error {
		names := make([]string, wire.MaxShardsPerCall)
		for i := range names {
			names[i] = fmt.Sprintf("%0200d-%d", part, i)
		}
		counter++
		return r.do(request(&pb.AcquireRequest{Session: s, Counter: counter, Shards: names, Wait: true}))[0].GetError()
	}
	const parts = maxWaitsPerSession / wire.MaxShardsPerCall
	for call := range 2*parts + 1 { // it holds each shard and queues for it, and holds one part more
		if e := acquire(call / 2); e != nil {
			t.Fatal(e)
		}
	}
	for e := (*pb.Error)(nil); e == nil; {
		e = acquire(parts)
	}
	if r.m.refused[0] > 2*maxRefusedPerSession {
		t.Errorf("the refusals take %d MiB", r.m.refused[0]>>20)
	}
}
