package consensus

import (
	"context"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// DropThrough has the log drop its entries through an index, even if a member that is away could use them.
// That takes a snapshot which reaches the index, on this server and on another. Call it until it reports that they are gone.
func (n *Node) DropThrough(index uint64) (gone, needsSnapshot bool) {
	n.run(func(clock.Instant) {
		s := &n.core.snapshot
		s.unwanted = index
		gone, needsSnapshot = n.disk.log.First() > index && !s.busy, s.index < index
	})
	return gone, needsSnapshot
}

// RewriteLog moves the log to new files and clears the record, so that the disks keep nothing of the entries that it has dropped.
func (n *Node) RewriteLog(ctx context.Context) error {
	if err := n.disk.eraseRecord(); err != nil {
		return err
	}
	return n.disk.check(n.disk.log.Rewrite(ctx))
}
