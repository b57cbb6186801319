package holder

import "github.com/driftproof/driftproof/internal/sys/prefetch"

// Prefetch asks for the memory that a quiet client's next append or answer will touch.
func (c *Core) Prefetch() {
	prefetch.Of(c).Fetch()
	if w := &c.window; len(w.flows) > 0 && len(w.batches) > 1 {
		prefetch.Of(&w.batches[max(w.firstFree, 1)]).Fetch()
		prefetch.Of(w.flows[0]).Fetch()
	}
}
