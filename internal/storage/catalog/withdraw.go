package catalog

import (
	"errors"
	"path"
	"slices"
)

// AbandonedDir holds the runs that the log has lost. The server never reads them.
const AbandonedDir = "abandoned"

// Remove deletes a run that nothing replaces.
func (c *Catalog) Remove(r Run) error {
	return c.withdraw(r, nil, func(name string) error { return c.fs.Remove(name) })
}

// Abandon moves a run to AbandonedDir. The drafts are its first parts, and take its place.
func (c *Catalog) Abandon(r Run, parts ...*Draft) error {
	for _, d := range parts {
		defer d.Discard()
	}
	if err := c.fs.MkdirAll(AbandonedDir); err != nil {
		return err
	}
	return c.withdraw(r, parts, func(name string) error {
		return errors.Join(c.fs.Rename(name, path.Join(AbandonedDir, r.File())), c.fs.SyncDir(AbandonedDir))
	})
}

func (c *Catalog) withdraw(r Run, parts []*Draft, takeAway func(name string) error) error {
	c.installing.Lock()
	defer c.installing.Unlock()
	runs := slices.Clone(c.Runs())
	i := slices.Index(runs, r)
	if i < 0 {
		return nil
	}
	runs = slices.Delete(runs, i, i+1)
	for n, d := range parts {
		if err := errors.Join(c.fs.Rename(d.name, path.Join(Dir, d.File())), c.fs.SyncDir(Dir)); err != nil {
			return err
		}
		runs, d.name = slices.Insert(runs, i+n, d.Run), ""
	}
	if err := takeAway(path.Join(Dir, r.File())); err != nil {
		return err
	}
	c.runs.Store(&runs)
	c.open.forget(r)
	return c.fs.SyncDir(Dir)
}
