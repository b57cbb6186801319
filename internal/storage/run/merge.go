package run

import (
	"cmp"
	"iter"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/prefetch"
)

// Merge returns a cursor over the spans of cursors that cover consecutive stretches of the log,
// oldest first. It fails if a stream's numbers do not go on from one stretch to the next.
// Closing it closes them all.
func Merge(parts ...Cursor) Cursor {
	if len(parts) == 1 {
		return parts[0]
	}
	return &merged{parts: parts}
}

// MergeSparse is Merge for a set, which lacks the stretches during which a stream was in another. Its trimmed spans may overlap others.
func MergeSparse(parts ...Cursor) Cursor {
	if len(parts) == 1 {
		return parts[0]
	}
	return &merged{parts: parts, gaps: true}
}

// Merged returns the contents of the run that takes the place of consecutive ones, given a cursor over each.
func Merged(parts []*Reader, spans []Cursor, level uint8) Contents {
	var cuts []Cut
	var sum uint64
	for _, r := range parts {
		sum += r.summary.EventSum
		if n := len(cuts) - 1; n >= 0 && len(r.cuts) == 0 && r.info.chained() { // a stand-in is known by the levels of both its ends
			cuts[n].Level = max(cuts[n].Level, r.info.Level)
		}
		cuts = append(append(cuts, r.cuts...), Cut{r.info.Through, r.info.Digest, r.footer.EndMilli, r.info.Level})
	}
	if slices.ContainsFunc(parts, func(r *Reader) bool { return r.summary.EventSum == 0 && r.info.Events > 0 }) {
		sum = 0
	}
	h, last := parts[0].Header(), cuts[len(cuts)-1]
	h.Through, h.Digest, h.EndMilli, h.Level = last.Index, last.Digest, last.Milli, level
	return Contents{Header: h, Spans: MergeSparse(spans...), Ended: MergeEnded(parts...), Cuts: cuts[:len(cuts)-1],
		Version3: slices.ContainsFunc(parts, (*Reader).Version3), EventSum: sum}
}

type merged struct {
	gaps    bool
	parts   []Cursor
	order   order // order[0] is the current part
	started bool
	// ahead says that the current part has gone on from span already.
	ahead bool
	span  Span
	err   error
}

func (m *merged) Next() bool {
	for last := m.span; m.step(); {
		if m.span = m.parts[m.order.part()].Span(); m.gaps && m.span.Trimmed && !m.span.Gap {
			if m.fitTrimmed(last); m.span.First >= m.span.End {
				continue
			}
		}
		if m.err == nil && !m.span.follows(last.Shard, last.End, m.gaps) {
			m.err = m.span.cannotFollow(last.Shard, last.End)
		}
		return m.err == nil
	}
	return false
}

func (m *merged) step() bool {
	switch {
	case !m.started:
		m.started = true
		for i := range m.parts {
			if shard, ok := m.advance(i); ok {
				m.order.add(shard, i)
			}
		}
	case m.ahead:
		m.ahead = false
	case len(m.order) > 0:
		m.order.move(m.advance(m.order.part()))
	}
	return m.err == nil && len(m.order) > 0
}

// fitTrimmed joins a trimmed span with the later ones that it overlaps, and leaves out the numbers that its other neighbours have.
// The parts of a lost run each have the whole of a span that may begin in them, and some may have been replaced by a peer's.
func (m *merged) fitTrimmed(last Span) {
	s := &m.span
	if last.Shard == s.Shard {
		s.First = max(s.First, last.End)
	}
	for m.step() {
		next := m.parts[m.order.part()].Span()
		if next.Shard != s.Shard || next.First >= s.End {
			break
		} else if !next.Trimmed || next.Gap {
			s.End = next.First
			break
		}
		s.End, s.LastIndex = max(s.End, next.End), max(s.LastIndex, next.LastIndex)
	}
	m.ahead = true
}

func (m *merged) advance(part int) (shard uint64, _ bool) {
	c := m.parts[part]
	if c.Next() {
		return uint64(c.Span().Shard), true
	}
	if m.err == nil {
		m.err = c.Err()
	}
	return 0, false
}

func (m *merged) Span() Span { return m.span }
func (m *merged) Err() error { return m.err }

// Events also asks for the memory of the part's next event. The parts' blocks do not fit a core's cache, and that one is needed soon.
func (m *merged) Events() ([]Event, error) {
	events, err := m.parts[m.order.part()].Events()
	if next := events[len(events):cap(events)]; len(next) > 1 {
		prefetch.Bytes(next[0].Data[:min(len(next[0].Data), 512)]).Fetch()
		prefetch.Of(&next[1]).Fetch()
	}
	return events, err
}

func (m *merged) Close() {
	for _, c := range m.parts {
		c.Close()
	}
}

// MergeEnded yields the ended ranges of consecutive runs, oldest first, sorted by (stream, token).
func MergeEnded(runs ...*Reader) iter.Seq2[wire.Range, error] {
	return func(yield func(wire.Range, error) bool) {
		var order order
		var err error
		nexts, heads := make([]func() (wire.Range, error, bool), len(runs)), make([]wire.Range, len(runs))
		advance := func(i int) (shard uint64, ok bool) {
			heads[i], err, ok = nexts[i]()
			heads[i].Index = cmp.Or(heads[i].Index, runs[i].info.Through)
			return uint64(heads[i].Shard), ok
		}
		for i := 0; i < len(runs) && err == nil; i++ {
			var stop func()
			nexts[i], stop = iter.Pull2(runs[i].Ended())
			defer stop()
			if shard, ok := advance(i); ok {
				order.add(shard, i)
			}
		}
		for len(order) > 0 && yield(heads[order.part()], err) && err == nil {
			order.move(advance(order.part()))
		}
	}
}

// order is a heap of a merge's parts, by their current key, such as a stream, and then by age.
// Going through container/heap's interface would cost more than all the rest of a step.
type order []uint64

const partBits = 24

func (o *order) add(key uint64, part int) {
	k := key<<partBits | uint64(part)
	i, _ := slices.BinarySearch(*o, k) // all are added before any moves, and a sorted list is a heap
	*o = slices.Insert(*o, i, k)
}

// part returns the part that comes first.
func (o order) part() int { return int(o[0] % (1 << partBits)) }

// move notes that the first part has gone on to a key, or has ended.
func (o *order) move(key uint64, more bool) {
	heap, k := *o, key<<partBits|uint64(o.part())
	if !more {
		heap, k = heap[:len(heap)-1], heap[len(heap)-1]
		if *o = heap; len(heap) == 0 {
			return
		}
	}
	at := 0
	for child := 1; child < len(heap); at, child = child, 2*child+1 {
		if child+1 < len(heap) && heap[child+1] < heap[child] {
			child++
		}
		if k <= heap[child] {
			break
		}
		heap[at] = heap[child]
	}
	heap[at] = k
}
