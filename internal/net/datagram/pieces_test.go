package datagram

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// FuzzPieces sends two items in pieces, and delivers those that the input picks, in its order. An item is held only if it came whole.
func FuzzPieces(f *testing.F) {
	issuer := newDoor(NewSecret())
	o := offerAt(issuer)
	for _, order := range [][]byte{{0, 1, 2, 3, 4, 5}, {0, 2, 3, 4, 5}, {0, 1, 5}, {0, 4, 5}, {1, 0, 2}, {3, 1, 2}} {
		f.Add(uint16(2*MaxAppends), order)
	}
	f.Add(uint16(MaxSpanning-1), []byte{0, 1, 2, 3, 4, 5, 6, 7})
	f.Add(uint16(MaxAppends-1), []byte{0, 1})
	f.Fuzz(func(t *testing.T, size uint16, order []byte) {
		client, door := bothEnds(issuer, o)
		var items [2][]byte
		var packets [][]byte
		for i := range items {
			items[i] = make([]byte, 1+size%MaxSpanning)
			_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(items[i])
			for from := 0; from < len(items[i]); {
				var a Appends
				from = a.AddPiece(items[i], from, wire.WindowSlot(1+i))
				packets = append(packets, bytes.Clone(client.SealAppends(&a)))
			}
		}
		var pieces *Pieces
		var taken []byte
		for _, at := range order {
			at %= byte(len(packets))
			a, ok := door.OpenAppends(bytes.Clone(packets[at]))
			if !ok {
				continue // a repeat
			}
			if taken = append(taken, at); a.IsPiece() {
				pieces = pieces.Join(&a)
			}
			each := len(packets) / len(items)
			item, whole := int(at)/each, (int(at)+1)%each == 0 && len(taken) >= each
			for i := 0; whole && i < each; i++ {
				whole = taken[len(taken)-1-i] == at-byte(i)
			}
			if whole != (len(a.Appends) > 0) || whole && (!slices.Equal(a.Appends, items[item]) || a.Slots != wire.WindowSlot(1+item).Bit()) {
				t.Fatalf("after the pieces %v of %d, the door has %d bytes in the slots %b", taken, len(packets), len(a.Appends), a.Slots)
			}
		}
	})
}

func TestADoorJoinsNoEndlessAppend(t *testing.T) {
	var pieces *Pieces
	for number := range uint32(100) {
		a := Arrival{Appends: make([]byte, MaxAppends), Number: number, flags: continues | isContinued*uint16(min(number, 1))}
		if pieces = pieces.Join(&a); pieces != nil && len(pieces.bytes) > MaxSpanning+MaxAppends {
			t.Fatalf("it keeps %d bytes", len(pieces.bytes))
		}
	}
}
