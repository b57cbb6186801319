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
	// AfterDigest and Digest are those of the set's verdicts through After and Through, and tell this history
	// from one that was given up. A run of format version 1 has none, and a run that has none is of that version.
	AfterDigest, Digest uint64
}

// Cut is a place at which two of the runs that were merged into one met.
type Cut struct {
	Index, Digest uint64
	// Milli is the service time there, and Level the highest of a run that ended there.
	Milli int64
	Level uint8
}

// chained reports whether the run is of format version 2.
func (e Extent) chained() bool { return e.Digest != 0 }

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
	name := fmt.Sprintf(nameFormat, i.After, i.Through, i.Level, i.Events, i.Bytes, i.Sum)
	if i.chained() {
		name += fmt.Sprintf("-%016x-%016x", i.AfterDigest, i.Digest)
	}
	return name
}

// ParseName undoes Name.
func ParseName(name string) (i Info, ok bool) {
	// Writing the name again shows whether all of it was read.
	_, _ = fmt.Sscanf(name, "%d-%d-L%d-%de-%db-%x-%x-%x", &i.After, &i.Through, &i.Level, &i.Events, &i.Bytes, &i.Sum, &i.AfterDigest, &i.Digest)
	return i, i.After < i.Through && i.Bytes > 0 && i.Name() == name
}

// Compare orders runs by where they start, and puts a run before those that it makes needless:
// the ones that it was merged from, and copies that still hold more trimmed events.
func Compare(a, b Info) int {
	return cmp.Or(cmp.Compare(a.After, b.After), cmp.Compare(b.Through, a.Through),
		cmp.Compare(a.Events, b.Events), cmp.Compare(a.Sum, b.Sum), cmp.Compare(a.Bytes, b.Bytes))
}

// Supersedes reports whether i makes o needless. No two runs supersede each other.
func (i Info) Supersedes(o Info) bool { return i.Covers(o.Extent) && Compare(i, o) < 0 }
