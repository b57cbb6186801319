// Package window makes the events of a set's unsealed verdicts readable. It indexes their heads, and unpacks
// bundles only for a read or for sorting.
package window

import (
	"cmp"
	"slices"
	"sort"
	"sync"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// Window is the verdicts that follow one cut, through the next. One goroutine calls Add, and one Index.
type Window struct {
	// After is the cut that precedes the window, and AfterDigest the digest there.
	After, AfterDigest uint64

	mu       sync.RWMutex
	verdicts []*pb.Verdict
	indexed  int // how many of them
	packed   int64
	// totals has, for each indexed verdict, the sums through its bundle.
	totals []total
	// hints has those of the indexed verdicts, as far as the last that has any.
	hints []wire.SubjectHints
	// ended has each stream's ended ranges in the indexed verdicts, in order.
	ended map[wire.ShardID][]wire.Range

	// streams has its own lock, since apply waits for mu whenever it adds a verdict.
	streams   streamIndex
	stretches []stretch // Index's scratch space
}

type total struct{ eventBytes, appends int }

// SizeLike makes room for as many streams as an earlier window has. Call it before anything else.
func (w *Window) SizeLike(earlier *Window) { w.streams.sizeLike(&earlier.streams) }

// Add takes the next verdict.
func (w *Window) Add(v *pb.Verdict) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.verdicts = append(w.verdicts, v)
}

// Verdicts returns those with indexes above after, through through.
func (w *Window) Verdicts(after, through uint64) []*pb.Verdict {
	w.mu.RLock()
	defer w.mu.RUnlock()
	from := w.above(after)
	return w.verdicts[from:max(from, w.above(through))]
}

func (w *Window) above(index uint64) int {
	return sort.Search(len(w.verdicts), func(i int) bool { return w.verdicts[i].GetIndex() > index })
}

// Header describes the verdicts so far, and so, after the cut, the run that the window becomes.
func (w *Window) Header() run.Header {
	w.mu.RLock()
	defer w.mu.RUnlock()
	h := run.Header{Extent: run.Extent{After: w.After, Through: w.After, AfterDigest: w.AfterDigest, Digest: w.AfterDigest}}
	if n := len(w.verdicts); n > 0 {
		last := w.verdicts[n-1]
		h.Through, h.Digest, h.StartMilli, h.EndMilli = last.GetIndex(), last.GetDigest(), w.verdicts[0].GetServiceMs(), last.GetServiceMs()
	}
	return h
}

// Unindexed returns the verdicts that Index has yet to get.
func (w *Window) Unindexed() []*pb.Verdict {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.verdicts[w.indexed:]
}

// PackedBytes returns the size of the bundles that have been indexed.
func (w *Window) PackedBytes() int64 {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.packed
}

// RunBytes is about the most that the indexed bundles take in a run. A bundle compresses equal events of several streams to one, and a run does not.
func (w *Window) RunBytes() int64 {
	w.mu.RLock()
	defer w.mu.RUnlock()
	if w.indexed == 0 {
		return 0
	}
	return max(w.packed, int64(w.totals[w.indexed-1].eventBytes))
}

// Weight is about the memory that sorting the indexed bundles takes.
func (w *Window) Weight() int {
	const appendWeight = 32
	w.mu.RLock()
	defer w.mu.RUnlock()
	if w.indexed == 0 {
		return 0
	}
	return w.totals[w.indexed-1].eventBytes + appendWeight*w.totals[w.indexed-1].appends
}

// HasBundle reports whether a verdict stored events.
func HasBundle(v *pb.Verdict) bool { return len(v.GetName()) > 0 || len(v.GetBody()) > 0 }

// skips tells, for ascending places in a bundle, which appends did not count.
type skips []uint32

func (s *skips) has(place int) bool {
	for len(*s) > 0 && int((*s)[0]) < place {
		*s = (*s)[1:]
	}
	return len(*s) > 0 && int((*s)[0]) == place
}

