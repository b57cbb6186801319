package run

import (
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// spansOnly is a cursor over some spans, with no events.
type spansOnly struct {
	Cursor
	left []Span
	span Span
}

func (c *spansOnly) Next() bool {
	if len(c.left) == 0 {
		return false
	}
	c.span, c.left = c.left[0], c.left[1:]
	return true
}

func (c *spansOnly) Span() Span { return c.span }
func (c *spansOnly) Err() error { return nil }

func TestAMergeFitsTrimmedSpansThatOverlap(t *testing.T) {
	kept := func(first, end wire.Seq, index uint64) Span { return Span{First: first, End: end, LastIndex: index} }
	gone := func(first, end wire.Seq, index uint64) Span {
		return Span{First: first, End: end, LastIndex: index, Trimmed: true}
	}
	other := Span{Shard: 1, First: 1, End: 2, LastIndex: 1}
	for name, c := range map[string]struct {
		parts [][]Span
		want  []Span // or nil, if it must fail
	}{
		"the same in each part":  {[][]Span{{gone(1, 9, 1), other}, {gone(1, 9, 2)}, {gone(1, 9, 3), kept(9, 10, 3)}}, []Span{gone(1, 9, 3), kept(9, 10, 3), other}},
		"trimmed further since":  {[][]Span{{gone(1, 9, 1)}, {gone(1, 12, 2)}}, []Span{gone(1, 12, 2)}},
		"a stream that moved":    {[][]Span{{gone(1, 3, 1), gone(6, 9, 1)}, {gone(1, 3, 2), gone(6, 9, 2)}}, []Span{gone(1, 3, 1), gone(6, 9, 2)}},
		"a peer's part between":  {[][]Span{{gone(1, 9, 1)}, {kept(4, 6, 2)}, {gone(1, 9, 3)}}, []Span{gone(1, 4, 1), kept(4, 6, 2), gone(6, 9, 3)}},
		"a peer's part with all": {[][]Span{{gone(1, 9, 1)}, {kept(1, 9, 2)}, {gone(1, 9, 3)}}, []Span{kept(1, 9, 2)}},
		"events twice":           {[][]Span{{kept(1, 9, 1)}, {kept(4, 12, 2)}}, nil},
		"events twice, apart":    {[][]Span{{kept(1, 9, 1)}, {gone(1, 12, 2)}, {kept(4, 12, 3)}}, nil},
	} {
		var parts []Cursor
		for _, spans := range c.parts {
			parts = append(parts, &spansOnly{left: spans})
		}
		var got []Span
		merged := MergeSparse(parts...)
		for merged.Next() {
			got = append(got, merged.Span())
		}
		if err := merged.Err(); (err != nil) != (c.want == nil) || err == nil && !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v and %v, not %v", name, got, err, c.want)
		}
	}
}
