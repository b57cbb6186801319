package backup

import (
	"fmt"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A cluster cannot tell which of several lost pieces held which numbers of a gap. If the last backup has some of those pieces, the gap
// in the others may begin before or after the end of its events. The chain then cannot go on.

// checkGapsFollow fails with errDiverged unless the new runs' gaps take up where the earlier backup, at a log index, ended.
func (b *Backup) checkGapsFollow(after uint64) error {
	if b.earlier == nil {
		return nil
	}
	for _, h := range b.Holes {
		if int(h.Shard) < len(b.earlier) && h.First == b.earlier[h.Shard] && b.gapBeginsAt(h) {
			return b.errGivenUp(h.Shard)
		}
	}
	return each(b.runs, runsAtOnce, func(_ int, stored storedRun) error { return b.checkNoneAgain(stored, after) })
}

func (b *Backup) errGivenUp(id wire.ShardID) error {
	return fmt.Errorf("%w: the last backup has events of %q that the cluster has given up", errDiverged, b.State.AppendName(nil, id))
}

// checkNoneAgain fails if a run has one of the earlier backup's numbers at a later log index. It may have them where they
// were, since a backup that was taken at the same time may end inside it.
func (b *Backup) checkNoneAgain(stored storedRun, after uint64) error {
	r, err := run.Open(stored.Info, stored.file)
	if err != nil {
		return err
	}
	spans := r.Seek(stored.file, 0, 0)
	defer spans.Close()
	for spans.Next() {
		span := spans.Span()
		if int(span.Shard) >= min(len(b.earlier), b.State.Shards()) || span.LastIndex <= after || span.Trimmed && !span.Gap {
			continue
		}
		kept, _ := b.State.Bounds(span.Shard)
		end := min(span.End, b.earlier[span.Shard])
		if end <= max(span.First, kept) {
			continue
		} else if span.Gap {
			return b.errGivenUp(span.Shard)
		} else if events, err := spans.Events(); err != nil {
			return err
		} else if events[end-1-span.First].Index > after {
			return b.errGivenUp(span.Shard)
		}
	}
	return spans.Err()
}

// gapBeginsAt reports whether a hole ends at a gap, or at the mark of one, which has no token.
func (b *Backup) gapBeginsAt(h Hole) bool {
	if h.run < 0 {
		return false
	}
	stored := b.runs[h.run]
	r, err := run.Open(stored.Info, stored.file)
	if err != nil {
		return false
	}
	spans := r.Seek(stored.file, h.Shard, h.End)
	defer spans.Close()
	if !spans.Next() || spans.Span().Shard != h.Shard || spans.Span().First != h.End {
		return false
	} else if spans.Span().Trimmed {
		return spans.Span().Gap
	}
	events, err := spans.Events()
	return err == nil && events[0].Token == 0
}