// Index takes the heads of the first unindexed verdict's bundle, and the size of its body. b is nil if it has none.
func (w *Window) Index(b *wire.Bundle, size int) {
	v, sum := w.Unindexed()[0], total{}
	if w.indexed > 0 {
		sum = w.totals[w.indexed-1]
	}
	if b != nil {
		w.stretches = w.stretches[:0]
		eachCounted(b, v, false, func(a *wire.Append, _ Place) bool {
			w.stretches = append(w.stretches, stretch{a.Shard, a.Count, a.Seq})
			return true
		})
		if len(b.Hints) > 0 { // first, since Find goes by the streams' records
			w.mu.Lock()
			w.hints = append(append(w.hints, make([]wire.SubjectHints, w.indexed-len(w.hints))...), slices.Clone(b.Hints))
			w.mu.Unlock()
		}
		w.streams.add(uint32(w.indexed), w.stretches)
		sum = total{sum.eventBytes + b.EventBytes(), sum.appends + maxCounted(b, v)}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.indexed, w.totals, w.packed = w.indexed+1, append(w.totals, sum), w.packed+int64(size)
	for r := range Ranges(v) {
		if w.ended == nil {
			w.ended = map[wire.ShardID][]wire.Range{}
		}
		w.ended[r.Shard] = append(w.ended[r.Shard], r)
	}
}

// Found is a stream's events in one verdict's bundle.
type Found struct {
	Verdict    *pb.Verdict
	First, End wire.Seq
	// Hints are those of the whole bundle.
	Hints wire.SubjectHints
}

// Find returns the indexed verdicts that hold a stream's events from `from` up to end, in order.
func (w *Window) Find(shard wire.ShardID, from, end wire.Seq) (found []Found) {
	var verdicts []*pb.Verdict
	var hints []wire.SubjectHints
	for r := range w.streams.backward(shard) {
		f := Found{First: r.first, End: r.first + wire.Seq(r.count)}
		if f.End <= from {
			break
		}
		if verdicts == nil { // only now are they sure to include the record's
			w.mu.RLock()
			verdicts, hints = w.verdicts, w.hints
			w.mu.RUnlock()
		}
		if f.Verdict = verdicts[r.verdict]; int(r.verdict) < len(hints) {
			f.Hints = hints[r.verdict]
		}
		if r.first < end {
			found = append(found, f)
		}
	}
	slices.Reverse(found)
	return found
}

// Lacking returns a function that reports whether the i-th verdict above an index is known to have no event of a subject.
func (w *Window) Lacking(subject string, after uint64) func(i int) bool {
	w.mu.RLock()
	defer w.mu.RUnlock()
	hint, from, indexed, hints := wire.HintOf([]byte(subject)), w.above(after), w.indexed, w.hints
	return func(i int) bool { return from+i < indexed && (from+i >= len(hints) || !hints[from+i].MayHave(hint)) }
}

// LastEnded returns the stream's indexed range with the highest token up to the given one, or the zero Range.
func (w *Window) LastEnded(shard wire.ShardID, token wire.Token) wire.Range {
	w.mu.RLock()
	defer w.mu.RUnlock()
	for _, r := range slices.Backward(w.ended[shard]) {
		if r.Token <= token {
			return r
		}
	}
	return wire.Range{}
}

// Ranges yields the token ranges that a verdict ended.
func Ranges(v *pb.Verdict) func(yield func(wire.Range) bool) {
	return func(yield func(wire.Range) bool) {
		for e := v.GetEnded(); len(e) >= 4; e = e[4:] {
			var saves uint64
			if e[2] == 0 && len(e) >= 8 {
				saves, e = e[3], e[4:]
			}
			if !yield(wire.Range{Shard: wire.ShardID(e[0]), Token: wire.Token(e[1]), First: wire.Seq(e[2]), End: wire.Seq(e[3]), Saves: saves, Index: v.GetIndex()}) {
				return
			}
		}
	}
}

// sortedRanges returns the ranges that the verdicts ended, sorted by (stream, token).
func sortedRanges(verdicts []*pb.Verdict) (ranges []wire.Range) {
	for _, v := range verdicts {
		ranges = slices.AppendSeq(ranges, Ranges(v))
	}
	slices.SortStableFunc(ranges, func(a, b wire.Range) int { return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Token, b.Token)) })
	return ranges
}

// fewStreams are looked up in the index one by one. For more, going through the bundles is likely to cost less.
const fewStreams = 1024

// Foreign reports, for each of some consecutive verdicts, whether it is known to have no event of the streams in some ranges, which are
// pairs of a first and an end id. It returns nil if the ranges are nil, or hold too many streams.
func (w *Window) Foreign(verdicts []*pb.Verdict, ranges []wire.ShardID) []bool {
	streams := 0
	for pair := range slices.Chunk(ranges, 2) {
		if len(pair) < 2 || pair[1] < pair[0] {
			return nil
		}
		streams += int(pair[1] - pair[0])
	}
	if ranges == nil || streams > fewStreams || len(verdicts) == 0 {
		return nil
	}
	w.mu.RLock()
	from, indexed := w.above(verdicts[0].GetIndex()-1), w.indexed
	w.mu.RUnlock()
	foreign := make([]bool, len(verdicts))
	for i := range foreign {
		foreign[i] = from+i < indexed
	}
	for pair := range slices.Chunk(ranges, 2) {
		for id := pair[0]; id < pair[1]; id++ {
			for r := range w.streams.backward(id) {
				if i := int(r.verdict) - from; i < 0 {
					break
				} else if i < len(foreign) {
					foreign[i] = false
				}
			}
		}
	}
	return foreign
}
