package prefix

import (
	"slices"
	"strings"
	"testing"
)

func TestCovers(t *testing.T) {
	names := strings.Fields("scans scans/7 scans-hr/7 scans2 scan* scan*s døgn døgn/1 døgnet कि किला")
	for text, want := range map[string]string{
		"": strings.Join(names, " "), "*": strings.Join(names, " "),
		"scans": "scans scans/7", "scans/": "scans/7", "scans/*": "scans/7", "scans-": "scans-hr/7",
		"scans*": "scans scans/7 scans-hr/7 scans2", "scan**": "scan* scan*s", "døgn": "døgn døgn/1", "कि": "कि",
	} {
		p := Parse(text)
		if got := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !Covers(p, name) }); strings.Join(got, " ") != want {
			t.Errorf("%q covers %q, and should cover %q", text, got, want)
		}
	}
}

// Every text of up to three characters is tried as a prefix, against every name of up to four.
func TestRelationsAgreeWithCovers(t *testing.T) {
	texts := []string{""}
	for i := 0; len(texts[i]) < 4; i++ {
		for _, c := range "a/-*" {
			texts = append(texts, texts[i]+string(c))
		}
	}
	short := slices.DeleteFunc(slices.Clone(texts), func(text string) bool { return len(text) > 3 })
	for _, a := range short {
		p := Parse(a)
		if Parse(p.String()) != p || Parse(Partial(a).String()) != Partial(a) {
			t.Errorf("%q does not survive being written out", a)
		}
		for _, b := range short {
			q := Parse(b)
			includes := !slices.ContainsFunc(texts, func(name string) bool { return Covers(q, name) && !Covers(p, name) })
			overlaps := slices.ContainsFunc(texts, func(name string) bool { return Covers(q, name) && Covers(p, name) })
			if p.Includes(q) != includes || p.Overlaps(q) != overlaps {
				t.Errorf("%q and %q: Includes should be %v, and Overlaps %v", a, b, includes, overlaps)
			}
		}
	}
}
