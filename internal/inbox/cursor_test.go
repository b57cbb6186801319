package inbox

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

// The other clients go by this form.
var cursorForm = regexp.MustCompile(`^([0-9]{1,15})(|[+!]| [0-9a-f]+)$`)

func FuzzParseCursor(f *testing.F) {
	for _, text := range []string{"", "7", " 7+\n", "7!", "7" + SuffixOf("arrivals"), "999999999999999999999", "seven", "7 ", "7  a", "7 g", "7+!", " ", "+"} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if c, ok := ParseCursor(text); ok != (len(text) == 0 || cursorForm.MatchString(strings.TrimSpace(string(text)))) {
			t.Errorf("%q gave %v", text, ok)
		} else if ok {
			if again, ok := ParseCursor(fmt.Appendf(nil, "%d%s", c.Handled, c.Suffix)); !ok || again != c {
				t.Errorf("%q gave %+v, and that gave %+v", text, c, again)
			}
		} else if c != (Cursor{}) {
			t.Errorf("%q was refused, but gave %+v", text, c)
		}
	})
}
