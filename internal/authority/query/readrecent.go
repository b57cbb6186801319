package query

import (
	"context"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A search by time looks just after the archived runs first. An event there that is early enough shows that they are all too early,
// and the search then asks nothing of the archive. See journal/local-work-first.md.

// witnessBytes of other streams' events are looked at for that.
const witnessBytes = 16 << 10

// archivedThrough returns the log index at which the latest archived run of some sets ends, or 0.
func (a Call) archivedThrough(sources []Source) (through uint64) {
	a.server.Peek(func(m *state.Machine) {
		for _, src := range sources {
			if names := m.ArchivedNames(src.Set); len(names) > 0 {
				last, _ := run.ParseName(names[len(names)-1])
				through = max(through, last.Through)
			}
		}
	})
	return through
}

// passArchived returns a number below which the stream's events are too early, or 0 if the disks do not show that for the archived ones.
// early says of an event of any stream that it and all before it in the log are too early.
func (a Call) passArchived(ctx context.Context, s stream, archived uint64, early func(storage.Event) bool) wire.Seq {
	own := firstAfter{index: archived, kept: s.first, seq: s.end, early: early}
	for _, src := range s.eventSources {
		if s.index > archived && a.pageToFirst(ctx, src, storage.PageQuery{Goal: s.index, Ranges: []wire.ShardID{s.id, s.id + 1}, Bytes: 1}, &own) != nil {
			return 0
		}
	}
	if own.afterEarly != 0 {
		return own.afterEarly
	} else if own.gap || s.index > archived && own.seq == s.end { // the events of a gap may have been late enough
		return 0
	}
	for _, src := range s.sources {
		others := firstAfter{index: archived, early: early}
		if a.pageToFirst(ctx, src, storage.PageQuery{Goal: src.At.Index, Bytes: witnessBytes}, &others) == nil && others.afterEarly != 0 {
			return own.seq
		}
	}
	return 0
}

// pageToFirst reads a set's log after the sink's index, until a page has had an event.
func (a Call) pageToFirst(ctx context.Context, src Source, q storage.PageQuery, to *firstAfter) error {
	src.Hurry, q.From, to.seen = true, &pb.FeedPlace{After: to.index}, false
	for q.From.GetAfter() < q.Goal && !to.seen {
		if err := a.nodes.Ask(ctx, src, a.local, func(h storage.History) error {
			next, err := h.Page(ctx, src.At, q, to)
			if err == nil {
				q.From = next
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// firstAfter is a storage.PageSink for the first events after a log index. Its numbers mean something only if those are of one stream.
type firstAfter struct {
	index uint64
	kept  wire.Seq
	early func(storage.Event) bool

	seen, gap bool
	// seq is the lowest number seen, and afterEarly follows the highest of an early event.
	seq, afterEarly wire.Seq
}

func (f *firstAfter) Event(_ wire.ShardID, e storage.Event) {
	if e.Index <= f.index {
		return
	} else if f.seen, f.seq = true, min(f.seq, e.Seq); f.early(e) {
		f.afterEarly = max(f.afterEarly, e.Seq+1)
	}
}

func (f *firstAfter) Gone(_ wire.ShardID, before wire.Seq, _ uint64) {
	f.gap = f.gap || before > f.kept
}
func (*firstAfter) Stretch(uint64, uint64, int64) {}
