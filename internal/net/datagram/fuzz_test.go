package datagram

import (
	"bytes"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// FuzzDatagram gives both ends the input as it is, which neither may accept, and then sealed, so that it reaches the parsers.
func FuzzDatagram(f *testing.F) {
	door := newDoor(NewSecret())
	p := issue(door)
	stranger := issue(newDoor(NewSecret()))
	f.Add(stranger.sealRequest(renewal), confirmation(1))
	f.Add(wire.AppendMessage(renewalOf(renewal).head(), renewal), confirmation(40))
	f.Fuzz(func(t *testing.T, request, response []byte) {
		header := append([]byte{version}, p.ticket[:]...)
		for _, forged := range [][]byte{request, append(bytes.Clone(header), request...)} {
			if _, err := door.Open(forged); err == nil {
				t.Fatal("a door took a datagram that was not sealed")
			}
			if _, _, err := p.openReply(forged); err == nil {
				t.Fatal("a client took a datagram that was not sealed")
			}
		}
		packet := p.cipher.Seal(header, nil, request, toDoor)
		r, err := door.Open(packet)
		if err != nil {
			return
		}
		reply := r.Reply(response)
		if len(reply) > min(amplification*len(packet), MaxSize) {
			t.Fatalf("a reply of %d bytes to a request of %d", len(reply), len(packet))
		}
		if about, _, _ := p.openReply(reply); reply != nil && about != renewalOf(r.Renew) {
			t.Fatalf("the reply is about %v, want %v", about, renewalOf(r.Renew))
		}
	})
}
