package consensus

import (
	"context"
	"io"
)

// Keeper is an App that has data which its snapshots lack. See models/logged.pml.
type Keeper interface {
	// Nominate is called inside the leader's loop, again and again, for each learner that keeps up with the log.
	// The learner becomes a voter once it reports true. It must not block or call the Node.
	Nominate(term, learner uint64) bool
	// Rescue is given a peer's snapshot before that replaces the log. It must sync elsewhere what it needs of the entries.
	Rescue(ctx context.Context, snapshot io.Reader) error
}

// hasData reports whether a learner that keeps up with the log has the rest of the application's data too.
func (c *Core) hasData(learner uint64) bool {
	keeper, ok := c.proposer.(Keeper)
	return !ok || keeper.Nominate(c.state.Term, learner)
}

// rescue lets the application save what it needs of a log that the received snapshot may replace. The sender may itself
// have begun from a snapshot, so that this log has the last copy.
func (n *Node) rescue(job *Fetch) error {
	n.mu.Lock()
	log := &n.core.log
	atRisk := log.last() != log.base && !log.holds(position{job.received.Index, job.received.Term})
	n.mu.Unlock()
	keeper, ok := n.config.App.(Keeper)
	if !ok || !atRisk {
		return nil
	}
	return job.received.ReadState(func(state io.Reader) error { return keeper.Rescue(n.ctx, state) })
}
