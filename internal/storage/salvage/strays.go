package salvage

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/window"
)

// A replacement, a removal that was cancelled, or a change of members that the log has lost, leaves files on nodes that the set does not list.
// They may be the last copy, and so may an object that the ledger does not name. Each such copy is used, or else the loss is refused.
// See journal/searching-before-a-loss.md.

// outsider is a place outside the set that has runs of its history.
type outsider struct {
	runs  catalog.Runs
	fetch func(catalog.Run, io.Writer) error
	// refusal names a run that cannot be used, and says how to give it up.
	refusal func(r catalog.Run, why string) error
}

// TakeCopies copies from such a node whatever this one lacks or cannot read, and reports whether there was any. A member with
// the id 0 stands for the archive. The other node has entered this epoch, so its runs are of this history.
func (s *Node) TakeCopies(ctx context.Context, from *pb.Member) (took bool, _ error) {
	defer s.Repairer.Wake()
	if from.GetId() == 0 {
		return s.takeObjects(ctx)
	}
	theirs, err := s.Set.ListAll(ctx, from)
	if err == nil {
		theirs, err = s.Set.Unrefuted(theirs, 0)
	}
	if err != nil {
		return false, err
	}
	s.former.Store(from.GetId(), from)
	node := outsider{theirs,
		func(r catalog.Run, dst io.Writer) error { return s.Set.FetchAsItIs(ctx, from, r, dst) },
		func(r catalog.Run, why string) error {
			return pb.Errorf(pb.Code_CODE_REFUSED, "its run %s %s. To give that up, stop the node and move the file out of its folder", r.File(), why)
		}}
	runs, ofRuns := s.takeRuns(ctx, node)
	parts, ofParts := s.useParts(ctx, from, node)
	bundles, ofBundles := s.takeBundles(ctx, from)
	return runs || parts || bundles, cmp.Or(ofRuns, ofParts, ofBundles, ctx.Err())
}

// useParts has a former node's runs serve as spares wherever this node still cannot read its own.
func (s *Node) useParts(ctx context.Context, from *pb.Member, node outsider) (news bool, _ error) {
	own := s.Catalog.Runs()
	parts := slices.DeleteFunc(slices.Clone(node.runs), func(r catalog.Run) bool {
		return r.Archived || r.Events == 0 || !slices.ContainsFunc(own.Overlap(r.After, r.Through), func(o catalog.Run) bool { return o.Extent != r.Extent && s.isUnread(ctx, o) })
	})
	news, err := s.Repairer.UseFormer(ctx, from, parts)
	if failed, ok := errors.AsType[*run.Error](err); ok && archiver.IsDamage(err) {
		return false, node.refusal(catalog.Run{Info: failed.Run}, unusable)
	}
	return news, err
}

const unusable = "is damaged in a way that keeps it from being used"

// takeBundles copies the unsealed bundles that this node lacks. It first asks which the other has, so that no failure passes for their absence.
func (s *Node) takeBundles(ctx context.Context, from *pb.Member) (took bool, _ error) {
	l := s.Set.Layout()
	lacking := slices.DeleteFunc(l.verdicts(l.State.GetSealed(), math.MaxUint64), func(v *pb.Verdict) bool {
		_, inRun := l.Runs.Next(v.GetIndex() - 1)
		return inRun || s.Set.Holds(v)
	})
	held, failure := s.Set.HeldBy(ctx, from, lacking)
	for _, v := range held {
		err := s.Set.CopyBundle(ctx, from, v)
		took, failure = took || err == nil, cmp.Or(failure, err)
	}
	return took, failure
}

// isUnread looks for a run's object now, since nothing may have read that on this node since it was lost.
func (s *Node) isUnread(ctx context.Context, r catalog.Run) bool {
	return s.Repairer.Suspects(r) || r.Archived && (s.Archiver.Failure(r) != nil || s.Archiver.Reach(ctx, r) != nil)
}

