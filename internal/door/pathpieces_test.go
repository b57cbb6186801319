package door

import (
	"bytes"
	"testing"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
)

// pieces returns the requests of one append of this event, in slot 3.
func (r *pathRig) pieces(event []byte) (packets [][]byte) {
	head := wire.Append{Secret: 1, Token: 1, Seq: 1, Count: 1, Size: wire.CodedSize([][]byte{event})}
	item := wire.AppendEvent(wire.AppendTagged(nil, wire.WindowSlot(3).Tag(), &head), event)
	for from := 0; from < len(item); {
		var a datagram.Appends
		from = a.AddPiece(item, from, 3)
		packets = append(packets, bytes.Clone(r.link.SealAppends(&a)))
	}
	return packets
}

func TestAnAppendThatSpansDatagramsIsHeldOnlyOnceAllHaveCome(t *testing.T) {
	r, _ := newPathRig(t)
	event := bytes.Repeat([]byte("seven b"), 400)
	lossy := r.pieces(event)
	r.arrive(lossy[0], 1)
	r.arrive(lossy[2], 1)
	r.arrive(r.request(0), 1)
	r.expectReply(1, 0)

	for _, packet := range r.pieces(event) {
		r.arrive(packet, 1)
	}
	r.arrive(r.request(0), 1)
	r.expectReply(1, 1<<3)
	var b wire.Bundle
	if err := b.Parse((<-r.servers[0].Bundles).Body); err != nil || !bytes.Equal(must(b.Events(nil)), wire.AppendEvent(nil, event)) {
		t.Errorf("the leader got other bytes: %v", err)
	}
}

func TestADoorKeepsThePiecesOfOnlyTheLatestAppends(t *testing.T) {
	r, _ := newPathRig(t)
	first, _ := r.door.paths.byHandle[0].OpenAppends(r.pieces(make([]byte, 2000))[0])
	paths := make([]path, maxJoining+1)
	for i := range paths {
		r.door.paths.joining.join(&paths[i], new(first))
	}
	if paths[0].pieces.Load() != nil || paths[1].pieces.Load() == nil {
		t.Error("it should have dropped just the oldest")
	}
}
