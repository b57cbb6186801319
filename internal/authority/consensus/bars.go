package consensus

import (
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A node that has left the cluster still has a valid certificate, so a leader bars its holder (security.Holder). The roster keeps
// that, and passes it on, as an entry under this id whose Name is the holder, or zero while the node is still wanted, or is wanted
// again. Unlike the state, the roster reaches a server that has no log, outlives a rollback of the disks, and needs no new version.
func barOf(holder uint64) uint64 { return holder | dummyID | dummyID>>1 }

// maxBars leaves half of the roster for the members, and for the ids that are retired.
const maxBars = maxRoster / 2

func (c *Core) bars() (holders []uint64) {
	for _, in := range c.incarnations.Known {
		if in.Name != 0 && in.Server == barOf(in.Name) {
			holders = append(holders, in.Name)
		}
	}
	return holders
}

func (c *Core) setBar(holder uint64, barred bool) error {
	switch was := c.incarnations.of(barOf(holder)).Name != 0; {
	case !c.leading():
		return c.notLeader()
	case barred == was:
	case !barred:
		c.incarnations.enter(c, barOf(holder), 0, leaderSerial)
	case len(c.bars()) >= maxBars:
		return pb.Errorf(pb.Code_CODE_REFUSED, "the cluster bars its limit of %d certificates: replace the CA instead", maxBars)
	default:
		c.logger.Info("barring a certificate", "holder", holder)
		c.incarnations.enter(c, barOf(holder), holder, leaderSerial)
	}
	return nil
}

// Bars returns the holders whose certificates are barred, and the ids of the nodes that must be unless they are in use: the
// servers that were ever removed, and those of MayLeave.
// The generation grows with each change of the bars, and is the same on all servers that know of the same changes.
func (n *Node) Bars() (holders, leavers []uint64, generation uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, in := range n.core.incarnations.Known {
		switch id := in.Server &^ dummyID; {
		case in.Server == id || id == noServer || id == earlierLeaders:
		case in.Server == barOf(id):
			generation += in.Term<<16 + in.Serial
			if node := in.Server &^ barOf(noServer); in.Name == 0 && node != noServer {
				leavers = append(leavers, node)
			}
		default:
			leavers = append(leavers, id)
		}
	}
	return n.core.bars(), leavers, generation
}

// BarIsLifted reports whether the roster says that a node is not barred, as opposed to saying nothing of it.
func (n *Node) BarIsLifted(id uint64) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	in := n.core.incarnations.of(barOf(id))
	return in.Server != 0 && in.Name == 0
}

// SetBar bars a holder, or ends that. Only the leader can do this, and a majority has it on disk with the next commit.
func (n *Node) SetBar(holder uint64, barred bool) (err error) {
	if !n.run(func(clock.Instant) { err = n.core.setBar(holder, barred) }) {
		return errStopped
	}
	return err
}

// RecallBar enters a bar that the roster has lost. Any server can do this, and whatever a leader has said of the holder outranks it.
func (n *Node) RecallBar(holder uint64) {
	n.run(func(clock.Instant) {
		if c := n.core; c.incarnations.of(barOf(holder)).Server == 0 && len(c.bars()) < maxBars {
			c.incarnations.put(Incarnation{Server: barOf(holder), Serial: 1, Name: holder})
			c.incarnations.save(c)
		}
	})
}

// MayLeave notes a storage node in the roster before a command that may take it out of its set. The state forgets such a
// node, and so a later leader could not otherwise know to bar it.
func (n *Node) MayLeave(id uint64) {
	n.run(func(clock.Instant) {
		if c := n.core; c.leading() && c.incarnations.of(barOf(id)).Server == 0 && len(c.bars()) < maxBars {
			c.incarnations.enter(c, barOf(id), 0, leaderSerial)
		}
	})
}

// RaiseGeneration begins a new generation of the bars, and bars nobody. Any server can do this.
func (n *Node) RaiseGeneration() {
	n.run(func(clock.Instant) { n.core.incarnations.enter(n.core, barOf(noServer), 0, leaderSerial) })
}
