package backup

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// A feed reports a trimmed span whose index is after its position. The span here was joined with events from after the backup.
func TestNoTrimmedSpanIsRestoredAfterItsStreamsLastAppend(t *testing.T) {
	b, err := Open(t.Context(), withRuns(t, version, []string{"(1-55)"}))
	must(t, err)
	last := b.State.LastAppend(0)
	split := make([]string, last) // the last run begins just after that append
	split[last-2], split[last-1] = "(1-55)", "(1-55)"
	for _, runs := range [][]string{{"(1-55)"}, split} {
		b, err := Open(t.Context(), withRuns(t, version, runs))
		must(t, err)
		spans := 0
		for i, starts := len(runs)-1, b.nexts(); i >= 0; i-- {
			f, err := b.fit(i, starts)
			must(t, err)
			for ; f.Next(); spans++ {
				if s := f.Span(); s.First != 1 || s.End != 41 || s.LastIndex != last {
					t.Errorf("of %d runs, run %d has %+v, and the last append is at %d", len(runs), i, s, last)
				}
			}
			f.Close()
		}
		if spans != 1 {
			t.Errorf("%d runs have %d spans", len(runs), spans)
		}
	}
}

type onWrite func()

func (f onWrite) Write(b []byte) (int, error) {
	f()
	return len(b), nil
}

// A run that is written again gets new checksums, which would cover up a fault in memory.
func TestARestoreNoticesARunThatComesOutOtherwiseASecondTime(t *testing.T) {
	b, err := Open(t.Context(), withRuns(t, version, []string{"(1-55)"}))
	must(t, err)
	for _, fault := range []wire.Seq{0, 8} {
		f, err := b.fit(0, b.nexts())
		must(t, err)
		f.ends[0] ^= fault
		if _, err = f.write(onWrite(func() { f.ends[0] = 41 }), b.runs[0], nil); (err != nil) != (fault != 0) {
			t.Errorf("with the fault %d it gave %v", fault, err)
		}
		f.Close()
	}
}
