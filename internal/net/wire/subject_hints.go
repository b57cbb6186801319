package wire

import "bytes"

// SubjectHints has the low bytes of the SubjectHash of each event of a bundle that has a subject. A door makes them while the events
// are at hand, so that a node can tell which of its newest bundles to unpack for a subject.
type SubjectHints []byte

// With so many bytes, a lookup unpacks a bundle in vain in about one window of five.
const hintSize = 3

// SubjectHint is what SubjectHints have of a subject.
type SubjectHint [hintSize]byte

// HintOf returns a subject's hint.
func HintOf(subject []byte) SubjectHint {
	hash := SubjectHash(subject)
	return SubjectHint{byte(hash), byte(hash >> 8), byte(hash >> 16)}
}

// MayHave reports whether the bundle may have an event of a subject.
func (h SubjectHints) MayHave(hint SubjectHint) bool { return bytes.Contains(h, hint[:]) }

func (b *Bundle) cutHints() bool {
	if b.layout&layoutHints == 0 {
		return true
	}
	end := len(b.block) - 4
	if end < 0 || int(le.Uint32(b.block[end:])) > end {
		return false
	}
	start := end - int(le.Uint32(b.block[end:]))
	b.block, b.Hints = b.block[:start], b.block[start:end]
	return true
}
