package run

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// trimming leaves out the start of the busy stream, some of stream 7, and so many whole streams that their marks fill pages. So do the last ones.
func trimming(id wire.ShardID) wire.Seq {
	switch {
	case id == 1, id > 1000 && id < 2500, id > 3000:
		return 500
	case id == 7:
		return 2
	}
	return 1
}

func twoWindows(t *testing.T) []opened {
	return []opened{writeOpened(t, windowOf(0, scans(0, 4000, 900))), writeOpened(t, windowOf(1, scans(1, 4000, 900)))}
}

func TestAMergeIsTheSameWhetherItsSumIsInheritedOrAddedUp(t *testing.T) {
	parts := twoWindows(t)
	for _, first := range []func(wire.ShardID) wire.Seq{nil, trimming} {
		inherited, added := mergedFrom(parts...), mergedFrom(parts...)
		inherited.First, inherited.Helpers, added.First, added.EventSum = first, 2, first, 0
		if got, want := writeOpened(t, inherited), writeOpened(t, added); !bytes.Equal(got.file, want.file) || got.summary.EventSum == 0 {
			t.Errorf("the sums are %d and %d, or the runs differ otherwise", got.summary.EventSum, want.summary.EventSum)
		}
	}
}

func TestAMergeNeedNotReadWhatItLeavesOut(t *testing.T) {
	parts := twoWindows(t)
	c := parts[0].Seek(nil, 2000, 0)
	defer c.Close()
	c.Next()
	parts[0].file[c.group.offset] ^= 1
	contents := mergedFrom(parts...)
	contents.First = trimming
	if got := writeOpened(t, contents); got.summary.EventSum != 0 {
		t.Errorf("it claims to know the sum %d", got.summary.EventSum)
	}
}

func TestACheckGivesTheSameWithAnyNumberOfHelpers(t *testing.T) {
	parts := twoWindows(t)
	trimmed := func(parts ...opened) Contents {
		c := mergedFrom(parts...)
		c.First = trimming
		return c
	}
	whole, kept := writeOpened(t, mergedFrom(parts...)), writeOpened(t, trimmed(parts...))
	rewritten := func(part opened) opened {
		c := trimmed(part)
		c.Header, c.Spans = part.Header(), struct{ Cursor }{c.Spans} // so that it adds up the sum
		return writeOpened(t, c)
	}
	freed := []opened{rewritten(parts[0]), rewritten(parts[1])}
	changed := func(at int, change func(p *piece)) opened {
		list := scans(1, 4000, 900)
		change(&list[at])
		return writeOpened(t, mergedFrom(parts[0], writeOpened(t, windowOf(1, list))))
	}
	flip := func(p *piece) { p.events[0].Data[99] ^= 1 }
	damaged := opened{whole.Reader, slices.Clone(whole.file)}
	damaged.file[whole.IndexOffset()-1] ^= 1
	for name, c := range map[string]struct {
		got   opened
		parts []opened
		first func(wire.ShardID) wire.Seq
		want  error
	}{
		"whole":                      {whole, parts, nil, nil},
		"trimmed":                    {kept, parts, trimming, nil},
		"with events that are freed": {whole, freed, nil, nil},
		"lacking events":             {kept, parts, nil, ErrDiffers},
		"another first payload":      {changed(0, flip), parts, nil, ErrSumDiffers},
		"another last payload":       {changed(8897, flip), parts, nil, ErrSumDiffers},
		"another number":             {changed(8897, func(p *piece) { p.First, p.End, p.events[0].Seq = 9, 10, 9 }), parts, nil, ErrDiffers},
		"damaged":                    {damaged, parts, nil, ErrDamaged},
	} {
		for _, helpers := range []int{0, 1, 2, 6, 100} {
			want := mergedFrom(c.parts...)
			want.First, want.Helpers = c.first, helpers
			if err := c.got.Check(t.Context(), c.got.blocks(), want); !errors.Is(err, c.want) || want.EventSum == 0 {
				t.Errorf("%s, with %d helpers: %v", name, helpers, err)
			}
		}
	}
}

func TestACheckNoticesASpanThatMisdescribesItsEvents(t *testing.T) {
	parts := twoWindows(t)
	for _, helpers := range []int{0, 2} {
		var file bytes.Buffer
		c := mergedFrom(parts...)
		w := newWriter(t.Context(), &file, c)
		err := w.addSpans(c.Spans, nil)
		w.spans[0].Bytes++
		w.endGroup()
		w.passOn(0)
		if _, failed := w.finish(c); err != nil || failed != nil {
			t.Fatal(err, failed)
		}
		got, want := openFile(t, file.Bytes()), mergedFrom(parts...)
		if want.Helpers = helpers; !errors.Is(got.Check(t.Context(), got.blocks(), want), ErrDiffers) {
			t.Errorf("with %d helpers it passed", helpers)
		}
	}
}
