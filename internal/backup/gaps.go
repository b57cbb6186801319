package backup

import (
	"fmt"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A cluster cannot tell which of several lost pieces held which numbers of a gap. If the last backup has some of those pieces, the gap
// in the others may begin before or after the end of its events. The chain then cannot go on.

// checkGapsFollow fails with errDiverged unless the new runs' gaps take up where the earlier backup ended.
func (b *Backup) checkGapsFollow() (failure error) {
	diverge := func(id wire.ShardID) {
		failure = fmt.Errorf("%w: the last backup has events of %q that the cluster has given up", errDiverged, b.State.AppendName(nil, id))
	}
	if err := b.eachSpan(func(_ int, span run.Span) {
		if id := span.Shard; int(id) < min(len(b.earlier), b.State.Shards()) && (!span.Trimmed || span.Gap) {
			if kept, _ := b.State.Bounds(id); max(span.First, kept) < min(span.End, b.earlier[id]) {
				diverge(id)
			}
		}
	}); err != nil {
		return err
	}
	for _, h := range b.Holes {
		if failure == nil && int(h.Shard) < len(b.earlier) && h.First == b.earlier[h.Shard] && b.gapBeginsAt(h) {
			diverge(h.Shard)
		}
	}
	return failure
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
