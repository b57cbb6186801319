package datagram

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

var (
	session     = &pb.Session{Secret: 1 << 63, Opened: 5}
	pathRenewal = &pb.Request{ByDatagram: true, Body: &pb.Request_Renew{Renew: &pb.RenewRequest{Session: session, Number: 7, Heard: 6, Have: 9, ClockMs: 11, Flushing: true}}}
)

func acquire(shard string) *pb.Request {
	return &pb.Request{Body: &pb.Request_Acquire{Acquire: &pb.AcquireRequest{Session: session, Shards: []string{shard}}}}
}

func TestARenewalSharesAPacketWithAppends(t *testing.T) {
	door := newDoor(NewSecret())
	client, atDoor := bothEnds(door, offerAt(door))
	var a Appends
	if !a.Add([]byte("first"), 1) || !a.AddCall(3, pathRenewal) || !a.Add([]byte("second"), 2) || a.AddCall(4, acquire("a")) {
		t.Fatal("the renewal must fit, and a call that needs a full reply must not")
	}
	got, _ := atDoor.OpenAppends(client.SealAppends(&a))
	if calls, probe := got.Calls(nil); string(got.Appends) != "firstsecond" || probe || len(calls) != 1 || calls[0].ID != 3 || !proto.Equal(calls[0].Request, pathRenewal) {
		t.Fatalf("the door got %q and %v", got.Appends, calls)
	}
}

func TestAPathCarriesOnlyTheSmallCallsOfSessions(t *testing.T) {
	for r, want := range map[*pb.Request]bool{
		pathRenewal: true, acquire("a"): true, acquire(strings.Repeat("a", MaxSize)): false,
		{Body: &pb.Request_Changes{Changes: &pb.ChangesRequest{Session: session, WaitMs: 1}}}: false,
		{Body: &pb.Request_Status{}}: false,
	} {
		if Carries(r) != want || want && !new(Appends).AddCall(1, r) {
			t.Errorf("%v: Carries is not %v", r, want)
		}
	}
}

func TestAResponseKeepsTheChangesThatFit(t *testing.T) {
	for room := 20; room < MaxSize; room++ {
		var got pb.Response
		fitted := Fit(confirmation(200), room)
		if len(fitted) > room || wire.ParseMessage(fitted, &got) != nil || room > 100 && len(fitted) < room*3/4-20 {
			t.Fatalf("%d bytes with %d changes in a room of %d", len(fitted), len(got.GetUpdate().GetChanges()), room)
		}
	}
}

func FuzzCalls(f *testing.F) {
	for _, r := range []*pb.Request{pathRenewal, acquire("a"), {KeyId: 1, Body: acquire("a").GetBody()}} {
		var a Appends
		a.AddCall(1, r)
		f.Add(a.frames)
	}
	f.Fuzz(func(t *testing.T, frames []byte) {
		calls, _ := (&Arrival{Frames: frames}).Calls(nil)
		for _, call := range calls {
			if SessionOf(call.Request) == 0 || !proto.Equal(call.Request, &pb.Request{Body: call.Request.GetBody(), ByDatagram: call.Request.GetByDatagram()}) {
				t.Fatalf("a path carried %v", call.Request)
			}
		}
	})
}
