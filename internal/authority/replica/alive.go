package replica

// PassConsensus returns once consensus has taken its turn.
func (r *Replica) PassConsensus() { r.node.Status() }

// PassApply returns once the entries that are being applied have been.
func (r *Replica) PassApply() {
	if applied := r.applied.Wait(); r.applying.Load() {
		select {
		case <-applied:
		case <-r.ctx.Done():
		}
	}
}
