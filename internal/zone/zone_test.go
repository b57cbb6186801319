package zone

import (
	"strings"
	"testing"
)

func TestParse(t *testing.T) {
	for text, want := range map[string]string{"": "", " ": "", "eu-west-1a": "eu-west-1a", " EU_West.1\n": "eu_west.1", "2": "2"} {
		if got, err := Parse(text); got != want || err != nil {
			t.Errorf("Parse(%q) = %q, %v; want %q", text, got, err, want)
		}
	}
	for _, text := range []string{"a b", "a,b", "-a", "a\nb", "zürich", "<b>", strings.Repeat("a", 64)} {
		if got, err := Parse(text); err == nil {
			t.Errorf("Parse(%q) = %q, and no error", text, got)
		}
	}
}
