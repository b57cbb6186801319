package controller

import (
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/salvage"
)

// A damaged run or a lost object still has its index. Its nodes write it again, with gaps for just the events that none of them
// can read. See journal/bugs/accept-loss-trims-streams-whose-lost-events-were-sealed.md.

// readable is what the nodes can give.
type readable struct {
	// firsts has each stream's first kept number, and lowest that of its first kept event that some node can read, or 0.
	firsts, lowest []wire.Seq
	// archived has, by set, its committed runs. copies are those runs' events that are also on some disk, or in an earlier object.
	archived [sets.Max]catalog.Runs
	copies   []run.Span
}

func (r *readable) note(set wire.SetID, h salvage.Holding) {
	onDisk := h.Object == salvage.NotArchived || h.Object == salvage.CopyDamaged
	a, covered := r.archived[set].Next(h.After)
	for _, span := range h.Spans {
		if id := span.Shard; (onDisk || h.Object == salvage.ObjectFound) && !span.Trimmed && int(id) < len(r.firsts) && span.End > r.firsts[id] {
			if span.First = max(span.First, r.firsts[id]); r.lowest[id] == 0 || span.First < r.lowest[id] {
				r.lowest[id] = span.First
			}
			if covered && (onDisk || a.Extent != h.Extent) {
				r.copies = append(r.copies, span)
			}
		}
	}
}

// rewrite is a run that some nodes cannot read all of. Its Holding is what they are told.
type rewrite struct {
	set wire.SetID
	salvage.Holding
	lost             []run.Span
	archived, needed bool
}

// findRewrites returns nil if the nodes cannot be told of some run.
func (v *survey) findRewrites() (all []*rewrite) {
	if !v.damage.allListed() {
		return nil
	}
	copies := run.Join(v.readable.copies)
	for set := range wire.SetID(len(v.sources)) {
		objects := &v.sets[set].objects
		for extent := range objects.unread {
			if !objects.isLost(extent) {
				continue
			}
			rw := &rewrite{set: set, Holding: salvage.Holding{Extent: extent, Object: salvage.ObjectMissing}, archived: true}
			for _, span := range objects.unreadSpans(extent) {
				saved, lost := span.Split(copies)
				rw.Spans, rw.lost = append(rw.Spans, saved...), append(rw.lost, lost...)
			}
			if rw.needed = len(rw.Spans) > 0; slices.Contains(objects.states[extent], salvage.ObjectDamaged) {
				rw.Object, rw.Spans = salvage.CopyUnread, rw.lost
			}
			all = append(all, rw)
		}
	}
	for id, unread := range v.damage.byRun {
		rw := &rewrite{set: id.set, Holding: salvage.Holding{Extent: id.Extent, Object: salvage.CopyUnread}}
		for _, span := range run.Join(unread) {
			_, lost := span.Split(v.keptStretches(span.Shard))
			rw.lost = append(rw.lost, lost...)
		}
		rw.Spans, all = rw.lost, append(all, rw)
	}
	if slices.ContainsFunc(all, func(rw *rewrite) bool { return rw.Digest == 0 }) {
		return nil
	}
	return all
}

// keptStretches returns what the nodes hold of a stream, without the events that some of them may have freed.
func (v *survey) keptStretches(id wire.ShardID) (spans []run.Span) {
	if int(id) >= len(v.held) {
		return nil
	}
	for _, s := range v.held[id] {
		spans = append(spans, run.Span{Shard: id, First: max(s.first, v.readable.firsts[id], v.freed[id]), End: s.end})
	}
	return run.Join(spans)
}

// noteLostObjects raises gone to the ends of the lost objects' events.
func (v *survey) noteLostObjects() {
	if v.rewrites = v.findRewrites(); v.rewrites == nil {
		for set := range v.sources {
			v.noteFreed(v.gone, v.sets[set].objects.lost())
		}
	}
	for _, rw := range v.rewrites {
		for _, span := range rw.lost {
			if rw.archived && int(span.Shard) < len(v.gone) {
				v.gone[span.Shard] = max(v.gone[span.Shard], min(span.End, v.ends[span.Shard]))
			}
		}
	}
}

// leaveGapsInRuns has the rewrites leave each gap that spares an earlier event. It returns, by stream, the number after the last.
func (v *survey) leaveGapsInRuns() map[wire.ShardID]wire.Seq {
	after := map[wire.ShardID]wire.Seq{}
	if v.rewrites == nil || v.ends == nil {
		return after
	}
	v.gone = slices.Clone(v.freed)
	for _, rw := range v.rewrites {
		for _, span := range rw.lost {
			switch id := span.Shard; {
			case v.holes[id] == 0:
			case v.readable.lowest[id] != 0 && v.readable.lowest[id] < span.First:
				rw.needed, after[id] = true, max(after[id], span.End)
				v.add(rw.set, salvage.Holding{Extent: rw.Extent, Spans: []run.Span{span}})
			case rw.archived:
				v.gone[id] = max(v.gone[id], span.End)
			}
		}
	}
	return after
}

// checkRewrites fails if a rewrite would give up an event that the plan does not list.
func (c *Controller) checkRewrites(v *survey, plan *lossPlan) error {
	for _, rw := range v.rewrites {
		if rw.needed && slices.ContainsFunc(rw.lost, func(s run.Span) bool {
			return s.End > plan.streams[s.Shard].whole && s.End > c.server.FirstKept(s.Shard)
		}) {
			return errStillFinding()
		}
	}
	return nil
}

func errStillFinding() error {
	return pb.Errorf(pb.Code_CODE_REFUSED, "nothing was changed, because the nodes are still finding events: try again")
}

// rewriteRuns comes after the stand-ins, without which a node may not trust the runs before them.
func (c *Controller) rewriteRuns(ctx context.Context, v *survey) error {
	for _, rw := range v.rewrites {
		if !rw.needed {
			continue
		}
		if err := onEachNode(ctx, v.sources[rw.set], func(ctx context.Context, m *pb.SetMember) error {
			return c.salvager(m).StandIn(ctx, rw.set, rw.Holding)
		}); err != nil {
			return err
		}
	}
	return nil
}
