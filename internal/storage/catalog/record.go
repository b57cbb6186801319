package catalog

import (
	"errors"
	"path"
	"slices"

	"github.com/driftproof/driftproof/internal/storage/run"
)

// emptyDraft lies outside the folder of runs, where a new file may be an old one with its bytes.
const emptyDraft = "empty" + draftExt

// Record makes archived runs current with an empty file each, and syncs once for them all. It passes over a run that has
// no events, or that any current run overlaps, so it replaces nothing. A crash leaves any of them.
func (c *Catalog) Record(archived Runs) (failure error) {
	c.installing.Lock()
	defer c.installing.Unlock()
	old := c.Runs()
	var added Runs
	for _, r := range archived {
		if !r.Archived || r.Events == 0 || len(old.Overlap(r.After, r.Through)) > 0 || len(added.From(r.After)) > 0 {
			continue
		} else if failure = c.createEmpty(r); failure != nil {
			break
		}
		added = append(added, r)
	}
	if len(added) == 0 {
		return failure
	}
	// They count even if this fails, since the files are there, and nothing has gone for them.
	failure = errors.Join(failure, c.fs.SyncDir(Dir), c.fs.SyncDir("."))
	runs := slices.Concat(old, added)
	slices.SortFunc(runs, func(a, b Run) int { return run.Compare(a.Info, b.Info) })
	c.runs.Store(new(ListingOf(runs)))
	return failure
}

func (c *Catalog) createEmpty(r Run) error {
	f, err := c.fs.Create(emptyDraft)
	if err != nil {
		return err
	} else if err := f.Close(); err != nil {
		return err
	}
	return c.fs.Rename(emptyDraft, path.Join(Dir, r.File()))
}
