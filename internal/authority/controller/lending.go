package controller

import (
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// lendLedgers has a server that knows no leader give its ledgers to the storage nodes that have none, so that they can answer
// stale reads. See storage/borrowed.go.
func (c *Controller) lendLedgers() {
	s := c.server.Raft()
	if s.Leader != 0 || !s.Sure || c.server.Version() < uint32(c.cfg.Net.Versions().Program.Oldest) {
		return
	}
	views, _ := c.viewSets(s)
	var asked []*Node
	var lending sync.WaitGroup
	for _, v := range views {
		for _, m := range sets.Nodes(v) {
			if sets.Lists(views[0], m.GetId()) || m.GetId() == c.cfg.ID {
				continue
			}
			if n := c.Nodes.Of(m); !slices.Contains(asked, n) {
				asked = append(asked, n)
				lending.Go(func() { c.lendTo(n) })
			}
		}
	}
	lending.Wait()
}

func (c *Controller) lendTo(n *Node) {
	ctx, cancel := c.Nodes.withReportTimeout(n.ctx, c.cfg.Clock, n)
	defer cancel()
	report, _ := n.Report(ctx) // or else the next round asks again
	var updates []*pb.LedgerUpdate
	n.ledgers.mu.Lock()
	defer n.ledgers.mu.Unlock()
	m, index := c.server.RLock()
	for _, r := range report.GetSets() {
		if set := wire.SetID(r.GetSet()); c.server.Raft().Leader == 0 && mayLend(m, index, n.id, set, r.GetLoan()) {
			u := c.nextUpdate(m, index, n.id, set, new(sentLedger), true)
			u.Loan, updates = r.GetLoan(), append(updates, u)
		}
	}
	c.server.RUnlock()
	for _, u := range updates {
		n.UpdateLedger(u)
	}
}

// mayLend reports whether a state is of the log that a node has followed, and has something new for it.
func mayLend(m *state.Machine, index, node uint64, set wire.SetID, loan *pb.LedgerLoan) bool {
	return m != nil && loan != nil && int(set) < m.SetCount() && sets.Lists(m.SetState(set), node) &&
		m.Lineage().Agrees(index, loan) && m.Latest(set).Index > loan.GetKnown()
}
