package run

import (
	"io"
	"iter"
	"slices"
	"sort"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// Parts returns the fewest runs that a merged one was made of, among those that lie above after, through through.
func (r *Reader) Parts(after, through uint64) (parts []Header) {
	if len(r.cuts) == 0 {
		return nil
	}
	// A part of some level starts and ends at cuts of at least that level.
	top := r.info.Level - 1
	cuts := slices.Concat([]Cut{{r.info.After, r.info.AfterDigest, r.footer.StartMilli, top}}, r.cuts, []Cut{{r.info.Through, r.info.Digest, r.footer.EndMilli, top}})
	cuts = slices.DeleteFunc(cuts, func(c Cut) bool { return c.Index < after || c.Index > through })
	for len(cuts) > 1 {
		start, end, level := cuts[0], 1, uint8(0)
		for i := 1; i < len(cuts) && level < start.Level; i++ {
			if cuts[i].Level > level {
				end, level = i, min(cuts[i].Level, start.Level)
			}
		}
		parts = append(parts, Header{Extent{start.Index, cuts[end].Index, level, start.Digest, cuts[end].Digest}, start.Milli, cuts[end].Milli})
		cuts = cuts[end:]
	}
	return parts
}

// Part returns the contents of one of the run's Parts. The caller closes its Spans.
//
// A merge joins a stream's trimmed spans into one, which no longer says how many of its events came before a cut.
// So a trimmed span that ends after h.Through is cut at the number that next gives for it, and is left out with 0.
func (r *Reader) Part(blocks io.ReaderAt, h Header, next func(Span) wire.Seq) Contents {
	within := func(index uint64) bool { return h.After < index && index <= h.Through }
	return Contents{Header: h, Spans: &part{Cursor: r.Seek(blocks, 0, 0), extent: h.Extent, next: next}, Version3: r.Version3(),
		Cuts:  slices.DeleteFunc(slices.Clone(r.cuts), func(c Cut) bool { return !within(c.Index) || c.Index == h.Through }),
		Ended: r.endedThat(func(e wire.Range) bool { return within(e.Index) })}
}

// Start is Part for the start of a run of version 1, which lacks the indexes of ended ranges and of most trimmed events.
// ended says whether a range had ended by h.Through.
func (r *Reader) Start(blocks io.ReaderAt, h Header, next func(Span) wire.Seq, ended func(wire.Range) bool) Contents {
	return Contents{Header: h, Spans: &part{Cursor: r.Seek(blocks, 0, 0), extent: h.Extent, next: next}, Ended: r.endedThat(ended)}
}

func (r *Reader) endedThat(want func(wire.Range) bool) iter.Seq2[wire.Range, error] {
	return func(yield func(wire.Range, error) bool) {
		for e, err := range r.Ended() {
			if (err != nil || want(e)) && !yield(e, err) {
				return
			}
		}
	}
}

// part is a cursor over the events of one stretch of the log.
type part struct {
	Cursor
	next   func(Span) wire.Seq
	extent Extent
	span   Span
	events []Event
	err    error
}

func (p *part) Next() bool {
	for p.err == nil && p.Cursor.Next() {
		if p.span = p.Cursor.Span(); p.span.LastIndex <= p.extent.After {
			continue
		}
		if p.span.Trimmed {
			if p.span.LastIndex <= p.extent.Through {
				return true
			}
			if next := p.next(p.span); p.span.First < next && !p.span.Gap {
				p.span.End, p.span.LastIndex = min(p.span.End, next), p.extent.Through
				return true
			}
			continue
		}
		var all []Event
		all, p.err = p.Cursor.Events()
		above := func(index uint64) int { return sort.Search(len(all), func(i int) bool { return all[i].Index > index }) }
		if p.events = all[above(p.extent.After):above(p.extent.Through)]; len(p.events) > 0 {
			p.span = SpanOf(p.span.Shard, p.events)
			return true
		}
	}
	return false
}

// SpanOf describes one or more consecutive events of a stream.
func SpanOf(shard wire.ShardID, events []Event) Span {
	last := &events[len(events)-1]
	s := Span{Shard: shard, First: events[0].Seq, End: last.Seq + 1, LastIndex: last.Index}
	for i := range events {
		s.Bytes += uint64(len(events[i].Data))
	}
	return s
}

func (p *part) Span() Span               { return p.span }
func (p *part) Events() ([]Event, error) { return p.events, nil }

func (p *part) Err() error {
	if p.err != nil {
		return p.err
	}
	return p.Cursor.Err()
}
