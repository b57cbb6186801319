package query

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
)

// A freed event has no time label. Where labels may have gone back, a search for a time can therefore pass one that was late enough.
// So if events have been trimmed since the seek, the search goes through that part of the log again for their marks, and each share
// is told of those before it begins.

// doubts has the marks that a search has passed, of the streams that have been trimmed since its seek.
type doubts struct {
	// The log has been looked at through done. A pass from from to goal is under way if that is higher, and has come as far as at in set.
	done, from, goal uint64
	set              int
	at               *pb.FeedPlace

	page, found passedOver
	sorted      []doubt // found, by stream. It is never changed in place
}

type doubt struct {
	shard  wire.ShardID
	before wire.Seq
}

// findDoubts looks at the log above from, through through, unless nothing has been trimmed since the seek.
func (f *feedPage) findDoubts(d *doubts, seek, from, through uint64) error {
	for d.done < d.goal || max(from, d.done) < through {
		switch {
		case d.done >= d.goal:
			// A node may have freed events for a trim that this server has yet to apply.
			if err := f.freshen(false); err != nil {
				return err
			}
			d.from, d.goal, d.set, d.at = max(from, d.done), through, 0, nil
			f.server.Peek(func(m *state.Machine) {
				if m.LastTrim() <= seek {
					d.done = through
				}
			})
		case d.set >= len(f.sources):
			d.done, d.sorted = d.goal, nil
			for _, id := range slices.Sorted(maps.Keys(d.found)) {
				d.sorted = append(d.sorted, doubt{id, d.found[id]})
			}
		case d.at.GetAfter() >= d.goal:
			d.set, d.at = d.set+1, nil
		default:
			if passed, err := f.probeSet(d.set, d.probe); err != nil {
				return err
			} else if passed {
				d.at = &pb.FeedPlace{After: d.goal}
			}
			for id, before := range d.page {
				if f.lastTrimOf(id) > seek {
					d.found.raise(id, before)
				}
			}
			d.page = nil
		}
	}
	return nil
}

func (d *doubts) probe(ctx context.Context, h storage.History, at storage.At) error {
	next, err := h.Page(ctx, at, storage.PageQuery{From: cmp.Or(d.at, &pb.FeedPlace{After: d.from}), Goal: d.goal}, d)
	if err == nil {
		d.at = next
	}
	return err
}

// Gone implements storage.PageSink.
func (d *doubts) Gone(id wire.ShardID, before wire.Seq, _ uint64) { d.page.raise(id, before) }

// Event implements storage.PageSink.
func (*doubts) Event(wire.ShardID, storage.Event) {}

// Stretch implements storage.PageSink.
func (*doubts) Stretch(uint64, uint64, int64) {}

// WantsOnlyLabels implements storage.LabelSink.
func (*doubts) WantsOnlyLabels() {}

// tellDoubts lists as missed those of the share that it has yet to be told of, and reports whether they all fit in the page.
func (f *feedPage) tellDoubts() (all bool) {
	first, _ := slices.BinarySearchFunc(f.doubted, f.start.Told, func(d doubt, id wire.ShardID) int { return cmp.Compare(d.shard, id) })
	for _, d := range f.doubted[first:] {
		if f.full() {
			return false
		}
		if f.start.Told = d.shard + 1; f.at.Share.Has(d.shard) {
			f.Gone(d.shard, d.before, f.index)
		}
	}
	return true
}
