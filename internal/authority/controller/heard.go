package controller

// HeardAll reports whether this server leads, and has polled every storage node in its term, with or without an answer. It does not block.
func (c *Controller) HeardAll() bool {
	if c.health.Load() == nil {
		return false
	}
	for _, n := range *c.managed.Load() {
		if n != c.Nodes.own && n.report.Load() == nil {
			return false
		}
	}
	return true
}
