package run

import (
	"cmp"
	"strconv"
	"strings"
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

// nameFields are the numbers in a name, in the order of Info.numbers. A run of version 1 lacks the last two.
// Peers list their runs by name after every change, so names are written and read without package fmt.
var nameFields = [...]struct {
	before, after string
	base, width   int
}{{"", "", 10, 12}, {"-", "", 10, 12}, {"-L", "", 10, 0}, {"-", "e", 10, 0}, {"-", "b", 10, 0}, {"-", "", 16, 8}, {"-", "", 16, 16}, {"-", "", 16, 16}}

func (i Info) numbers() [len(nameFields)]uint64 {
	return [...]uint64{i.After, i.Through, uint64(i.Level), i.Events, uint64(i.Bytes), uint64(i.Sum), i.AfterDigest, i.Digest}
}

// Name returns the run's name, without a file extension.
func (i Info) Name() string {
	name, numbers, fields := make([]byte, 0, 128), i.numbers(), nameFields[:]
	if !i.chained() {
		fields = fields[:len(fields)-2]
	}
	for n, f := range fields {
		digits := strconv.AppendUint(make([]byte, 0, 20), numbers[n], f.base)
		name = append(append(name, f.before...), "0000000000000000"[:max(f.width-len(digits), 0)]...)
		name = append(append(name, digits...), f.after...)
	}
	return string(name)
}

// ParseName undoes Name.
func ParseName(name string) (i Info, ok bool) {
	var numbers [len(nameFields)]uint64
	rest := name
	for n := 0; n < len(numbers) && rest != ""; n++ {
		field, after, _ := strings.Cut(rest, "-")
		f := nameFields[n]
		rest = after
		numbers[n], _ = strconv.ParseUint(strings.TrimSuffix(strings.TrimPrefix(field, "L"), f.after), f.base, 64)
	}
	i = Info{Extent{numbers[0], numbers[1], uint8(numbers[2]), numbers[6], numbers[7]}, numbers[3], int64(numbers[4]), uint32(numbers[5])}
	// Writing the name again shows whether all of it was read.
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
