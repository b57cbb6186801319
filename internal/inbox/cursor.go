package inbox

import (
	"bytes"
	"hash/fnv"
	"strconv"
	"strings"
)

// Cursor is how far a block has read its partition. All four clients write it in one form, and operators give it to `pool seek`.
type Cursor struct {
	// Handled is the number of the last event that was handled.
	Handled uint64
	// Suffix follows that number. It is empty, one of the two constants, or what SuffixOf gives.
	Suffix string
}

const (
	// SkipsTrimmed has the reader go on without the events that were trimmed.
	SkipsTrimmed = "+"
	// PastEnd notes that the number has been past the end of its partition.
	PastEnd = "!"
)

// ParseCursor reports whether a block's cursor has the form of an inbox's. One that is empty stands before the first event.
// Servers ask that of thousands of cursors while appends wait.
func ParseCursor(text []byte) (Cursor, bool) {
	trimmed := bytes.TrimSpace(text)
	suffix := bytes.TrimLeft(trimmed, "0123456789")
	digits := trimmed[:len(trimmed)-len(suffix)]
	sum, names := bytes.CutPrefix(suffix, []byte(" "))
	if names = names && len(bytes.TrimLeft(sum, "0123456789abcdef")) == 0; len(digits) == 0 || len(digits) > 15 ||
		!names && len(suffix) > 0 && string(suffix) != SkipsTrimmed && string(suffix) != PastEnd {
		return Cursor{}, len(text) == 0
	}
	handled, _ := strconv.ParseUint(string(digits), 10, 64) // its form was checked
	return Cursor{handled, string(suffix)}, true
}

// SumOf returns the checksum by which cursors name an inbox.
func SumOf(inbox string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(inbox))
	return hash.Sum64()
}

// SuffixOf returns the suffix that names an inbox.
func SuffixOf(inbox string) string { return " " + strconv.FormatUint(SumOf(inbox), 16) }

// Names reports whether the cursor says which inbox it belongs to.
func (c Cursor) Names() bool { return len(c.Suffix) > 1 }

// Sum returns the checksum of that inbox's name, or 0.
func (c Cursor) Sum() uint64 {
	sum, _ := strconv.ParseUint(strings.TrimPrefix(c.Suffix, " "), 16, 64) // a sum that is too long names no inbox
	return sum
}

// Snapshot is the latest of a worker's state. It is whole if its stream keeps all its parts. Only a stream's first is named before that.
type Snapshot struct {
	// First and Last are the numbers of its parts, and At is the block's cursor that the state stands at.
	First, Last uint64
	At          Cursor
}

// MayBeSnapshotCursor is quick enough to ask of every append.
func MayBeSnapshotCursor(text []byte) bool {
	return len(text) > 0 && bytes.Count(text, []byte(" ")) == 3
}

// ParseSnapshotCursor reports whether a cursor is that of a stream of snapshots, which has the three with a space between each.
func ParseSnapshotCursor(text []byte) (s Snapshot, ok bool) {
	if !MayBeSnapshotCursor(text) {
		return s, false
	}
	fields := strings.SplitN(string(text), " ", 3)
	first, badFirst := strconv.ParseUint(fields[0], 10, 63)
	last, badLast := strconv.ParseUint(fields[1], 10, 63)
	at, _ := ParseCursor([]byte(fields[2]))
	return Snapshot{first, last, at}, badFirst == nil && badLast == nil && 0 < first && first <= last && at.Names()
}
