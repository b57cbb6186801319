package run

import (
	"io"
	"slices"
)

// A run's top may have hundreds of KB. A reader that knows which span pages it needs can do without it: it reads just their
// references. The top's checksum cannot vouch for those, but each holds its page's checksum, and the page those of its blocks.
// So no field of a reference may decide which blocks are read.

// Outline says where a run's parts begin.
type Outline struct {
	IndexOffset, Top int64
	SpanPages        uint32
}

// Outline returns the run's.
func (r *Reader) Outline() Outline { return Outline{r.footer.IndexOffset, r.top, r.footer.SpanPages} }

// Kinds says what the run's subject index has keys for.
func (r *Reader) Kinds() Kinds { return r.summary.Kinds }

// OpenPages returns a reader of an object that has only some of its span pages, whose numbers ascend. Nothing else of the index is there.
func OpenPages(info Info, o Outline, object io.ReaderAt, pages []uint32) (*Reader, error) {
	r := &Reader{info: info, index: object, inObject: true, excerpt: true, spans: make(pageRefs, len(pages)*pageRefSize)}
	r.footer.Extent, r.footer.IndexOffset = info.Extent, o.IndexOffset
	for i, end := 0, 1; i < len(pages); i, end = end, end+1 {
		for end < len(pages) && pages[end] == pages[end-1]+1 {
			end++
		}
		at := o.Top + int64(pages[i])*pageRefSize
		if pages[end-1] >= o.SpanPages {
			return nil, r.fail(at, damaged("it has no page %d", pages[end-1]))
		} else if err := readFull(object, r.spans[i*pageRefSize:end*pageRefSize], at); err != nil {
			return nil, r.fail(at, err)
		}
	}
	for i := range pages {
		// A cursor would pass over a page by these fields, and so never find them wrong.
		if ref := r.spans.at(i); ref.block < 0 || ref.block > o.IndexOffset || i > 0 && (!r.spans.at(i-1).first.less(ref.first) || ref.block < r.spans.at(i-1).block) {
			return nil, r.fail(o.Top, damaged("its pages are out of order"))
		}
	}
	return r, nil
}

// Place returns the number of the page that has the current span, and how many stretches after that page's first block its own begins.
func (c *FileCursor) Place() (page uint32, stretch uint64) {
	return uint32(c.nextPage - 1), uint64(c.group.offset-c.r.spans.at(c.nextPage-1).block) >> stretchShift
}

// stretch numbers that of the current block. An excerpt goes by its Place.
func (c *FileCursor) stretch() int64 {
	if c.r.excerpt {
		return stretchAt(c.Place())
	}
	return c.group.offset >> stretchShift
}

func stretchAt(page uint32, stretch uint64) int64 { return int64(page)<<32 + int64(stretch) }

// LookAt is LookUp for an excerpt. It adds a Place to those that MayBeAbout admits. The page is counted among the reader's own.
func (c *FileCursor) LookAt(page int, stretch uint64) {
	at := stretchAt(uint32(page), stretch)
	if i, found := slices.BinarySearchFunc(c.stretches, at, func(a, b int64) int { return int(min(max(b-a, -1), 1)) }); !found {
		c.stretches = slices.Insert(c.stretches, i, at)
	}
}

// Block returns where the current span's block lies. Only trimmed spans may have none.
func (c *FileCursor) Block() (offset, size int64) { return c.group.offset, int64(c.group.size) }

// LastStandIn returns where the last stand-in ends that a run is, or has been merged from, or else 0. Only a stand-in is of the
// top level and has no cut inside, except for runs of format 1, which have no digest and record no cuts.
func LastStandIn(whole Extent, cuts []Cut, topLevel uint8) uint64 {
	end := Cut{Index: whole.Through, Digest: whole.Digest, Level: whole.Level}
	for i := len(cuts); ; i-- {
		if end.Level >= topLevel && end.Digest != 0 && (i == 0 || cuts[i-1].Level >= topLevel) {
			return end.Index
		} else if i == 0 {
			return 0
		}
		end = cuts[i-1]
	}
}
