package consensus

import (
	"errors"

	"github.com/driftproof/driftproof/internal/authority/wal"
)

// The application may leave data in the log and read it from there. It says with Proposer.NeededAfter which entries
// it still wants, since a snapshot does not stand for those.

// HasEntry reports whether the disk has a settled entry, and knows of no damage to it.
func (n *Node) HasEntry(index uint64) bool { return n.disk.log.Has(index) }

// LogBounds returns the indexes of the first entry on the disk and of the last.
func (n *Node) LogBounds() (first, last uint64) {
	last, _ = n.disk.log.Last()
	return n.disk.log.First(), last
}

// ReadEntry returns the data of a settled entry, in buf if it fits.
func (n *Node) ReadEntry(index uint64, buf []byte) ([]byte, error) {
	data, err := n.disk.log.Read(index, buf)
	if _, damaged := errors.AsType[*wal.Damage](err); damaged {
		n.reportDamage()
	}
	return data, err
}

// Stranded returns the last entry that a member has damaged, and that other logs no longer have, or zero. That member is
// whole again once the application stops needing the entry. Only a leader knows of the other members.
func (n *Node) Stranded() uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	c := n.core
	last := c.repair.stranded
	for _, m := range c.members.GetMembers() {
		if m.Id != c.id && c.present(m.Id) {
			last = max(last, c.peer(m.Id).stranded)
		}
	}
	return last
}
