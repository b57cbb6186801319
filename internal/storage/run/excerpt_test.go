package run

import (
	"bytes"
	"slices"
	"testing"
)

// No checksum covers the references that OpenPages reads.
func TestNoChangedBitHidesAnEventFromAnExcerpt(t *testing.T) {
	list := scans(0, 600, 1)
	for i := range list { // so that most blocks are longer than a stretch
		for e := &list[i].events[0]; len(e.Data) < 9000; {
			e.Data = le.AppendUint32(e.Data, checksum(e.Data)+uint32(len(e.Data)))
		}
		list[i].Span = SpanOf(list[i].Shard, list[i].events)
	}
	o := writeOpened(t, windowOf(0, list))
	if o.spans.len() < 2 {
		t.Fatalf("the run has %d pages", o.spans.len())
	}
	all := o.Seek(o.blocks(), 0, 0)
	defer all.Close()
	for n := 0; all.Next(); n++ {
		if n%40 != 0 {
			continue
		}
		page, stretch := all.Place()
		finds := func() (bool, error) {
			excerpt, err := OpenPages(o.info, o.Outline(), o.blocks(), []uint32{page})
			if err != nil {
				return false, err
			}
			c := excerpt.Seek(o.blocks(), 0, 0)
			defer c.Close()
			for c.LookAt(0, stretch); c.NextAbout(); {
				if events, err := c.Events(); err != nil || c.Span() == all.Span() {
					return slices.ContainsFunc(list, func(p piece) bool { return err == nil && bytes.Equal(p.events[0].Data, events[0].Data) }), err
				}
			}
			return false, c.Err()
		}
		if found, err := finds(); !found {
			t.Fatalf("the sound run hides %+v: %v", all.Span(), err)
		}
		ref := o.file[o.top+int64(page)*pageRefSize:][:pageRefSize]
		for bit := range 8 * len(ref) {
			ref[bit/8] ^= 1 << (bit % 8)
			if found, err := finds(); !found && err == nil {
				t.Fatalf("bit %d of the reference to page %d hides %+v", bit, page, all.Span())
			}
			ref[bit/8] ^= 1 << (bit % 8)
		}
	}
}
