package inbox

import (
	"encoding/binary"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// An Opening has a checksum for each of a named producer's early events, from its number 2 on. Two sources that are given one name
// often share a header, but seldom more. That of a publish begins with its first such event.
type Opening string

const (
	// lastOfOpening is as many as leave a Head within the size of a cursor.
	lastOfOpening, sumBytes = 16, 4
	// MaxOpeningBytes bounds an Opening.
	MaxOpeningBytes = (lastOfOpening - 1) * sumBytes
)

func openingOf(number uint64, messages []wire.Message) Opening {
	var sums []byte
	for n := max(number, 2); n <= lastOfOpening && n-number < uint64(len(messages)); n++ {
		sums = binary.LittleEndian.AppendUint32(sums, sum(messages[n-number]))
	}
	return Opening(sums)
}

func placeInOpening(number uint64) int { return int(min(max(number, 2), lastOfOpening+1)-2) * sumBytes }

// End returns the first number for which a producer's opening has no checksum.
func (o Opening) End() uint64 { return uint64(2 + len(o)/sumBytes) }

// With appends the part of a publish from a number on, unless an earlier publish came without its own.
func (o Opening) With(number uint64, part Opening) Opening {
	if len(o) != placeInOpening(number) || len(o)+len(part) > MaxOpeningBytes {
		return o
	}
	return o + part
}

// Mismatch returns the first number at which the part of a publish has another event, or 0.
func (o Opening) Mismatch(number uint64, part Opening) uint64 {
	for i, at := 0, placeInOpening(number); i < len(part) && at+i < len(o); i++ {
		if part[i] != o[at+i] {
			return o[:at+i].End()
		}
	}
	return 0
}
