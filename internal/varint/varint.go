// Package varint writes and reads rows of unsigned numbers, as the log, peers' messages and snapshots hold them.
package varint

import "encoding/binary"

// Append adds the numbers to b.
func Append(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// Reader reads until something is malformed or missing, and gives zeros from then on. So a parser
// need look at Bad only at its end, and before it trusts a count.
type Reader struct {
	Rest []byte
	Bad  bool
}

// Next takes a number.
func (r *Reader) Next() uint64 {
	v, n := binary.Uvarint(r.Rest)
	if n <= 0 {
		r.Rest, r.Bad = nil, true
		return 0
	}
	r.Rest = r.Rest[n:]
	return v
}

// Bytes takes n bytes without copying them, or nil if n is zero.
func (r *Reader) Bytes(n uint64) (b []byte) {
	if n > uint64(len(r.Rest)) {
		r.Rest, r.Bad = nil, true
	} else if n > 0 {
		b, r.Rest = r.Rest[:n:n], r.Rest[n:]
	}
	return b
}
