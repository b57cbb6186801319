package datagram

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"os"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

var update = flag.Bool("update", false, "write the recorded datagrams again")

const recordedDatagrams = "../../../clients/conformance/testdata/datagrams.json"

// recording has all that one path carries. Bytes are in base64.
type recording struct {
	Ticket, Key, Permit, Private, Public []byte
	Number                               uint32
	Opening, Opened, PathKey             []byte
	Requests                             []recordedRequest
	Replies                              []recordedReply
}

type recordedRequest struct {
	Slots           wire.WindowSlots
	Appends, Packet []byte
}

type recordedReply struct {
	Highest        uint32
	Held           wire.WindowSlots
	Frames, Packet []byte
}

// sealedAlike seals as a pass does, but with a nonce of zeros.
func sealedAlike(key, head, plain, covered []byte) []byte {
	nonce := make([]byte, 12)
	return must(cipher.NewGCM(must(aes.NewCipher(key)))).Seal(slices.Concat(head, nonce), nonce, plain, covered)
}

// The Java client's tests check the same file, so a change of a format fails there too until the client follows.
func TestRecordedDatagramsAreThoseOfToday(t *testing.T) {
	door := newDoor(bytes.Repeat([]byte("s"), 26))
	secret, ticket := door.leaders(), Ticket{31: 1}
	le.PutUint64(ticket[:], secret.id)
	own, doors := must(ecdh.X25519().NewPrivateKey(bytes.Repeat([]byte{1}, 32))), must(ecdh.X25519().NewPrivateKey(bytes.Repeat([]byte{2}, 32)))
	r := recording{Ticket: ticket[:], Key: secret.derive(ticket[:]), Private: own.Bytes(), Public: own.PublicKey().Bytes(), Number: 258,
		Permit: sealedAlike(secret.derive(append(ticket[:], "permit"...)), nil, make([]byte, 16), nil)}
	o := newOffer(must(newPass(r.Ticket, r.Key)), own, r.Number)

	head := slices.Concat([]byte{firstOfOpening}, r.Ticket, r.Permit)
	r.Opening = sealedAlike(r.Key, head, slices.Concat(o.bytes, make([]byte, MaxSize-openingHead-sealSize-offerSize)), head)
	if got := must(door.Opening(r.Opening)); !bytes.Equal(got.offer, o.bytes) {
		t.Fatalf("the door read the offer %x", got.offer)
	}
	opened := slices.Concat(le.AppendUint32(le.AppendUint32(nil, r.Number), 1<<16+5), doors.PublicKey().Bytes(), make([]byte, 16))
	r.Opened = sealedAlike(r.Key, []byte{firstOfOpened}, opened, append([]byte{firstOfOpened}, o.bytes...))
	client, atDoor := must(o.finish(r.Opened)), must(o.pass.path(doors, r.Public, o.bytes, opened))
	r.PathKey = must(hkdf.Key(sha256.New, must(own.ECDH(doors.PublicKey())), r.Key, "driftproof path"+string(o.bytes)+string(opened), 16))

	for i, shape := range []struct{ appends, size int }{{0, 0}, {1, 1}, {1, 230}, {3, 20}, {12, 5}, {1, MaxAppends}} {
		var a Appends
		for n := range shape.appends {
			a.Add(bytes.Repeat([]byte{byte('a' + n)}, shape.size), wire.WindowSlot(wire.LastWindowSlot-2*n))
		}
		request := recordedRequest{Slots: a.slots, Appends: append([]byte{}, a.packet[requestStart:][:a.size]...)}
		request.Packet = bytes.Clone(client.SealAppends(&a))
		reply := recordedReply{Highest: uint32(i + 1), Held: request.Slots, Frames: request.Appends}
		reply.Packet = atDoor.SealReply(append(BeginReply(nil), reply.Frames...), reply.Highest, reply.Held)
		r.Requests, r.Replies = append(r.Requests, request), append(r.Replies, reply)
	}
	want := append(must(json.MarshalIndent(r, "", " ")), '\n')
	if *update {
		if err := os.WriteFile(recordedDatagrams, want, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(recordedDatagrams); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("%s is out of date (%v): run this test with -update, and then the Java client's tests", recordedDatagrams, err)
	}
}
