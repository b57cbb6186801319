package inbox

import (
	"hash/fnv"
	"regexp"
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

var cursorForm = regexp.MustCompile(`^([0-9]{1,15})(|[+!]| [0-9a-f]+)$`)

// ParseCursor reports whether a block's cursor has the form of an inbox's. One that is empty stands before the first event.
func ParseCursor(text []byte) (Cursor, bool) {
	fields := cursorForm.FindStringSubmatch(strings.TrimSpace(string(text)))
	if fields == nil {
		return Cursor{}, len(text) == 0
	}
	handled, _ := strconv.ParseUint(fields[1], 10, 64) // its form was checked
	return Cursor{handled, fields[2]}, true
}

// SuffixOf returns the suffix that names an inbox, by a checksum.
func SuffixOf(inbox string) string {
	hash := fnv.New64a()
	hash.Write([]byte(inbox))
	return " " + strconv.FormatUint(hash.Sum64(), 16)
}

// Names reports whether the cursor says which inbox it belongs to.
func (c Cursor) Names() bool { return len(c.Suffix) > 1 }

var snapshotForm = regexp.MustCompile(`^[0-9]+ [0-9]+ ([0-9]+ [0-9a-f]+)$`)

// ParseSnapshotCursor returns where a worker's state stands, if the cursor is that of a stream of its snapshots. Such a one has the numbers of
// the latest snapshot's first and last part, and then the block's cursor.
func ParseSnapshotCursor(text []byte) (Cursor, bool) {
	if fields := snapshotForm.FindSubmatch(text); fields != nil {
		return ParseCursor(fields[1])
	}
	return Cursor{}, false
}
