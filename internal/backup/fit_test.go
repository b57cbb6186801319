package backup

import "testing"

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
