package backup

import (
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/state"
)

// Whatever a repository lists, a path that is found has no gap, and ends at a tip or before it.
func FuzzListing(f *testing.F) {
	const run = "v1.000001.c.000000000009.0.000000000001-000000000009-L0-1e-99b-00000001.run"
	f.Add("v1.000001.c.000000000009.77b.state " + run + " " + run + ".ABC.tmp v1.1.c.9.1b.state " + NoteFile)
	f.Fuzz(func(t *testing.T, names string) {
		l, err := newListing(strings.Fields(names))
		if err != nil {
			return
		}
		for _, o := range slices.Concat(l.states, l.runs) {
			if !slices.Contains(strings.Fields(names), o.name()) {
				t.Fatalf("found %s", o.name())
			}
			path, _ := l.path(o.ID, o.set)
			at := uint64(state.Origin)
			for _, r := range path {
				if r.After != at || !r.sameChain(o.ID) || r.Index > o.Index || l.tips(o.ID)[o.set].Index < r.Through {
					t.Fatalf("the path to %v is %v", o.ID, path)
				}
				at = r.Through
			}
		}
	})
}

func FuzzReach(f *testing.F) {
	f.Add("1,16798")
	f.Fuzz(func(t *testing.T, text string) {
		r, err := ParseReach(text)
		_, written, _ := strings.Cut(r.Target(), "=")
		if again, _ := ParseReach(written); err == nil && !slices.Equal(again, r) {
			t.Fatalf("%v came back as %v", r, again)
		}
	})
}

func FuzzOrder(f *testing.F) {
	f.Add([]byte(`{"version":1,"backup":"1-9","cluster":"c","sets":[1,3]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if o, err := parseOrder(text); err == nil && (o.Backup == "" || o.Sets[0] < 0) {
			t.Fatalf("got %+v", o)
		}
	})
}
