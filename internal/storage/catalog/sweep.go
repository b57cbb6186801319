package catalog

import (
	"errors"
	"io/fs"
	"path"
	"slices"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// Sweep durably removes the runs that were found wrong, and any draft, or run that begins before a log index, whose removal failed.
// It leaves all other abandoned files. The caller sees to it that no run that should go is being installed.
func (c *Catalog) Sweep(before uint64) error {
	c.installing.Lock() // a run that is being installed has its name a moment before it is current
	defer c.installing.Unlock()
	return errors.Join(
		c.drafts.Sweep(),
		disk.RemoveAll(c.fs, AbandonedDir, func(name string) bool { return path.Ext(name) == wrongExt || path.Ext(name) == draftExt }),
		disk.RemoveAll(c.fs, Dir, func(name string) bool {
			r, ok := ParseFile(name)
			return ok && r.After < before && !c.Has(r)
		}))
}

// Abandoned lists the runs that Sweep leaves.
func (c *Catalog) Abandoned() (runs Runs, _ error) {
	names, err := c.listAbandoned()
	for _, name := range names {
		if r, ok := ParseFile(name); ok {
			runs = append(runs, r)
		}
	}
	return runs, err
}

// CountAbandoned counts the files that Sweep leaves, and that may hold events. The removal of any others is durable when it returns.
func (c *Catalog) CountAbandoned() (int, error) {
	names, err := c.listAbandoned()
	return len(slices.DeleteFunc(names, func(name string) bool {
		r, isRun := ParseFile(name)
		return isRun && (r.Events == 0 || r.Archived)
	})), err
}

func (c *Catalog) listAbandoned() ([]string, error) {
	names, err := c.fs.List(AbandonedDir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, c.fs.SyncDir(".")
	} else if err != nil {
		return nil, err
	}
	return names, c.fs.SyncDir(AbandonedDir)
}
