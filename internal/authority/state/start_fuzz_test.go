package state

import "testing"

// A share's cursor comes from a client, so it can be any.
func FuzzStart(f *testing.F) {
	f.Add(Start{Index: 9, Time: 5, FromNow: true, SinceUnixMilli: 7}.Encode())
	f.Fuzz(func(t *testing.T, cursor []byte) {
		if s, ok := ParseStart(cursor); ok {
			if again, ok := ParseStart(s.Encode()); !ok || again != s || s.Index < Origin {
				t.Fatalf("%+v came back as %+v", s, again)
			}
		}
	})
}
