package catalog

import (
	"errors"
	"path"
	"slices"
	"sort"
)

// keepWholeRuns undoes each installation of an index that was cut short before any of the events had gone. The object was checked
// before that crash, and may have been lost since. The runs are in the order of run.Compare.
func (c *Catalog) keepWholeRuns(found Runs) (_ Runs, err error) {
	whole := slices.DeleteFunc(slices.Clone(found), func(r Run) bool { return r.Archived })
	found = slices.DeleteFunc(found, func(index Run) bool {
		if !index.Archived || index.Events == 0 {
			return false
		}
		at, digest := index.After, index.AfterDigest
		for _, r := range whole[sort.Search(len(whole), func(i int) bool { return whole[i].After >= at }):] {
			if r.After > at {
				break
			}
			if r.After == at && r.AfterDigest == digest && r.Through <= index.Through {
				at, digest = r.Through, r.Digest
			}
		}
		needless := at == index.Through && digest == index.Digest
		if needless {
			err = errors.Join(err, c.fs.Remove(path.Join(Dir, index.File())))
		}
		return needless
	})
	return found, err
}
