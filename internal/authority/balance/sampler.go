// Package balance measures the load of the pools' blocks, and plans what the leader commits to even it out. It is pure.
//
// A Sampler picks some of the appends as they are applied, a Meter adds those up by block, and a Planner turns that into
// weights and moves. None of it is replicated, and a wrong plan costs only evenness. See journal/dealing-by-load.md.
package balance

import (
	"slices"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
)

const (
	// A load is counted in events, and eventBytes count as one more.
	eventBytes = 1024
	// The sampler aims for so many picks in a span, and never keeps more than twice that.
	picksPerSpan = 1 << 16
)

// Pick is an append, and the load that it stands for.
type Pick struct {
	Shard wire.ShardID
	Load  float32
	// OfEvents is the part of the load that is events, and not bytes.
	OfEvents float32
}

// Sampler picks appends at equal steps of their load. The zero value is ready. Its caller keeps its calls apart.
type Sampler struct {
	step       int // in bytes
	last, span []Pick
	// entries has a place for each entry of a batch.
	entries []entryPicks
}

type entryPicks struct {
	picks []Pick
	skip  int
}

// Prepare comes before a batch of so many entries.
func (s *Sampler) Prepare(entries int) {
	for s.step = max(s.step, eventBytes); len(s.entries) < entries; {
		s.entries = append(s.entries, entryPicks{skip: len(s.entries) * eventBytes % s.step})
	}
}

// Pick may be called for several entries at once.
func (s *Sampler) Pick(entry int, out *state.Outcome) {
	e, step := s.entries[entry], s.step
	for a := range out.Counted {
		events := int(a.Count) * eventBytes
		if e.skip -= events + int(a.Size); e.skip < 0 {
			stands := (step - 1 - e.skip) / step * step
			e.picks = append(e.picks, Pick{a.Shard, float32(stands) / eventBytes, float32(events) / float32(events+int(a.Size))})
			e.skip += stands
		}
	}
	s.entries[entry] = e
}

// Keep follows the batch, for each of its entries.
func (s *Sampler) Keep(entry int) {
	e := &s.entries[entry]
	if s.span, e.picks = append(s.span, e.picks...), e.picks[:0]; len(s.span) > 2*picksPerSpan {
		for i := range len(s.span) / 2 {
			p := s.span[2*i+int(uint32(i)*0x9e3779b9>>31)] // not always the first of the two, which may be of one shard
			s.span[i] = Pick{p.Shard, 2 * p.Load, p.OfEvents}
		}
		s.span, s.step = s.span[:len(s.span)/2], 2*s.step+1
	}
}

// Recent returns a copy of the picks of the last span and the present one.
func (s *Sampler) Recent() []Pick { return slices.Concat(s.last, s.span) }

// EndSpan returns the picks since its last call, and takes over the memory of spare.
func (s *Sampler) EndSpan(spare []Pick) []Pick {
	s.last, s.span, s.step = s.span, spare[:0], max(s.step*len(s.span)/picksPerSpan|1, eventBytes)
	return s.last
}
