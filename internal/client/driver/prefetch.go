package driver

import "github.com/driftproof/driftproof/internal/sys/prefetch"

// Footprint adds the memory that a small append and its answer touch at present. A process that runs thousands of clients can fetch it ahead.
func (d *Driver) Footprint(set *prefetch.Set) {
	d.Mu.Lock()
	defer d.Mu.Unlock()
	set.Add(d, "", "owner.Client", "owner.hooks.queue", "owner.hooks.spare", "paths.link", "paths.link.cipher", "paths.link.quick")
	d.Core.Footprint(set)
}
