package inbox

import (
	"fmt"
	"testing"
)

func FuzzSnapshotCursor(f *testing.F) {
	f.Add([]byte("3 4 0" + SuffixOf("in")))
	f.Add([]byte("4 3 9 a"))
	f.Add([]byte("1 2 3 "))
	f.Fuzz(func(t *testing.T, text []byte) {
		s, ok := ParseSnapshotCursor(text)
		if !ok {
			return
		}
		again, ok := ParseSnapshotCursor(fmt.Appendf(nil, "%d %d %d%s", s.First, s.Last, s.At.Handled, s.At.Suffix))
		if !ok || again != s || s.First == 0 || s.Last < s.First {
			t.Errorf("%q gives %+v, and that gives %+v", text, s, again)
		}
	})
}
