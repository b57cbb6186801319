package repair

import (
	"cmp"
	"context"
	"io"
	"slices"

	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// An object's name changes whenever it is rewritten or merged. So if the archive or the log has gone back, the events of an object that
// is lost may lie there under another name. See journal/searching-before-a-loss.md.

// Spares reads a run's events from the archive's other objects, and from former nodes. It is quickest if the spans come in order.
type Spares []*spare

type spare struct {
	*run.Reader
	blocks io.ReaderAt
	// through is the last log index at which its history is shown to be the run's.
	through uint64
	// spans is at the first span that ends after last, if more says so.
	spans run.Cursor
	more  bool
	last  run.Span
}

// Spares opens the former nodes' parts of a run, and if it is archived the other objects that overlap it. It fails if it cannot
// search those places. The caller closes the result.
func (rp *Repairer) Spares(ctx context.Context, r catalog.Run) (Spares, error) {
	spares, err := rp.formerSpares(ctx, r)
	if err != nil || !r.Archived {
		return spares, err
	}
	h, err := rp.Catalog.Hold(r)
	if err != nil {
		return nil, err
	}
	defer h.Release()
	objects, err := rp.Archiver.Objects(ctx)
	for _, o := range objects {
		if o.Name == rp.Archiver.ObjectName(r.Info) || o.Run.Through <= r.After || r.Through <= o.Run.After {
			continue
		}
		index, err := run.Open(o.Run, o.Bytes)
		if archiver.IsDamage(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		spares = append(spares, &spare{Reader: index, blocks: o.Bytes, through: lastSharedCut(h.Reader, index)})
	}
	return spares, err
}

// SpareOf reads one run, which is of this history through a log index.
func SpareOf(index *run.Reader, blocks io.ReaderAt, through uint64) Spares {
	return Spares{{Reader: index, blocks: blocks, through: through}}
}

// lastSharedCut returns the last log index at which two runs have the same digest, or 0.
func lastSharedCut(a, b *run.Reader) (last uint64) {
	digests := map[uint64]uint64{a.Header().Through: a.Header().Digest}
	for _, c := range a.Cuts() {
		digests[c.Index] = c.Digest
	}
	for _, c := range append(slices.Clone(b.Cuts()), run.Cut{Index: b.Header().Through, Digest: b.Header().Digest}) {
		if digest, known := digests[c.Index]; known && digest == c.Digest {
			last = c.Index
		}
	}
	return last
}

// Close frees what reading has taken.
func (ss Spares) Close() {
	for _, s := range ss {
		if s.spans != nil {
			s.spans.Close()
			s.spans = nil
		}
	}
}

// Read returns those of a span's events that some object has in a sound block, in order.
func (ss Spares) Read(span run.Span) (events []run.Event, err error) {
	for i := 0; i < len(ss) && err == nil; i++ {
		events, err = ss[i].appendEvents(events, span)
	}
	slices.SortFunc(events, func(a, b run.Event) int { return cmp.Compare(a.Seq, b.Seq) })
	return slices.CompactFunc(events, func(a, b run.Event) bool { return a.Seq == b.Seq }), err
}

func (s *spare) appendEvents(events []run.Event, wanted run.Span) ([]run.Event, error) {
	if s.spans == nil || wanted.Shard < s.last.Shard || wanted.Shard == s.last.Shard && wanted.First < s.last.End {
		Spares{s}.Close()
		s.spans = s.Seek(s.blocks, wanted.Shard, wanted.First)
		s.more = s.spans.Next()
	}
	for s.last = wanted; s.more; s.more = s.spans.Next() {
		at := s.spans.Span()
		if at.Shard < wanted.Shard || at.Shard == wanted.Shard && (at.End <= wanted.First || at.Trimmed) {
			continue
		} else if at.Shard > wanted.Shard || at.First >= wanted.End {
			break
		}
		all, err := s.spans.Events()
		if err != nil && !archiver.IsDamage(err) {
			return nil, err
		}
		for _, e := range all {
			if err == nil && wanted.First <= e.Seq && e.Seq < wanted.End && e.Index <= s.through {
				e.Data = slices.Clone(e.Data)
				events = append(events, e)
			}
		}
		if at.End > wanted.End {
			break
		}
	}
	return events, s.spans.Err()
}
