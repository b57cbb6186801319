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

// Abandon moves a run to AbandonedDir. If start is not nil, it is a part of that run, and takes its place.
func (c *Catalog) Abandon(r Run, start *Draft) error {
	if start != nil {
		defer start.Discard()
	}
	if err := c.fs.MkdirAll(AbandonedDir); err != nil {
		return err
	}
	return c.withdraw(r, start, func(name string) error {
		return errors.Join(c.fs.Rename(name, path.Join(AbandonedDir, r.File())), c.fs.SyncDir(AbandonedDir))
	})
}

func (c *Catalog) withdraw(r Run, start *Draft, takeAway func(name string) error) error {
	c.installing.Lock()
	defer c.installing.Unlock()
	runs := slices.Clone(c.Runs())
	i := slices.Index(runs, r)
	if i < 0 {
		return nil
	}
	if start == nil {
		runs = slices.Delete(runs, i, i+1)
	} else {
		if err := errors.Join(c.fs.Rename(start.name, path.Join(Dir, start.File())), c.fs.SyncDir(Dir)); err != nil {
			return err
		}
		runs[i], start.name = start.Run, ""
	}
	if err := takeAway(path.Join(Dir, r.File())); err != nil {
		return err
	}
	c.runs.Store(&runs)
	c.open.forget(r)
	return c.fs.SyncDir(Dir)
}
