package inbox

import (
	"fmt"
	"testing"
)

func FuzzParseCursor(f *testing.F) {
	for _, text := range []string{"", "7", " 7+\n", "7!", "7" + SuffixOf("arrivals"), "999999999999999999999", "seven"} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if c, ok := ParseCursor(text); ok {
			if again, ok := ParseCursor(fmt.Appendf(nil, "%d%s", c.Handled, c.Suffix)); !ok || again != c {
				t.Errorf("%q gave %+v, and that gave %+v", text, c, again)
			}
		} else if c != (Cursor{}) {
			t.Errorf("%q was refused, but gave %+v", text, c)
		}
	})
}
