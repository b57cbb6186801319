package check

import (
	"bytes"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/varint"
)

func TestMarksOnlyGoDown(t *testing.T) {
	for _, c := range []struct {
		event []byte
		want  marks
	}{
		{varint.Append(nil, 9, 200, 300), marks{5, 200, 7}},
		{varint.Append(nil, 4), marks{4, 0, 0}},
		{bytes.Repeat([]byte{0xff}, 30), marks{0, 0, 0}},
	} {
		m := marks{5, 600, 7}
		if m.lower(c.event); !slices.Equal(m, c.want) {
			t.Errorf("%x left %v, want %v", c.event, m, c.want)
		}
	}
}
