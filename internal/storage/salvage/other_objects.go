package salvage

import (
	"cmp"
	"context"
	"io"
	"slices"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// The archive is searched by extent, and not by name. A node that has a lost object's index looks for each of its events in the
// other objects. One that has none copies those whole.

// surveySpares yields those events of a lost or damaged run that its Spares have. They count like a damaged copy's.
func (s *Node) surveySpares(ctx context.Context, r catalog.Run, yield func(Holding)) error {
	spares, err := s.Repairer.Spares(ctx, r)
	if err != nil || len(spares) == 0 {
		return err
	}
	defer spares.Close()
	spans, err := s.Set.Seek(ctx, r)
	if err != nil {
		return err
	}
	defer spans.Close()
	h := Holding{Extent: r.Extent, Sum: ^r.Sum, Object: CopyDamaged}
	for spans.Next() && ctx.Err() == nil {
		span := spans.Span()
		if span.Trimmed {
			continue
		}
		events, err := spares.Read(span)
		if err != nil {
			return err
		}
		var found []run.Span
		for _, e := range events {
			found = append(found, run.Span{Shard: span.Shard, First: e.Seq, End: e.Seq + 1})
		}
		if h.Spans = append(h.Spans, run.Join(found)...); len(h.Spans) >= spansAtOnce {
			yield(h)
			h.Spans = nil
		}
	}
	yield(h)
	yield(Holding{Extent: r.Extent, Sum: h.Sum, Object: CopyUnread})
	return cmp.Or(spans.Err(), ctx.Err())
}

// takeObjects is TakeCopies for the archive.
func (s *Node) takeObjects(ctx context.Context) (took bool, _ error) {
	objects, err := s.Archiver.Objects(ctx)
	if err == nil {
		err = s.Archiver.CheckNoOldVersion(ctx)
	}
	if err != nil {
		return false, err
	}
	l := s.Set.Layout()
	committed := archiver.Counting(l.State.GetArchived())
	var empty []run.Info
	if len(objects)+len(committed) > 0 {
		if empty, err = s.emptyObjects(ctx); err != nil {
			return false, err
		}
	}
	// One with no events has the cuts that a stand-in would lack. One that ends before the present epoch may have been emptied by a trim that the log has lost.
	for _, e := range empty {
		if inPresentEpoch(e.Through, l.State) && len(s.Catalog.Runs().Overlap(e.After, e.Through)) == 0 {
			objects = append(objects, archiver.Listed{Name: s.Archiver.ObjectName(e), Run: e, Bytes: s.Archiver.Object(ctx, e, true)})
		}
	}
	objects = slices.DeleteFunc(objects, func(o archiver.Listed) bool { return !s.needs(ctx, o.Run, l, committed) })
	slices.SortStableFunc(objects, func(a, b archiver.Listed) int { // the latest first, and of those the widest
		return cmp.Or(cmp.Compare(b.Run.Through, a.Run.Through), cmp.Compare(a.Run.After, b.Run.After), cmp.Compare(b.Run.Events, a.Run.Events))
	})

	// An object may be of a history that was given up. It is of this one if it ends at a known cut, and its start is then known too.
	digests := map[uint64]uint64{l.State.GetSealed(): l.State.GetSealedDigest()}
	for _, r := range slices.Concat(committed, l.Runs) {
		digests[r.After], digests[r.Through] = r.AfterDigest, r.Digest
	}
	followOn(digests, objects, l.State)
	chosen := map[run.Info]archiver.Listed{}
	from := outsider{fetch: func(r catalog.Run, dst io.Writer) error {
		_, err := io.Copy(dst, io.NewSectionReader(chosen[r.Info].Bytes, 0, r.Bytes))
		return err
	}, refusal: func(r catalog.Run, why string) error {
		return pb.Errorf(pb.Code_CODE_REFUSED, "the object %s %s. To give that up, move it out of the archive", chosen[r.Info].Name, why)
	}}
	var unproven error
	for _, o := range objects {
		r := catalog.Run{Info: o.Run}
		for _, e := range empty { // even if it is not taken, its name leads from one cut to another
			if end, known := digests[e.Through]; known && end == e.Digest {
				digests[e.After] = e.AfterDigest
			}
		}
		if start, known := digests[r.After]; known && start != r.AfterDigest || from.runs.Reach(r.After) >= r.Through {
			continue
		}
		chosen[r.Info] = o
		if end, known := digests[r.Through]; known && end == r.Digest && len(from.runs.Overlap(r.After, r.Through)) == 0 {
			from.runs, digests[r.After] = slices.Insert(from.runs, 0, r), r.AfterDigest
		} else if r.Events > 0 && !s.fillsHoles(o, digests) {
			unproven = from.refusal(r, "cannot be shown to be of this history")
		}
	}
	took, err = s.takeRuns(ctx, from)
	return took, cmp.Or(err, unproven)
}

// followOn adds to some known cuts the ends of the objects that begin at one in the present epoch. The log never goes back within an epoch,
// so no other history leads on from there. The latest object comes first. See journal/bugs/accept-loss-refuses-an-uncommitted-object.md.
func followOn(digests map[uint64]uint64, objects []archiver.Listed, state *pb.SetState) {
	for _, o := range slices.Backward(objects) {
		_, endIsKnown := digests[o.Run.Through]
		if r := o.Run; inPresentEpoch(r.After, state) && r.AfterDigest != 0 && digests[r.After] == r.AfterDigest && !endIsKnown && r.Through <= state.GetSealed() {
			digests[r.Through] = r.Digest
		}
	}
}

func inPresentEpoch(index uint64, state *pb.SetState) bool {
	present := epoch.Chain(state.GetEpochs()).Last()
	return present != nil && index >= present.GetIndex()
}

// emptyObjects returns the runs with no events that the archive has and the ledger does not name, the latest first.
func (s *Node) emptyObjects(ctx context.Context) (empty []run.Info, _ error) {
	names, err := s.Archiver.List(ctx)
	for _, name := range names {
		if info, ours := s.Archiver.ParseObject(name); ours && info.Events == 0 && info.Digest != 0 && name == s.Archiver.ObjectName(info) {
			if a, _ := s.Archiver.Committed().Next(info.After); a.Info != info {
				empty = append(empty, info)
			}
		}
	}
	slices.SortFunc(empty, func(a, b run.Info) int { return cmp.Compare(b.Through, a.Through) })
	return empty, err
}

// fillsHoles reports whether an object is of this history as far as the node needs it. SurveyAbandoned then finds those events.
func (s *Node) fillsHoles(o archiver.Listed, digests map[uint64]uint64) bool {
	own, through := s.Catalog.Runs(), min(o.Run.Through, s.Set.Layout().State.GetSealed())
	index, err := run.Open(o.Run, o.Bytes)
	return err == nil && o.Name == s.Archiver.ObjectName(o.Run) && !s.Repairer.Suspects(own.Overlap(o.Run.After, through)...) &&
		slices.ContainsFunc(index.Cuts(), func(c run.Cut) bool { return digests[c.Index] == c.Digest && own.Reach(c.Index) >= through })
}

// needs reports whether an object reaches into a sealed stretch that the node lacks or has a damaged file of, and that no committed object gives.
func (s *Node) needs(ctx context.Context, o run.Info, l Layout, committed catalog.Runs) bool {
	own, through := s.Catalog.Runs(), min(o.Through, l.State.GetSealed())
	if o.After >= through || own.Reach(o.After) >= through && !s.Repairer.Suspects(own.Overlap(o.After, through)...) {
		return false
	}
	return committed.Reach(o.After) < through ||
		slices.ContainsFunc(committed.Overlap(o.After, through), func(a catalog.Run) bool { return s.Archiver.Find(ctx, a.Info) != nil })
}
