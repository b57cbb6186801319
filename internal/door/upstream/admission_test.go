package upstream

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/testing/doortest"
)

func TestADoorThatRenewalsFillPutsThemOffAndHasNewWorkersWait(t *testing.T) {
	u, servers := start(t)
	answers := make(chan *pb.Response, 1)
	reply := func(coded []byte) {
		r := new(pb.Response)
		if err := wire.ParseMessage(coded, r); err != nil {
			t.Error(err)
		}
		answers <- r
	}
	renewAfter := func(number uint64) uint32 {
		u.Renewals.Add(nil, doortest.Renewal(1, number), reply)
		e, _ := servers[0].NextRenewals()
		servers[0].Out.SendCall(wire.TypeResults, e.Number, &pb.Responses{Responses: []*pb.Response{{Body: &pb.Response_Update{Update: &pb.SessionUpdate{HoldMs: 9000}}}}})
		return (<-answers).GetUpdate().GetRenewAfterMs()
	}
	if ms := renewAfter(1); ms != 0 || !u.TakesWorkers() {
		t.Errorf("a calm door asks for a renewal after %d ms, and takes workers: %v", ms, u.TakesWorkers())
	}
	u.OnSecond(1e-6, 0, true) // one renewal fills so small a door
	if ms := renewAfter(2); ms != 4500 {
		t.Errorf("a full door asks for a renewal after %d ms", ms)
	}
	u.Open(nil, &pb.Request{Body: &pb.Request_OpenSession{OpenSession: &pb.OpenSessionRequest{Secret: 2}}}, reply)
	if refusal := (<-answers).GetError(); refusal.GetCode() != pb.Code_CODE_UNAVAILABLE || refusal.GetRetryAfterMs() == 0 {
		t.Errorf("a new worker is told %v", refusal)
	}
	u.Open(nil, &pb.Request{Body: &pb.Request_CloseSession{CloseSession: &pb.CloseSessionRequest{}}}, reply)
	servers[0].Confirm(<-servers[0].Bundles, make([]*pb.Request, 1))
	if refusal := (<-answers).GetError(); refusal != nil {
		t.Errorf("a worker that leaves is told %v", refusal)
	}
}

func TestADoorHasNewWorkersWaitIfTheLeaderSaysThatAnotherIsFull(t *testing.T) {
	u, servers := start(t)
	servers[0].Out.Send(wire.TypeProbed, wire.LinkProbe{Full: true}.AppendTo)
	doortest.Until(t, "new workers wait", func() bool { return !u.TakesWorkers() })
	if u.OnSecond(1, 0, false); u.Full() || u.TakesWorkers() { // or the doors would keep each other closed
		t.Errorf("a second later it says that it is full itself: %v, and takes workers: %v", u.Full(), u.TakesWorkers())
	}
}
