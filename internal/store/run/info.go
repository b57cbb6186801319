package run

import (
	"cmp"
	"fmt"
)

// Extent is the stretch of log that a run covers: the indexes above After, through Through.
// Extents depend on the log alone, so any two in a cluster are either apart or nested.
type Extent struct {
	After, Through uint64
	// Level is 0 for a run sealed from the log, and one more than its parts' for a merged one.
	Level uint8
}

// Covers reports whether all of o lies in e.
func (e Extent) Covers(o Extent) bool { return e.After <= o.After && o.Through <= e.Through }

// Info identifies a run's contents. It is all in the name, so listing a folder opens no file.
type Info struct {
	Extent
	// Events does not count the trimmed ones that were left out.
	Events uint64
	Bytes  int64
	Sum    uint32
}

const nameFormat = "%012d-%012d-L%d-%de-%db-%08x"

// Name returns the run's name, without a file extension.
func (i Info) Name() string {
	return fmt.Sprintf(nameFormat, i.After, i.Through, i.Level, i.Events, i.Bytes, i.Sum)
}

// ParseName undoes Name.
func ParseName(name string) (i Info, ok bool) {
	_, err := fmt.Sscanf(name, "%d-%d-L%d-%de-%db-%x", &i.After, &i.Through, &i.Level, &i.Events, &i.Bytes, &i.Sum)
	return i, err == nil && i.After < i.Through && i.Bytes > 0 && i.Name() == name
}

// Compare orders runs by where they start, and puts a run before those that it makes needless:
// the ones that it was merged from, and copies that still hold more trimmed events.
func Compare(a, b Info) int {
	return cmp.Or(cmp.Compare(a.After, b.After), cmp.Compare(b.Through, a.Through),
		cmp.Compare(a.Events, b.Events), cmp.Compare(a.Sum, b.Sum), cmp.Compare(a.Bytes, b.Bytes))
}

// Supersedes reports whether i makes o needless. No two runs supersede each other.
func (i Info) Supersedes(o Info) bool { return i.Covers(o.Extent) && Compare(i, o) < 0 }
