package wire

import "math"

// ErasureMark stands for a cluster's latest erasure, or is 0. From version 5 a door tells it with the credit, and the client
// puts it on each append that it makes from then on. Such an append is younger than that erasure, and so has none of its events.
//
// It goes ahead of an item of an Appends frame, as: markTag u32, the mark u64.
type ErasureMark uint64

const (
	markTag = math.MaxUint32
	// MarkSize is what a mark adds to an item.
	MarkSize = 12
)

// MarkFor returns the mark of the erasure at an index. It differs between epochs, since a recovery can use an index again.
func MarkFor(epoch, index uint64) ErasureMark { return ErasureMark(max(Mix(epoch, index), 1)) }

// AppendTo appends nothing for 0.
func (m ErasureMark) AppendTo(b []byte) []byte {
	if m == 0 {
		return b
	}
	return le.AppendUint64(le.AppendUint32(b, markTag), uint64(m))
}

// MarkOf returns the mark of the item that b starts with.
func MarkOf(b []byte) ErasureMark {
	mark, _ := cutMark(b)
	return mark
}

func cutMark(b []byte) (_ ErasureMark, rest []byte) {
	if len(b) < MarkSize || le.Uint32(b) != markTag {
		return 0, b
	}
	return ErasureMark(le.Uint64(b[4:])), b[MarkSize:]
}
