package backup

import (
	"context"
	"io"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A set's runs in a backup were read at different times, and maybe from different nodes. A merge in between joins a
// stream's trimmed spans, so one of those may overlap spans of other runs, or reach past the backup's index. A cluster
// needs runs whose numbers only go up. So trimmed events are left to the latest run that names them, where a feed that has
// not passed them will still meet them. See journal/holes-in-backups.md.

// copyRun writes a run as a cluster needs it. Call it for a set's runs from the last to the first. starts has the
// number with which each stream goes on in the later ones, and copyRun lowers it.
func (b *Backup) copyRun(dst io.Writer, i int, starts []wire.Seq) (run.Info, error) {
	f := &fitted{backup: b, through: b.runs[i].Through, ends: map[wire.ShardID]wire.Seq{}}
	var last run.Span
	var end wire.Seq
	holdsTrimmed := false
	r, err := b.walk(i, func(span run.Span) {
		if last.End == 0 || span.Shard != last.Shard {
			if end = 0; int(span.Shard) < len(starts) {
				end = starts[span.Shard]
				starts[span.Shard] = min(end, span.First)
			}
		}
		if last = span; span.End > end {
			f.ends[span.Shard] = end
		}
		holdsTrimmed = holdsTrimmed || !span.Trimmed && span.First < b.firstKept(span.Shard)
	})
	if err != nil {
		return run.Info{}, err
	}
	for _, h := range b.Holes {
		if h.run == i {
			f.holes = append(f.holes, h)
		}
	}
	if !holdsTrimmed && len(f.ends)+len(f.holes) == 0 {
		_, err = io.CopyBuffer(dst, io.NewSectionReader(b.file(i), 0, b.runs[i].Bytes), make([]byte, bufferSize))
		return b.runs[i], err
	}
	f.Cursor = r.Seek(b.file(i), 0, 0)
	defer f.Close()
	return run.Write(context.Background(), dst, run.Contents{Header: r.Header(), Spans: f, Ended: r.Ended(), Cuts: r.Cuts(), First: b.firstKept})
}

// fitted is a cursor over a run whose trimmed events are cut off at given ends. It adds a trimmed span for each hole,
// so that a feed reports the hole.
type fitted struct {
	run.Cursor
	backup  *Backup
	through uint64
	ends    map[wire.ShardID]wire.Seq
	holes   []Hole

	span run.Span
	// waiting says that the inner cursor is on a span that is yet to be given out, and done that it has no more.
	waiting, done bool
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
	h, index := f.holes[0], f.through
	if next := f.Cursor.Span(); !f.done {
		if next.Shard < h.Shard || next.Shard == h.Shard && next.First < h.End {
			return false
		}
		if next.Shard == h.Shard && !next.Trimmed {
			if events, err := f.Events(); err == nil { // or else the writer meets the failure next
				index = events[0].Index
			}
		}
	}
	f.span, f.holes = run.Span{Shard: h.Shard, First: h.First, End: h.End, LastIndex: index, Trimmed: true}, f.holes[1:]
	return true
}
