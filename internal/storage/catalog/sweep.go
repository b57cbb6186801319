package catalog

import (
	"errors"
	"io/fs"
	"path"
	"slices"

	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// Sweep durably removes the runs that were found wrong, and any draft, or run that begins before a log index, whose removal failed.
// It leaves the events of a lost history. The caller sees to it that no run that should go is being installed.
func (c *Catalog) Sweep(before uint64) error {
	c.installing.Lock() // a run that is being installed has its name a moment before it is current
	defer c.installing.Unlock()
	return errors.Join(
		c.drafts.Sweep(),
		disk.RemoveAll(c.fs, AbandonedDir, func(name string) bool {
			_, isLost := ParseFile(name)
			return !isLost
		}),
		disk.RemoveAll(c.fs, Dir, func(name string) bool {
			r, ok := ParseFile(name)
			return ok && r.After < before && !c.Has(r)
		}))
}

// LostRun is a run of a lost history, in AbandonedDir.
type LostRun struct {
	Run
	// Cuts are where it starts and, if it can be read, where its parts met.
	Cuts []run.Cut
}

// Abandoned lists the runs that Sweep leaves, oldest first. The removal of any others is durable when it returns.
func (c *Catalog) Abandoned() (runs []LostRun, _ error) {
	names, err := c.fs.List(AbandonedDir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, c.fs.SyncDir(".")
	} else if err != nil {
		return nil, err
	}
	for _, name := range names {
		if r, ok := ParseFile(name); ok {
			ends, _ := c.endsOf(r, path.Join(AbandonedDir, name))
			runs = append(runs, LostRun{r, append(ends, run.Cut{Index: r.After, Digest: r.AfterDigest})})
		}
	}
	slices.SortFunc(runs, func(a, b LostRun) int { return run.Compare(a.Info, b.Info) })
	return runs, c.fs.SyncDir(AbandonedDir)
}
