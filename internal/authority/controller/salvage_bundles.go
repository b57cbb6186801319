package controller

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/salvage"
	"github.com/driftproof/driftproof/internal/version"
)

// A node may still have bundles of a lost run's windows. If it or the state has kept their verdicts, the run's stand-in gets those events.
// See journal/bugs/accept-loss-gives-up-a-window-that-a-node-holds.md.

// maxFullness bounds the windows from which one stand-in is made, since a node sorts them in memory.
const maxFullness = 4

// onEveryHolder has a set's nodes and its strays do something.
func (c *Controller) onEveryHolder(ctx context.Context, v *survey, set wire.SetID, do func(context.Context, storage.Salvager) error) error {
	return cmp.Or(onEachNode(ctx, v.sources[set], func(ctx context.Context, m *pb.SetMember) error { return do(ctx, c.salvager(m)) }),
		c.onEachStray(v, set, func(_ *pb.SetMember, node storage.Salvager) error { return do(ctx, node) }))
}

// addNoted adds the windows whose verdicts those nodes have kept themselves.
func (c *Controller) addNoted(ctx context.Context, v *survey, set wire.SetID, kept *[]state.KeptWindow) error {
	var adding sync.Mutex
	err := c.onEveryHolder(ctx, v, set, func(ctx context.Context, node storage.Salvager) error {
		return node.SurveyVerdicts(ctx, set, func(w *pb.NotedWindow) {
			adding.Lock()
			defer adding.Unlock()
			m, _ := c.server.RLock()
			defer c.server.RUnlock()
			*kept = append(*kept, m.Noted(w))
		})
	})
	slices.SortStableFunc(*kept, func(a, b state.KeptWindow) int { return cmp.Compare(a.Cut, b.Cut) })
	*kept = slices.CompactFunc(*kept, func(a, b state.KeptWindow) bool { return a.Cut == b.Cut })
	return err
}

// splitLost divides each lost run that has more kept windows than that.
func splitLost(lost []lostPiece, kept *[sets.Max][]state.KeptWindow) (pieces []lostPiece) {
	for _, p := range lost {
		var fullness float64
		var last *pb.Verdict
		for _, w := range p.within(kept[p.set]) {
			if fullness >= maxFullness {
				first := p
				first.Through, first.Digest = last.GetIndex(), last.GetDigest()
				pieces, p.After, p.AfterDigest, fullness = append(pieces, first), first.Through, first.Digest, 0
			}
			fullness, last = fullness+w.Fullness, w.Verdicts[len(w.Verdicts)-1]
		}
		pieces = append(pieces, p)
	}
	return pieces
}

// within returns those of some windows that lie in the piece.
func (p *lostPiece) within(kept []state.KeptWindow) []state.KeptWindow {
	return slices.DeleteFunc(slices.Clone(kept), func(w state.KeptWindow) bool { return w.After < p.After || w.Cut > p.Through })
}

// findBundlesOfObjects returns the verdicts with which some bundles give events of each lost object. An earlier release cannot use them.
func (c *Controller) findBundlesOfObjects(ctx context.Context, v *survey, kept *[sets.Max][]state.KeptWindow) (map[setExtent][]*pb.Verdict, error) {
	saved := map[setExtent][]*pb.Verdict{}
	if c.server.Version() < uint32(version.V8) {
		return saved, nil
	}
	for _, src := range v.sources {
		objects := &v.sets[src.Set].objects
		lost := slices.DeleteFunc(slices.Collect(maps.Keys(objects.unread)), func(e run.Extent) bool { return !objects.isLost(e) })
		if len(lost) == 0 {
			continue
		} else if err := c.addNoted(ctx, v, src.Set, &kept[src.Set]); err != nil {
			return nil, err
		}
		for _, extent := range lost {
			p := lostPiece{set: src.Set, Holding: salvage.Holding{Extent: extent}}
			if err := c.findBundles(ctx, v, &p, kept[src.Set]); err != nil {
				return nil, err
			}
			saved[setExtent{src.Set, extent}] = p.Verdicts
		}
	}
	return saved, nil
}

// findBundles asks the nodes for a lost run's bundles, and adds what they have to the survey.
func (c *Controller) findBundles(ctx context.Context, v *survey, p *lostPiece, kept []state.KeptWindow) error {
	kept = p.within(kept)
	var verdicts []*pb.Verdict
	for _, w := range kept {
		verdicts = append(verdicts, w.Verdicts...)
	}
	if len(verdicts) == 0 {
		return nil
	}
	var adding sync.Mutex
	held := map[uint64]bool{}
	err := c.onEveryHolder(ctx, v, p.set, func(ctx context.Context, node storage.Salvager) error {
		return node.SurveyBundles(ctx, p.set, verdicts, func(h salvage.Holding) {
			adding.Lock()
			defer adding.Unlock()
			held[h.Through] = true
			v.add(p.set, h)
			v.readable.note(p.set, h)
		})
	})
	p.save(kept, held)
	return err
}

