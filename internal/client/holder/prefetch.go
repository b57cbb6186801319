package holder

import "github.com/driftproof/driftproof/internal/sys/prefetch"

// Footprint adds the memory that a quiet client's appends and their answers touch.
func (c *Core) Footprint(set *prefetch.Set) {
	set.Add(c, "", "window.batches")
	if len(c.sessions) > 0 {
		set.Add(c.sessions[0], "", "Owner")
	}
	if len(c.window.flows) > 0 {
		set.Add(&c.window.flows)
		set.Add(c.window.flows[0], "", "arena.current", "arena.current.bytes")
	}
}
