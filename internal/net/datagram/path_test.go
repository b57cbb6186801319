package datagram

import (
	"bytes"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

var permit = Permit{Binding: 0x0102030405060708, Founding: 9}

func offerAt(door *Issuer) offer {
	coded, _ := door.Refresh(nil, keyID, &permit, 0)
	var r pb.Response
	s := NewSender(Config{})
	s.SetPass(must(&r, wire.ParseMessage(coded, &r)).GetPass())
	return newOffer(s.permitted, s.key(), 1)
}

func bothEnds(door *Issuer, o offer) (client, atDoor *Path) {
	end, opened, err := must(door.Opening(o.packet())).Accept(NewKey(), 5)
	return new(must(o.finish(must(opened, err)))), &end
}

func sealed(client *Path, items ...string) []byte {
	var a Appends
	for i, item := range items {
		a.Add([]byte(item), wire.WindowSlot(1+i))
	}
	return client.SealAppends(&a)
}

func TestAPathOpensAtAnyDoorAndCarriesBothWays(t *testing.T) {
	secret := NewSecret()
	o, other := offerAt(newDoor(secret)), newDoor(secret, NewSecret())
	if got := must(other.Opening(o.packet())); got.Permit != permit || got.Ticket.KeyID() != keyID || got.Number != 1 {
		t.Fatalf("the door read %+v", got)
	}
	if bytes.Contains(o.packet(), le.AppendUint64(nil, uint64(permit.Binding))) {
		t.Error("the client can read its binding")
	}
	client, door := bothEnds(other, o)
	request := sealed(client, "first", "second")
	if handle, _ := HandleOf(request); handle != 5 || bytes.Contains(request, []byte("first")) || len(request) != 2*answerSize {
		t.Fatalf("the request is %q", request)
	}
	if a, ok := door.OpenAppends(request); !ok || string(a.Appends) != "firstsecond" || a.Slots != 0b110 || a.Number != 1 || !a.Newest {
		t.Fatalf("the door got %+v", a)
	}

	reply := AppendFrame(BeginReply(nil), wire.TypeCredit, wire.Credit{Mark: 1}.AppendTo)
	reply = AppendFrame(reply, wire.TypeHeld, func(b []byte) []byte { return wire.AppendHeld(b, 1<<40) })
	if reply = door.SealReply(AppendFrame(reply, wire.TypeAcks, wire.Ack{}.AppendTo), 1, 0b100); len(reply) > answerSize {
		t.Errorf("one answer takes %d bytes, so a door would not send it", len(reply))
	}
	r, _ := client.OpenReply(reply)
	if kind, _, _ := r.NextFrame(); r.Highest != 1 || r.Held != 0b100 || kind != wire.TypeCredit {
		t.Fatalf("the client got %+v", r)
	}
}

func TestNoRequestIsTakenTwiceOrAnywhereElse(t *testing.T) {
	issuer := newDoor(NewSecret())
	o := offerAt(issuer)
	client, door := bothEnds(issuer, o)
	_, replayedOpening := bothEnds(issuer, o)
	var requests [][]byte
	for range 100 {
		requests = append(requests, sealed(client, "event"))
	}
	for _, step := range []struct {
		request       int
		taken, newest bool
	}{{1, true, true}, {1, false, false}, {0, true, false}, {0, false, false}, {99, true, true}, {1, false, false}, {2, false, false}, {36, true, false}} {
		if a, taken := door.OpenAppends(bytes.Clone(requests[step.request])); taken != step.taken || a.Newest != step.newest {
			t.Errorf("%+v: taken %v, newest %v", step, taken, a.Newest)
		}
	}
	if _, taken := replayedOpening.OpenAppends(requests[50]); taken {
		t.Error("a copy of the opening made a path that takes old requests")
	}
}

func TestNothingChangedOpensAPathOrGoesOnOne(t *testing.T) {
	issuer := newDoor(NewSecret())
	o := offerAt(issuer)
	client, door := bothEnds(issuer, o)
	_, opened, _ := must(issuer.Opening(o.packet())).Accept(NewKey(), 0)
	refused := func(packet []byte) {
		_, openingErr := issuer.Opening(packet)
		_, openedErr := o.finish(packet)
		_, atDoor := door.OpenAppends(bytes.Clone(packet))
		_, atClient := client.OpenReply(bytes.Clone(packet))
		if openingErr == nil || openedErr == nil || atDoor || atClient {
			t.Fatalf("%x was taken", packet)
		}
	}
	for _, packet := range [][]byte{o.packet(), opened, sealed(client, "event"), door.SealReply(BeginReply(nil), 0, 0)} {
		for i := range packet {
			refused(packet[:i])
			changed := bytes.Clone(packet)
			changed[i] ^= 1
			refused(changed)
		}
	}
	reader := issue(issuer)
	reader.permit = o.pass.permit
	refused(newOffer(reader, NewKey(), 1).packet())
}

// FuzzPath gives both ends the input as it is, which neither may accept, and then sealed, so that it reaches the parsers.
func FuzzPath(f *testing.F) {
	issuer, key := newDoor(NewSecret()), NewKey()
	o := offerAt(issuer)
	client, door := bothEnds(issuer, o)
	f.Add([]byte{2, 0, 0, 0, 1, 0, 'e'})
	f.Add(AppendFrame(make([]byte, 8), wire.TypeAcks, wire.Ack{}.AppendTo))
	f.Fuzz(func(t *testing.T, input []byte) {
		_, err := issuer.Opening(input)
		_, atDoor := door.OpenAppends(bytes.Clone(input))
		if _, atClient := client.OpenReply(bytes.Clone(input)); err == nil || atDoor || atClient {
			t.Fatal("a datagram was taken that was not sealed")
		}
		if a, ok := door.OpenAppends(client.seal(append([]byte{firstOfAppends, requestHead - 1: 0}, input...), requestHead)); ok && !bytes.HasPrefix(input[6:], a.Appends) {
			t.Fatalf("the door read %x", a.Appends)
		}
		r, _ := client.OpenReply(door.seal(append([]byte{firstOfAnswers, replyHead - 1: 0}, input...), replyHead))
		for _, body, ok := r.NextFrame(); ok; _, body, ok = r.NextFrame() {
			if !bytes.Contains(input, body) {
				t.Fatalf("the client read %x", body)
			}
		}
		packet := offer{pass: o.pass, bytes: input}.packet()
		if _, opened, _ := must(issuer.Opening(packet)).Accept(key, 0); len(opened) > len(packet) {
			t.Fatal("the answer is larger than the opening")
		}
	})
}
