package backup

import (
	"context"
	"io"
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A set's runs in a backup were read at different times, and maybe from different nodes. A merge in between joins a
// stream's trimmed spans, so one of those may overlap spans of other runs, or reach past the backup's index. A cluster
// needs runs whose numbers only go up. So trimmed events are left to the latest run that names them, where a feed that has
// not passed them will still meet them. See journal/holes-in-backups.md.

// fit opens a run as a cluster needs it. Call it for a set's runs from the last to the first. starts has the
// number with which each stream goes on in the later ones, and fit lowers it.
func (b *Backup) fit(i int, starts []wire.Seq) (_ *fitted, err error) {
	if err := b.findLastEvents(); err != nil {
		return nil, err
	}
	f := &fitted{backup: b, ends: map[wire.ShardID]wire.Seq{}}
	var last run.Span
	var end wire.Seq
	f.run, err = b.runs[i].walk(func(span run.Span) {
		if last.End == 0 || span.Shard != last.Shard {
			if end = 0; int(span.Shard) < len(starts) {
				end = starts[span.Shard]
				if span.Trimmed && b.endsBefore(span.Shard, b.runs[i].After) {
					end = 0 // all that the span has of the backup's events is named where they were
				} else {
					starts[span.Shard] = min(end, span.First)
				}
			}
		}
		if last = span; span.End > end {
			f.ends[span.Shard] = end
		}
		f.outlasts = f.outlasts || span.Trimmed && span.LastIndex > b.lastAppend(span.Shard)
		f.holdsTrimmed = f.holdsTrimmed || !span.Trimmed && span.First < b.firstKept(span.Shard)
	})
	if err != nil {
		return nil, err
	}
	for _, h := range b.Holes {
		if h.run == i {
			f.holes = append(f.holes, h)
		}
	}
	f.Cursor = f.run.Seek(b.runs[i].file, 0, 0)
	return f, nil
}

// lastAppend returns the log index of a stream's last append in the backup, or the highest index if that is not known.
func (b *Backup) lastAppend(id wire.ShardID) uint64 {
	if int(id) >= b.State.Shards() || b.State.LastAppend(id) == 0 {
		return math.MaxUint64
	}
	return b.State.LastAppend(id)
}

// endsBefore reports whether a run that ends by a log index names a stream's last event.
func (b *Backup) endsBefore(id wire.ShardID, index uint64) bool {
	return b.lastAppend(id) <= index && b.lastNamed[id]
}

// findLastEvents fills in lastNamed, once.
func (b *Backup) findLastEvents() error {
	if b.lastNamed != nil {
		return nil
	}
	named := make([]bool, b.State.Shards())
	for _, r := range b.runs {
		if _, err := r.walk(func(span run.Span) {
			if last := b.lastAppend(span.Shard); r.After < last && last <= r.Through && span.First < b.next(span.Shard) && b.next(span.Shard) <= span.End {
				named[span.Shard] = true
			}
		}); err != nil {
			return err
		}
	}
	b.lastNamed = named
	return nil
}

// fitted is a cursor over a run whose trimmed events are cut off at given ends. It adds a trimmed span for each hole,
// so that a feed reports the hole.
type fitted struct {
	run.Cursor
	backup *Backup
	run    *run.Reader
	ends   map[wire.ShardID]wire.Seq
	holes  []Hole
	// holdsTrimmed says that the run has events which the state has trimmed.
	holdsTrimmed bool
	// outlasts says that a trimmed span has a log index after its stream's last append.
	outlasts bool

	span run.Span
	// waiting says that the inner cursor is on a span that is yet to be given out, and done that it has no more.
	waiting, done bool
}

// write writes the run, and only copies it if it fits as it is.
func (f *fitted) write(dst io.Writer, stored storedRun, scratch func() (Scratch, error)) (run.Info, error) {
	if !f.holdsTrimmed && !f.outlasts && len(f.ends)+len(f.holes) == 0 {
		_, err := io.CopyBuffer(dst, io.NewSectionReader(stored.file, 0, stored.Bytes), make([]byte, bufferSize))
		return stored.Info, err
	}
	return run.WriteTwice(dst, func(dst io.Writer) (run.Info, error) {
		spans := *f
		spans.Cursor = f.run.Seek(stored.file, 0, 0)
		defer spans.Close()
		return run.Write(context.Background(), dst, run.Contents{Header: f.run.Header(), Spans: &spans, Ended: f.run.Ended(), Cuts: f.run.Cuts(), First: f.backup.firstKept,
			Scratch: scratch, Version3: f.run.Version3()})
	})
}

func (f *fitted) Span() run.Span { return f.span }

func (f *fitted) Next() bool {
	for {
		if !f.waiting && !f.done {
			f.waiting = f.Cursor.Next()
			f.done = !f.waiting
		}
		if f.takeHole() {
			return true
		} else if f.done {
			return false
		}
		f.span, f.waiting = f.Cursor.Span(), false
		if end, cut := f.ends[f.span.Shard]; cut && (f.span.Trimmed || f.span.End <= f.backup.firstKept(f.span.Shard)) {
			f.span.End = min(f.span.End, end)
		}
		if f.span.Trimmed { // or a feed that has had all the stream's events would be told that it missed some
			f.span.LastIndex = min(f.span.LastIndex, max(f.backup.lastAppend(f.span.Shard), f.run.Header().After+1))
		}
		if f.span.First < f.span.End {
			return true
		}
	}
}

// takeHole moves to the next hole, if that comes before the inner cursor's span.
func (f *fitted) takeHole() bool {
	if len(f.holes) == 0 {
		return false
	}
	h := f.holes[0]
	index := max(min(f.run.Header().Through, f.backup.lastAppend(h.Shard)), f.run.Header().After+1)
	if next := f.Cursor.Span(); !f.done {
		if next.Shard < h.Shard || next.Shard == h.Shard && next.First < h.End {
			return false
		}
		if next.Shard == h.Shard && next.Gap {
			index = next.LastIndex
		} else if next.Shard == h.Shard && !next.Trimmed {
			if events, err := f.Events(); err == nil { // or else the writer meets the failure next
				index = events[0].Index
			}
		}
	}
	f.span, f.holes = run.Span{Shard: h.Shard, First: h.First, End: h.End, LastIndex: index, Trimmed: true, Gap: h.Gap}, f.holes[1:]
	return true
}

// mergeRuns writes so many consecutive runs of a set as one, without their trimmed events.
func (b *Backup) mergeRuns(ctx context.Context, dst io.Writer, first, count int, scratch func() (Scratch, error)) (run.Info, error) {
	cursors, readers, starts := make([]run.Cursor, count), make([]*run.Reader, count), b.nexts()
	for i := range slices.Backward(cursors) {
		f, err := b.fit(first+i, starts)
		if err != nil {
			return run.Info{}, err
		}
		defer f.Close()
		cursors[i], readers[i] = f, f.run
	}
	c := run.Merged(readers, cursors, b.runs[first].Level+1)
	c.First, c.Scratch = b.firstKept, scratch
	return run.Write(ctx, dst, c)
}
