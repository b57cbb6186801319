// Package varint writes and reads rows of numbers, as the log, runs, peers' messages and snapshots hold them.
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
	if len(r.Rest) > 0 && r.Rest[0] < 0x80 { // most numbers in a run are this small
		v := r.Rest[0]
		r.Rest = r.Rest[1:]
		return uint64(v)
	}
	v, n := binary.Uvarint(r.Rest)
	if n <= 0 {
		r.Rest, r.Bad = nil, true
		return 0
	}
	r.Rest = r.Rest[n:]
	return v
}

// Fill takes a row of numbers, more quickly than Next would.
func (r *Reader) Fill(numbers []uint64) {
	rest, at := r.Rest, 0
	for i := range numbers {
		word := uint64(0x80808080)
		if at+4 <= len(rest) {
			word = uint64(binary.LittleEndian.Uint32(rest[at:]))
		}
		switch low := word&0x7f | word&0x7f00>>1; {
		case word&0x80 == 0:
			numbers[i], at = word&0x7f, at+1
		case word&0x8000 == 0:
			numbers[i], at = low, at+2
		case word&0x800000 == 0:
			numbers[i], at = low|word&0x7f0000>>2, at+3
		case word&0x80000000 == 0:
			numbers[i], at = low|word&0x7f0000>>2|word&0x7f000000>>3, at+4
		default:
			r.Rest = rest[at:]
			numbers[i] = r.Next()
			rest, at = r.Rest, 0
		}
	}
	r.Rest = rest[at:]
}

// Signed takes a number that binary.AppendVarint wrote.
func (r *Reader) Signed() int64 { return Unzigzag(r.Next()) }

// Unzigzag returns the signed number that binary.AppendVarint wrote as v.
func Unzigzag(v uint64) int64 { return int64(v>>1) ^ -int64(v&1) }

// Uint32 takes four bytes, the lowest first.
func (r *Reader) Uint32() uint32 {
	if b := r.Bytes(4); b != nil {
		return binary.LittleEndian.Uint32(b)
	}
	return 0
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
