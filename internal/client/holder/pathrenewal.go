package holder

// renewsOnPath holds while the path has taken the place of a connection that is gone or late. Otherwise every
// renewal takes the connection, which is how a cut is noticed in time. See journal/ten-milliseconds.md.
func (s *Session) renewsOnPath() bool {
	c := s.core
	return c.Rerouted() && c.doubtsDoor() && !c.path.loss.silent() && len(c.bySecret) == 1 && len(s.validity.bypass.copied) == 0 && s.mayBypass()
}
