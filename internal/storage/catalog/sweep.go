package catalog

import (
	"errors"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// Sweep durably removes the runs that begin before a log index and are not current: abandoned ones, and any
// run or draft whose removal failed. The caller sees to it that no run that should go is being installed.
func (c *Catalog) Sweep(before uint64) error {
	c.installing.Lock() // a run that is being installed has its name a moment before it is current
	defer c.installing.Unlock()
	return errors.Join(
		c.drafts.Sweep(),
		disk.RemoveAll(c.fs, AbandonedDir, func(name string) bool {
			r, ok := ParseFile(name)
			return !ok || r.After < before
		}),
		disk.RemoveAll(c.fs, Dir, func(name string) bool {
			r, ok := ParseFile(name)
			return ok && r.After < before && !c.Has(r)
		}))
}
