package salvage

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/rebuilt"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/window"
)

const (
	// spansAtOnce keeps a Holding well within a frame.
	spansAtOnce = 16 << 10
	// A tiny run takes its time in waiting for the disk and the archive, so many are read at once. Others are read in order,
	// which lets the asker join each stream's stretches as they come.
	tinyRun, tinyRunsAtOnce = 1 << 20, 16
)

// Survey yields what the node's own disk holds, once its ledger has reached an index. It only lists the sealed runs that any other
// node could read as well. It may repeat itself, and call yield concurrently.
func (s *Node) Survey(ctx context.Context, through uint64, yield func(Holding)) error {
	if err := s.forgetUnindexed(ctx); err != nil {
		return err
	}
	return s.Set.Attempt(ctx, func(l Layout) error {
		runs, err := s.surveyable(ctx, through, yield)
		if err != nil {
			return err
		}
		err = s.surveyRuns(ctx, runs, yield, func(r catalog.Run) bool {
			yield(Holding{Extent: r.Extent, Sum: r.Sum, Listed: true})
			return r.Through > l.State.GetSealed() || s.Repairer.Suspects(r) || s.Archiver.Failure(r) != nil
		})
		if err == nil {
			err = s.surveyUnfetched(ctx, l, yield)
		}
		for i := 0; i < len(l.Windows) && err == nil; i++ {
			err = s.SurveyBundles(ctx, l.Windows[i].Verdicts(l.State.GetSealed(), math.MaxUint64), yield)
		}
		return err
	})
}

// SurveyRuns reads the listed runs, or those that have taken their place, and yields as Survey does. The list is in order.
func (s *Node) SurveyRuns(ctx context.Context, listed []run.Extent, yield func(Holding)) error {
	runs, err := s.surveyable(ctx, 0, yield)
	if err != nil {
		return err
	}
	return s.surveyRuns(ctx, runs, yield, func(r catalog.Run) bool {
		for len(listed) > 0 && listed[0].Through <= r.After {
			listed = listed[1:]
		}
		return len(listed) > 0 && listed[0].After < r.Through
	})
}

// surveyable returns the runs of this history. Of those that are suspected of damage, it returns the ones that can be reassembled.
func (s *Node) surveyable(ctx context.Context, through uint64, yield func(Holding)) (catalog.Runs, error) {
	runs, err := s.Set.Unrefuted(s.Catalog.Runs(), through)
	return slices.DeleteFunc(runs, func(r catalog.Run) bool { return s.unusable(ctx, r, yield) }), err
}

// unusable reports whether a run is suspected of damage that a repair cannot get past. Some of its events may still be read, so it says so.
func (s *Node) unusable(ctx context.Context, r catalog.Run, yield func(Holding)) bool {
	if !s.Repairer.Suspects(r) || !r.Archived && s.Repairer.CanReassemble(ctx, r) {
		return false
	} else if !r.Archived && r.Events > 0 {
		yield(Holding{Extent: r.Extent, Sum: r.Sum, Listed: true, Object: CopyUnusable})
	}
	return true
}

// findDamage reads all of a run, unless it is known to be damaged. It fails if it cannot tell.
func (s *Node) findDamage(ctx context.Context, r catalog.Run) error {
	if s.Repairer.Suspects(r) {
		return nil
	} else if s.Catalog.Verify(ctx, r, nil) != nil && ctx.Err() == nil {
		s.Repairer.Suspect(&run.Error{Run: r.Info})
		return nil
	} else if !r.Archived {
		return ctx.Err()
	} else if err := s.Archiver.RestoreIfDamaged(ctx, r); err != nil {
		return err
	} else if s.Archiver.CheckIndex(ctx, r); s.Archiver.Reach(ctx, r) != nil {
		return ctx.Err()
	}
	return s.Set.WithIndex(ctx, r, func(h *catalog.Handle) error {
		err := h.Verify(ctx, s.Archiver.Object(ctx, r.Info, true))
		if failed, ok := errors.AsType[*run.Error](err); ok && archiver.IsDamage(err) {
			s.Repairer.Suspect(failed)
			return nil
		}
		return err
	})
}

