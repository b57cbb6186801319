package datagram

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

const keyID = 7

var renewal = &pb.RenewRequest{Session: &pb.Session{Secret: 0x1122334455667788, Opened: 9}, Number: 4, Heard: 3}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// newDoor returns a door that has had these leaders.
func newDoor(secrets ...[]byte) *Issuer {
	i := new(Issuer)
	for _, s := range secrets {
		i.Learn(s, true)
	}
	return i
}

func issue(i *Issuer) *pass {
	coded, _ := i.Refresh(nil, keyID, nil, 0)
	var r pb.Response
	given := must(&r, wire.ParseMessage(coded, &r)).GetPass()
	return must(newPass(given.GetTicket(), given.GetKey()))
}

func confirmation(changes int) []byte {
	u := &pb.SessionUpdate{Session: renewal.GetSession(), Version: uint64(changes), HoldMs: 9000}
	for n := range uint64(changes) {
		u.Changes = append(u.Changes, &pb.Change{Version: n + 1, Kind: pb.Change_KIND_GRANTED, Shard: "scans/1234567", Token: 1 << 50})
	}
	return wire.AppendMessage(nil, &pb.Response{Body: &pb.Response_Update{Update: u}})
}

func TestAPassIsGoodAtAnotherDoorAndUnderTheNextLeader(t *testing.T) {
	old, next := NewSecret(), NewSecret()
	p := issue(newDoor(old))
	packet := p.sealRequest(renewal)
	if bytes.Contains(packet, le.AppendUint64(nil, renewal.GetSession().GetSecret())) {
		t.Error("the session's secret is in the clear")
	}
	r := must(newDoor(old, next).Open(packet))
	if r.Ticket.KeyID() != keyID || !proto.Equal(r.Renew, renewal) {
		t.Fatalf("the door got %v under key %d", r.Renew, r.Ticket.KeyID())
	}
	about, response, err := p.openReply(r.Reply(confirmation(1)))
	if err != nil || about != renewalOf(renewal) || response.GetUpdate().GetHoldMs() != 9000 || len(response.GetUpdate().GetChanges()) != 1 {
		t.Fatalf("the client got %v about %v: %v", response, about, err)
	}
	fresh := must(newPass(response.GetPass().GetTicket(), response.GetPass().GetKey()))
	if _, err := newDoor(next).Open(fresh.sealRequest(renewal)); err != nil {
		t.Errorf("a door that knows only the new leader refuses the new pass: %v", err)
	}
}

func TestOnlyWholeDatagramsFromTheOtherEndAreTaken(t *testing.T) {
	door := newDoor(NewSecret())
	p := issue(door)
	request := p.sealRequest(renewal)
	reply := must(door.Open(request)).Reply(confirmation(0))
	refused := func(what string, packet []byte) {
		_, atDoor := door.Open(packet)
		_, _, atClient := p.openReply(packet)
		if atDoor == nil || atClient == nil {
			t.Fatalf("%s was taken: %v, %v", what, atDoor, atClient)
		}
	}
	for _, packet := range [][]byte{request, reply} {
		for i := range packet {
			refused("a short datagram", packet[:i])
			changed := bytes.Clone(packet)
			changed[i] ^= 1
			refused("a changed datagram", changed)
		}
	}
	refused("a request turned into a reply", append([]byte{version}, request[1+ticketSize:]...))
	refused("another cluster's request", issue(newDoor(NewSecret())).sealRequest(renewal))
	refused("another client's reply", must(door.Open(issue(door).sealRequest(renewal))).Reply(confirmation(0)))
}

func TestALargeReplyKeepsItsVersionAndLosesItsChanges(t *testing.T) {
	door := newDoor(NewSecret())
	p := issue(door)
	request := p.sealRequest(renewal)
	reply := must(door.Open(request)).Reply(confirmation(100))
	_, response, err := p.openReply(reply)
	if u := response.GetUpdate(); err != nil || len(reply) > amplification*len(request) || u.GetVersion() != 100 || len(u.GetChanges()) > 0 {
		t.Fatalf("%d bytes were answered with %d: %v, %v", len(request), len(reply), response, err)
	}
}
