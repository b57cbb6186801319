package server

import "testing"

// A node must recognise the label that it writes, whatever its release is called.
func FuzzLabel(f *testing.F) {
	f.Add("driftproof.v1.c.2", "(devel)")
	f.Add("driftproof.v3+v1_0_0.c.2", "v1.2.0+dirty")
	f.Fuzz(func(t *testing.T, name, release string) {
		l, ok := parseLabel(name)
		if !ok {
			return
		}
		l.release = release
		again, ok := parseLabel(l.name())
		if again.release = release; !ok || again != l {
			t.Fatalf("%+v came back as %+v", l, again)
		}
	})
}
