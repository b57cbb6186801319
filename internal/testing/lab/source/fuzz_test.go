package source

import (
	"testing"

	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

// A cursor comes from the cluster under test, so it can be anything.
func FuzzCursor(f *testing.F) {
	s, err := scenario.Load("../../../../scenarios/small.toml")
	if err != nil {
		f.Fatal(err)
	}
	src := New(s)
	f.Add(Position{N: 3, Due: 1e9}.AppendCursor(nil))
	f.Add(Position{N: 3, Due: Never}.AppendCursor(nil))
	f.Fuzz(func(t *testing.T, cursor []byte) {
		st, ok := src.Resume(1, cursor)
		if !ok {
			return
		}
		if again, ok := src.Resume(1, st.AppendCursor(nil)); !ok || again != st {
			t.Fatalf("%x was read as %+v, and that as %+v", cursor, st, again)
		}
		src.Advance(&st)
	})
}
