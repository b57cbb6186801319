package datagram

import "github.com/driftproof/driftproof/internal/net/wire"

// An append that is too large for one request is cut into pieces, which go in requests with consecutive numbers. Two high bits of
// a request's size say that its appends begin in the request before, and that they go on in the next. Only the last names the slot,
// so the door holds the append once it has all pieces. If any is lost, the client sends them all again.
const (
	// MaxSpanning bounds such an append.
	MaxSpanning = 8 << 10

	isContinued, continues = 1 << 14, 1 << 15
)

// AddPiece fills an empty request with as much as fits of an item, from an offset on. It returns the offset of the next piece.
func (a *Appends) AddPiece(item []byte, from int, slot wire.WindowSlot) (next int) {
	if next = min(from+MaxAppends, len(item)); from > 0 {
		a.flags |= isContinued
	}
	if a.Add(item[from:next], slot); next < len(item) {
		a.flags, a.slots = a.flags|continues, 0
	}
	return next
}

// IsPiece reports whether the request's appends are not whole.
func (a *Arrival) IsPiece() bool { return a.flags != 0 }

// Pieces are those of one append that have come so far.
type Pieces struct {
	bytes []byte
	last  uint32 // the number of the latest
}

// Join takes a piece, and returns what is to be kept for the next: p, which may be nil, or others. The request's appends
// are then whole, or else empty. Without the piece before, a piece is dropped.
func (p *Pieces) Join(a *Arrival) *Pieces {
	piece, flags := a.Appends, a.flags
	a.Appends, a.flags = nil, 0
	if flags&isContinued == 0 {
		p = new(Pieces)
	} else if p == nil || p.last+1 != a.Number || len(p.bytes) >= MaxSpanning {
		return nil
	}
	if p.bytes, p.last = append(p.bytes, piece...), a.Number; flags&continues != 0 {
		return p
	}
	a.Appends, p.bytes = p.bytes, nil
	return nil
}
