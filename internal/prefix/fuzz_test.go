package prefix

import "testing"

// A key's reach depends on Includes and Overlaps, so they must agree with Covers.
func FuzzPrefix(f *testing.F) {
	f.Add("scans*", "scans", "scans/7")
	f.Add("dock-", "dock-**", "dock-*7")
	f.Fuzz(func(t *testing.T, first, second, name string) {
		p, q := Parse(first), Parse(second)
		if Parse(p.String()) != p || Parse(Partial(first).String()) != Partial(first) {
			t.Fatalf("%q is not read as it is written", first)
		}
		if Covers(q, name) && (p.Includes(q) && !Covers(p, name) || Covers(p, name) && !p.Overlaps(q)) {
			t.Fatalf("%+v and %+v disagree on %q", p, q, name)
		}
	})
}
