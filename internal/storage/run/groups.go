package run

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/sys/priority"
)

const (
	// So many groups may wait for each helper, which has a millisecond's work then.
	groupsPerHelper = 8
	// So many may wait to be written, behind one that a helper has not finished.
	mostUnwritten = 64
)

// SpanWork is how many bytes of events take about as long to go through as one span does.
const SpanWork = 64

// endedGroup is a block and its spans.
type endedGroup struct {
	spans       []Span
	raw, packed []byte   // both empty if the spans are all trimmed, and only raw if the block is a copy
	codec       byte     // of raw
	subjects    []cut    // if they go into a column
	hashes      []uint64 // of its subjects and marks

	// Both say that a helper has it. One can be looked at, and the other waited for.
	away    atomic.Bool
	helping sync.WaitGroup
}

var endedGroups = sync.Pool{New: func() any { return new(endedGroup) }}

func (g *endedGroup) pack(codec byte, with packer) {
	if len(g.subjects) > 0 {
		g.packed = compressApart(g.packed, g.raw, g.subjects, codec, with)
	} else if len(g.raw) > 0 {
		g.packed = with(g.packed, g.raw, codec)
	}
}

func (g *endedGroup) compress(pacer *priority.Pacer) {
	g.pack(g.codec, compress)
	pacer.Worked(max(len(g.raw), len(g.packed), len(g.spans)*SpanWork))
}

// startHelpers starts goroutines that compress groups until w.toHelpers is closed.
func (w *writer) startHelpers(count int) {
	if count == 0 {
		return
	}
	groups, pacer := make(chan *endedGroup, count*groupsPerHelper), w.pacer
	w.toHelpers = groups
	for range count {
		go func() {
			for g := range groups {
				g.compress(pacer)
				g.away.Store(false)
				g.helping.Done()
			}
		}()
	}
}

// nextGroup returns a group to fill, which counts as part of the run from then on.
func (w *writer) nextGroup() *endedGroup {
	w.passOn(mostUnwritten)
	g := endedGroups.Get().(*endedGroup)
	g.spans, g.raw, g.packed, g.hashes, g.subjects = g.spans[:0], g.raw[:0], g.packed[:0], g.hashes[:0], g.subjects[:0]
	w.filled = g
	return g
}

// passOn has the latest group compressed. It writes the oldest ones that are ready, and more until only so many are left.
//
// If the helpers have enough to do, the writer compresses the group itself. A goroutine that waits is likely to go on in
// another core, with none of its memory in the cache. See journal/cost-of-runs.md.
func (w *writer) passOn(left int) {
	if g := w.filled; g != nil {
		if w.filled, w.unwritten = nil, append(w.unwritten, g); len(g.raw) > 0 && len(w.toHelpers) < cap(w.toHelpers) {
			g.away.Store(true)
			g.helping.Add(1)
			w.toHelpers <- g
		} else {
			g.compress(w.pacer)
		}
	}
	for len(w.unwritten) > left || len(w.unwritten) > 0 && !w.unwritten[0].away.Load() {
		g := w.unwritten[0]
		w.unwritten = slices.Delete(w.unwritten, 0, 1)
		g.helping.Wait()
		w.writeGroup(g)
		endedGroups.Put(g)
	}
}
