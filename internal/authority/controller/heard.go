package controller

// HeardAll reports whether this server leads, and has polled every storage node in its term, with or without an answer.
// A poll that timed out does not count, since it may have spent its time on handshakes. It does not block.
func (c *Controller) HeardAll() bool {
	if c.health.Load() == nil {
		return false
	}
	for _, n := range *c.managed.Load() {
		if n != c.Nodes.own && !n.polled.Load() {
			return false
		}
	}
	return true
}