// surveyRuns reads the wanted ones of some runs. For one that is replaced meanwhile, it reads what has taken its place.
func (s *Node) surveyRuns(ctx context.Context, runs catalog.Runs, yield func(Holding), wanted func(catalog.Run) bool) error {
	archived := archiver.Counting(s.Set.Layout().State.GetArchived())
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(tinyRunsAtOnce)
	var large sync.Mutex
	for _, listed := range runs {
		if !wanted(listed) {
			continue
		}
		done := func() {}
		if listed.Bytes > tinyRun {
			large.Lock()
			done = large.Unlock
		}
		tasks.Go(func() error {
			defer done()
			return s.Set.Attempt(ctx, func(l Layout) error {
				for _, r := range s.Catalog.Runs().Overlap(listed.After, listed.Through) {
					if err := s.surveyRun(ctx, r, r.Through > l.State.GetSealed(), archived, yield); err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
	return tasks.Wait()
}

// surveyRun also makes an unsealed run's missing bundles again, since the peers cannot check it without them.
func (s *Node) surveyRun(ctx context.Context, r catalog.Run, unsealed bool, archived catalog.Runs, yield func(Holding)) error {
	if err := s.findDamage(ctx, r); err != nil || s.unusable(ctx, r, yield) {
		return err
	}
	spans, err := s.Set.Seek(ctx, r)
	if err != nil {
		return err
	}
	defer spans.Close()
	if unsealed {
		if err := s.rebuildBundles(ctx, r); err != nil {
			return err
		}
	}
	h := Holding{Extent: r.Extent, Sum: r.Sum}
	if h.Object, err = s.stateOfObject(ctx, r, archived); err != nil {
		return err
	} else if stale, err := s.isStale(ctx, r, h.Object, archived); stale || err != nil {
		return err
	}
	if r.Archived && h.Object != ObjectFound || !r.Archived && s.Repairer.Suspects(r) {
		if err := s.surveySpares(ctx, r, yield); err != nil {
			return err
		}
	}
	// A whole copy that cannot take a lost object's place is as good as a damaged one: its events can be saved from it.
	damaged := h.Object == CopyDamaged || !r.Archived && (s.Repairer.Suspects(r) || h.Object == ObjectMissing || h.Object == ObjectDamaged)
	if damaged {
		h.Sum, h.Object = ^r.Sum, CopyDamaged // so that it does not pass for the other nodes' copies
	}
	// The node has an index of its own, so a damaged object has lost only the spans that cannot be read.
	lost := Holding{Extent: r.Extent, Sum: r.Sum, Object: ObjectDamaged}
	inPart := h.Object == ObjectDamaged && r.Archived
	if inPart {
		h.Object = ObjectFound
	}
	freed := rebuilt.MarkFinder{Reads: !damaged && !inPart && (!r.Archived || h.Object == ObjectFound)}
	for spans.Next() && ctx.Err() == nil {
		if (damaged || inPart) && !spans.Span().Trimmed {
			if _, err := spans.Events(); err != nil && r.Archived && !archiver.IsDamage(err) {
				return err
			} else if err != nil {
				lost.Spans = append(lost.Spans, spans.Span())
				continue
			}
		}
		if h.Spans = freed.AppendSpan(h.Spans, spans); len(h.Spans) >= spansAtOnce {
			yield(h)
			h.Spans = nil
		}
	}
	if failed, ok := errors.AsType[*run.Error](spans.Err()); ok && failed.InObject && archiver.IsDamage(failed) {
		return pb.Errorf(pb.Code_CODE_REFUSED, "the index of the object %s is damaged, and neither this node nor the archive has a copy of it. Put back a sound object, or move it out of the archive to give it up",
			s.Archiver.ObjectName(r.Info))
	} else if err := errors.Join(spans.Err(), ctx.Err()); err != nil {
		return err
	}
	if yield(h); damaged {
		if lost.Sum, lost.Object = h.Sum, CopyUnread; len(lost.Spans) == 0 {
			yield(lost)
		}
	}
	for some := range slices.Chunk(lost.Spans, spansAtOnce) {
		lost.Spans = some
		yield(lost)
	}
	return nil
}

// rebuildBundles stores the bundles that unsealed verdicts lack, and of which a run has events.
func (s *Node) rebuildBundles(ctx context.Context, r catalog.Run) error {
	l := s.Set.Layout()
	for _, w := range l.Windows {
		lacking := slices.DeleteFunc(slices.Clone(w.Verdicts(max(r.After, l.State.GetSealed()), r.Through)), s.Set.Holds)
		spans, err := s.Set.Seek(ctx, r)
		if err != nil {
			return err
		}
		bundles, err := rebuilt.Gather(ctx, spans, lacking, func(span run.Span) run.Span { return span })
		spans.Close()
		for i := 0; i < len(bundles) && err == nil; i++ {
			if len(bundles[i].Events) > 0 {
				err = rebuilt.Store(s.Log, bundles[i].Verdict, bundles[i].Body())
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// SurveyBundles yields those that the node has of some verdicts' bundles.
func (s *Node) SurveyBundles(ctx context.Context, verdicts []*pb.Verdict, yield func(Holding)) error {
	var u window.Unpacked
	for _, v := range verdicts {
		if ctx.Err() != nil {
			return ctx.Err()
		} else if !window.HasBundle(v) || u.Unpack(v, s.Set.LoadLocal) != nil {
			continue
		}
		h := Holding{Extent: run.Extent{After: v.GetIndex() - 1, Through: v.GetIndex()}, Bundle: true}
		for a := range u.Appends {
			freed := a.Token == rebuilt.GoneToken && a.Size > a.Count // the other marks have no payload
			h.Spans = append(h.Spans, run.Span{Shard: a.Shard, First: a.Seq, End: a.Seq + wire.Seq(a.Count), Trimmed: freed})
		}
		yield(h)
	}
	return nil
}