// unheld returns the kept numbers that no node can place, in order.
func (v *survey) unheld() (spans []run.Span) {
	for _, id := range slices.Sorted(maps.Keys(v.holes)) {
		_, lacking := run.Span{Shard: id, First: v.readable.firsts[id], End: v.ends[id]}.Split(v.keptStretches(id))
		spans = append(spans, lacking...)
	}
	return spans
}

// unplacedRequests yields the sets that may have bundles of lost events whose verdicts are gone, and what their nodes are asked.
func (v *survey) unplacedRequests(unheld []run.Span) iter.Seq2[query.Source, salvage.Holding] {
	return func(yield func(query.Source, salvage.Holding) bool) {
		for _, src := range v.sources {
			request := salvage.Holding{Object: salvage.BundlesUnplaced, Spans: slices.Clone(unheld)}
			need := func(in run.Extent) {
				request.After, request.Through = min(cmp.Or(request.After, in.After), in.After), max(request.Through, in.Through)
			}
			for _, p := range v.lost {
				if p.set == src.Set && !p.Bundle {
					if request.Verdicts = append(request.Verdicts, p.Verdicts...); !p.allSaved() {
						need(p.Extent)
					}
				}
			}
			for _, rw := range v.rewrites {
				if rw.set == src.Set {
					request.Verdicts = append(request.Verdicts, rw.Verdicts...)
				}
				for _, span := range rw.lost {
					if rw.set == src.Set && v.holes[span.Shard] != 0 && span.End > v.readable.firsts[span.Shard] {
						request.Spans = append(request.Spans, span)
						need(rw.Extent)
					}
				}
			}
			slices.SortFunc(request.Verdicts, func(a, b *pb.Verdict) int { return cmp.Compare(a.GetIndex(), b.GetIndex()) })
			request.Verdicts = slices.CompactFunc(request.Verdicts, func(a, b *pb.Verdict) bool { return a.GetIndex() == b.GetIndex() })
			if request.Spans = run.Join(request.Spans); request.Through != 0 && len(request.Spans) > 0 && !yield(src, request) {
				return
			}
		}
	}
}

// setAsideUnplaced has the members keep those bundles.
func (c *Controller) setAsideUnplaced(ctx context.Context, v *survey, unheld []run.Span) error {
	for src, request := range v.unplacedRequests(unheld) {
		if err := onEachNode(ctx, src, func(ctx context.Context, m *pb.SetMember) error {
			return c.salvager(m).StandIn(ctx, src.Set, request)
		}); err != nil {
			return err
		}
	}
	return nil
}

// checkStraysUnplaced fails if a stray has any.
func (c *Controller) checkStraysUnplaced(ctx context.Context, v *survey, unheld []run.Span) error {
	for src, request := range v.unplacedRequests(unheld) {
		request.Object = salvage.FormerUnplaced
		if err := c.onEachStray(v, src.Set, func(_ *pb.SetMember, node storage.Salvager) error { return node.StandIn(ctx, src.Set, request) }); err != nil {
			return err
		}
	}
	return nil
}

// save takes some of a lost run's windows, and the log indexes of the bundles that are held.
func (p *lostPiece) save(kept []state.KeptWindow, held map[uint64]bool) {
	for _, w := range kept {
		after := w.After
		for _, verdict := range w.Verdicts {
			if len(verdict.GetName()) > 0 && !held[verdict.GetIndex()] {
				verdict = proto.CloneOf(verdict)
				verdict.Name = nil // the ranges that it ended are not lost
			} else if n := len(p.saved) - 1; n >= 0 && p.saved[n].through == after {
				p.saved[n].through = verdict.GetIndex()
			} else {
				p.saved = append(p.saved, period{after, verdict.GetIndex()})
			}
			p.Verdicts, after = append(p.Verdicts, verdict), verdict.GetIndex()
		}
	}
}

func (p *lostPiece) allSaved() bool { return len(p.unsaved()) == 0 }

// unsaved returns the periods of which a piece may have had events that are lost, in order.
func (p *lostPiece) unsaved() (periods []period) {
	after := p.After
	for _, saved := range append(slices.Clip(p.saved), period{p.Through, p.Through}) {
		if after < saved.after {
			periods = append(periods, period{after, saved.after})
		}
		after = saved.through
	}
	return periods
}
