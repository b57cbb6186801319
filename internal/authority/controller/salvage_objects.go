package controller

import (
	"context"
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/salvage"
)

// A lost object needs no stand-in while some node has its index. Once its events are trimmed, the run is written again
// from the index alone, like any other that has been trimmed.

// surveyedObjects is what a set's nodes say of the archive.
type surveyedObjects struct {
	// unread has the spans of each object that some node could not read.
	unread map[run.Extent]map[spanID]bool
	// rescued has those that a node can read in a damaged copy of its own.
	rescued map[run.Extent]map[spanID]bool
	states  map[run.Extent][]salvage.ObjectState
}

type spanID struct {
	shard      wire.ShardID
	first, end wire.Seq
}

func (o *surveyedObjects) add(h salvage.Holding) {
	if o.states == nil {
		o.unread, o.rescued, o.states = map[run.Extent]map[spanID]bool{}, map[run.Extent]map[spanID]bool{}, map[run.Extent][]salvage.ObjectState{}
	}
	if h.Bundle {
		return
	}
	o.states[h.Extent] = append(o.states[h.Extent], h.Object)
	spans := o.unread
	if h.Object == salvage.CopyDamaged {
		spans = o.rescued
	} else if h.Object != salvage.ObjectMissing && h.Object != salvage.ObjectDamaged {
		return
	}
	if spans[h.Extent] == nil {
		spans[h.Extent] = map[spanID]bool{}
	}
	for _, span := range h.Spans {
		if !span.Trimmed {
			spans[h.Extent][spanID{span.Shard, span.First, span.End}] = true
		}
	}
}

// unreadEnds returns, for each stream, where the last span of an object ends that no node could read.
func (o *surveyedObjects) unreadEnds(extent run.Extent) map[wire.ShardID]wire.Seq {
	ends := map[wire.ShardID]wire.Seq{}
	for span := range o.unread[extent] {
		if !o.rescued[extent][span] {
			ends[span.shard] = max(ends[span.shard], span.end)
		}
	}
	return ends
}

// unreadSpans returns the events of an object that some node could not read, in order.
func (o *surveyedObjects) unreadSpans(extent run.Extent) (spans []run.Span) {
	for span := range o.unread[extent] {
		spans = append(spans, run.Span{Shard: span.shard, First: span.first, End: span.end})
	}
	return run.Join(spans)
}

// isLost takes an object that some node could not read. One node that finds it shows that the others only look in the wrong
// place. But a node knows of damage only if it has read those bytes.
func (o *surveyedObjects) isLost(extent run.Extent) bool {
	states := o.states[extent]
	return !slices.Contains(states, salvage.NotArchived) && (!slices.Contains(states, salvage.ObjectFound) || slices.Contains(states, salvage.ObjectDamaged))
}

// lost returns the events of the objects that are lost, as trimmed spans.
func (o *surveyedObjects) lost() (all salvage.Holding) {
	for extent := range o.unread {
		if !o.isLost(extent) {
			continue
		}
		for id, end := range o.unreadEnds(extent) {
			all.Spans = append(all.Spans, run.Span{Shard: id, End: end, Trimmed: true})
		}
	}
	return all
}

// showDamage has each of a set's nodes read a lost event of each damaged object. Only the node that leads writes such a run again,
// and it knows of the damage only if it has met it.
func (c *Controller) showDamage(ctx context.Context, src query.Source, o *surveyedObjects) {
	for extent := range o.unread {
		ends := o.unreadEnds(extent)
		if len(ends) == 0 || !slices.Contains(o.states[extent], salvage.ObjectDamaged) {
			continue
		}
		id := slices.Min(slices.Collect(maps.Keys(ends)))
		_ = onEachNode(ctx, src, func(ctx context.Context, m *pb.SetMember) error {
			_ = c.Nodes.Of(m).Set(src.Set).Read(ctx, src.At, id, ends[id]-1, ends[id], extent.Through, func(storage.Event) bool { return false })
			return nil
		})
	}
}

// dropStale forgets the objects that have been merged into a committed run which a node has read. That one alone says what is lost.
func (inv *inventory) dropStale(committed catalog.Runs) {
	maps.DeleteFunc(inv.objects.unread, func(extent run.Extent, _ map[spanID]bool) bool {
		a, _ := committed.Next(extent.After)
		return a.Extent != extent && a.Covers(extent) && inv.read[runID{a.Extent, a.Sum}]
	})
}

// goneWhole reports whether each of so many nodes has neither a run's object nor its index.
func (o *surveyedObjects) goneWhole(extent run.Extent, nodes int) bool {
	return slices.Equal(o.states[extent], slices.Repeat([]salvage.ObjectState{salvage.ObjectAndIndexMissing}, nodes))
}
