package door

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/testing/doortest"
)

// call returns the size of the packet.
func (r *pathRig) call(id uint64, req *pb.Request) int {
	var a datagram.Appends
	a.AddCall(id, req)
	packet := r.link.SealAppends(&a)
	r.arrive(packet, 1)
	return len(packet)
}

func (r *pathRig) expectFrame(want wire.Type) []byte {
	r.t.Helper()
	reply, _ := r.link.OpenReply((<-r.sent).Data)
	t, body, _ := reply.NextFrame()
	if t != want {
		r.t.Fatalf("a frame of type %d came in place of %d", t, want)
	}
	return body
}

func TestAPathCarriesRenewalsAndNotices(t *testing.T) {
	r, _ := newPathRig(t)
	leader := r.servers[0]
	r.call(9, doortest.Renewal(5, 1))
	entry, requests := leader.NextRenewals()
	if requests[0].GetByDatagram() {
		t.Error("the service would take the worker for one that cannot fetch its changes")
	}
	leader.Out.Send(wire.TypeNotices, wire.Notice{Secret: 5, Version: 1}.AppendTo)
	r.expectFrame(wire.TypeNotices)
	leader.Confirm(entry, requests)
	if id, _, _ := wire.SplitID(r.expectFrame(wire.TypeReply)); id != 9 {
		t.Errorf("call %d was answered", id)
	}
}

func TestAProbeOnAPathHearsOfTheLeaderOnlyIfItAsks(t *testing.T) {
	r, _ := newPathRig(t)
	r.arrive(r.request(0), 1)
	r.expectFrame(0)
	var a datagram.Appends
	a.AddProbe()
	if r.arrive(r.link.SealAppends(&a), 1); !wire.ParseProbed(r.expectFrame(wire.TypeProbed)).HasLeader {
		t.Error("the door has no leader")
	}
}

func TestAConfirmationHasOnlyTheChangesThatItsRenewalPaysFor(t *testing.T) {
	r, _ := newPathRig(t)
	sent := r.call(1, doortest.Renewal(5, 1))
	entry, _ := r.servers[0].NextRenewals()
	update := &pb.SessionUpdate{Version: 100}
	for version := range uint64(100) {
		update.Changes = append(update.Changes, &pb.Change{Version: 1 + version, Shard: "parcels"})
	}
	r.servers[0].Out.SendCall(wire.TypeResults, entry.Number, &pb.Responses{Responses: []*pb.Response{{Body: &pb.Response_Update{Update: update}}}})
	body := r.expectFrame(wire.TypeReply)[8:]
	var got pb.Response
	if must(0, wire.ParseMessage(body, &got)); len(body)+datagram.ReplyOverhead > sent || got.GetUpdate().GetVersion() != 100 || len(got.GetUpdate().GetChanges()) == 0 {
		t.Errorf("a renewal of %d bytes got %v", sent, &got)
	}
}

func TestAPathFollowsOnlySoManySessionsAndNoneOnceItIsGone(t *testing.T) {
	r, _ := newPathRig(t)
	for session := range uint64(2 * sessionsOfAPath) {
		r.call(1, doortest.Renewal(1+session, 1))
	}
	followed := func() int {
		r.door.sessions.mu.Lock()
		defer r.door.sessions.mu.Unlock()
		return len(r.door.sessions.paths)
	}
	before := followed()
	if r.door.expirePaths(1 << 40); before != sessionsOfAPath || followed() != 0 {
		t.Errorf("it followed %d, and then %d", before, followed())
	}
}
