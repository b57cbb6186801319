package wire

import (
	"maps"
	"testing"
)

func FuzzBlocked(f *testing.F) {
	probe := LinkProbe{SentAt: 7}.AppendTo(nil)
	if ParseBlocked(probe) != nil || ParseBlocked(Blocked{}.AppendTo(probe)) == nil {
		f.Fatal("a door that says nothing is not told from one that reaches every set")
	}
	f.Add(Blocked{1: 300, 5: 1}.AppendTo(probe))
	f.Fuzz(func(t *testing.T, body []byte) {
		if s := ParseBlocked(body); s != nil && !maps.Equal(s, ParseBlocked(s.AppendTo(LinkProbe{}.AppendTo(nil)))) {
			t.Errorf("%x was read as %v", body, s)
		}
	})
}
