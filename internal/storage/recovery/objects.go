package recovery

import (
	"slices"

	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// object is a run that only lost entries have named, and that this history needs.
type object struct {
	catalog.Run
	*run.Reader
	// straddles says that it reaches past the fork. It has taken the place of an object that is gone.
	straddles bool
}

// findObjects lists the archive, since the disks may have gone back with the log and know nothing of what was uploaded later.
// Once the recovery is long past, other nodes have done that.
func (e *entry) findObjects() (found []object, _ error) {
	if !e.GetDated() {
		return nil, nil
	}
	listed, err := e.Archive.Objects(e.ctx)
	if err != nil || len(listed) == 0 {
		return nil, err
	}
	slices.SortFunc(listed, run.Compare)
	committed := archiver.Counting(e.GetState().GetArchived())
	cuts := e.knownCuts(committed)
	gone := slices.DeleteFunc(slices.Concat(committed, e.Catalog.Runs()), func(r catalog.Run) bool {
		_, isListed := slices.BinarySearchFunc(listed, r.Info, run.Compare)
		return isListed || !r.Archived
	})
	for _, info := range listed {
		o := object{Run: catalog.Run{Info: info, Archived: true}, straddles: info.Through > e.fork}
		a, covered := committed.Next(info.After)
		needless := covered && !info.Supersedes(a.Info) || len(found) > 0 && found[len(found)-1].Covers(info.Extent)
		replaced := slices.DeleteFunc(slices.Clone(gone), func(g catalog.Run) bool { return !info.Supersedes(g.Info) })
		if needless || o.straddles && !e.takesPlaceOf(o.Run, replaced) || !o.straddles && !cuts[run.Cut{Index: info.Through, Digest: info.Digest}] {
			continue
		}
		if err := e.open(&o); err != nil && !e.Archive.Lost(e.ctx, err) {
			return nil, err
		} else if err == nil && (!o.straddles || hasEnd(endsOf(o.Run, o.Reader), replaced[0])) {
			found = append(found, o)
		}
	}
	return found, nil
}

// takesPlaceOf reports whether an object supersedes some runs that are gone, and fits among those of this disk.
func (e *entry) takesPlaceOf(object catalog.Run, gone catalog.Runs) bool {
	return len(gone) > 0 && !slices.ContainsFunc(e.Catalog.Runs().Overlap(object.After, object.Through), func(r catalog.Run) bool {
		return !object.Covers(r.Extent)
	})
}

func hasEnd(ends []run.Cut, r catalog.Run) bool {
	return slices.ContainsFunc(ends, func(c run.Cut) bool { return c.Index == r.Through && c.Digest == r.Digest })
}

// open reads all of an object that this node has not checked before.
func (e *entry) open(o *object) error {
	bytes, err := e.Archive.AroundDamage(e.ctx, o.Info)
	if err != nil {
		return err
	} else if o.Reader, err = run.Open(o.Info, bytes); err != nil || e.Catalog.Has(o.Run) {
		return err
	}
	return o.Verify(e.ctx, bytes)
}

// knownCuts returns the places at which a run of this history may end, with no times or levels.
func (e *entry) knownCuts(committed catalog.Runs) map[run.Cut]bool {
	known := map[run.Cut]bool{}
	for index, digest := range e.chain.Cuts {
		known[run.Cut{Index: index, Digest: digest}] = true
	}
	for _, r := range slices.Concat(committed, e.trusted) {
		known[run.Cut{Index: r.Through, Digest: r.Digest}] = true
	}
	return known
}