// loaderWithFormer turns to those nodes for a sealed window's bundle that no member has, and then says so in used.
func (s *Node) loaderWithFormer(ctx context.Context, used *atomic.Bool) window.Loader {
	var former []*pb.Member
	for _, node := range s.former.Range {
		former = append(former, node.(*pb.Member))
	}
	inSet := s.Set.Loader(ctx)
	return func(v *pb.Verdict, buf *[]byte) ([]byte, error) {
		if body, err := inSet(v, buf); err == nil || len(former) == 0 {
			return body, err
		}
		used.Store(true)
		return s.Set.LoadFrom(ctx, former, v)
	}
}

// takeRuns goes on after a failure, since the next stretch may be sound.
func (s *Node) takeRuns(ctx context.Context, from outsider) (took bool, failure error) {
	for _, wanted := range s.wanted(ctx, from.runs) {
		some, err := s.takeStretch(ctx, from, from.runs.Overlap(wanted.After, wanted.Through))
		took, failure = took || some, cmp.Or(failure, err)
	}
	return took, failure
}

// takeStretch installs some consecutive runs together.
func (s *Node) takeStretch(ctx context.Context, from outsider, parts catalog.Runs) (took bool, _ error) {
	var drafts []*catalog.Draft
	var damaged catalog.Runs
	for _, r := range parts {
		draft, err := s.Catalog.Draft(func(dst io.Writer) (catalog.Run, error) { return r, from.fetch(r, dst) })
		if err == nil {
			defer draft.Discard()
			drafts, err = append(drafts, draft), draft.Verify(ctx)
		}
		switch {
		case err == nil:
		case !archiver.IsDamage(err):
			return false, err
		case r.Archived || r.Events == 0 || draft != nil && s.hasSameBytes(draft):
			return false, nil
		case draft == nil || !s.mayTakeDamaged(ctx, draft):
			return false, from.refusal(r, unusable)
		default:
			damaged = append(damaged, r)
		}
	}
	last := parts[len(parts)-1]
	s.Set.Learn(run.Cut{Index: last.Through, Digest: last.Digest})
	if err := s.Set.InstallUnerased(drafts...); err != nil {
		return false, err
	}
	for _, r := range damaged { // it is now salvaged like any member's
		s.Repairer.Suspect(&run.Error{Run: r.Info})
	}
	return s.Catalog.Has(last), nil
}

// hasSameBytes reports whether the node's own file of a run is just like a draft.
func (s *Node) hasSameBytes(d *catalog.Draft) bool {
	sum := func(h *catalog.Handle, err error) (uint64, error) {
		if err != nil {
			return 0, err
		}
		defer h.Release()
		digest := xxhash.New()
		_, err = io.Copy(digest, io.NewSectionReader(h.File, 0, h.File.Size()))
		return digest.Sum64(), err
	}
	own, err := sum(s.Catalog.Hold(d.Run))
	theirs, failed := sum(d.Hold())
	return err == nil && failed == nil && own == theirs
}

// mayTakeDamaged reports whether a damaged run has a sound index, and would replace no event that can be read.
func (s *Node) mayTakeDamaged(ctx context.Context, d *catalog.Draft) bool {
	h, err := d.Hold()
	if err != nil {
		return false
	}
	defer h.Release()
	return h.VerifyContents(ctx, nil) == nil && !slices.ContainsFunc(s.Catalog.Runs().Overlap(d.After, d.Through), func(own catalog.Run) bool {
		return own.Events > 0 && (!own.Archived || !errors.Is(s.Archiver.Find(ctx, own.Info), fs.ErrNotExist))
	})
}

// wanted returns the stretches to copy: the other's runs that fill a hole, and own unreadable ones that it has whole.
func (s *Node) wanted(ctx context.Context, theirs catalog.Runs) (wanted catalog.Runs) {
	own := s.Catalog.Runs()
	for _, r := range theirs {
		if own.Reach(r.After) < r.Through && !slices.ContainsFunc(own.Overlap(r.After, r.Through), func(o catalog.Run) bool { return !r.Covers(o.Extent) }) {
			wanted = append(wanted, r)
		}
	}
	for _, r := range own {
		if theirs.Reach(r.After) >= r.Through && !slices.ContainsFunc(theirs.Overlap(r.After, r.Through), func(o catalog.Run) bool { return o.Archived && o.Events > 0 }) && s.isUnread(ctx, r) {
			wanted = append(wanted, r)
		}
	}
	return wanted
}
