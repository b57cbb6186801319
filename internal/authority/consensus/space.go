package consensus

import "github.com/driftproof/driftproof/internal/sys/clock"

// SpareSpace says whether the disk is nearly full. While it is, the log keeps no entries for members
// that are away, and each call gives back the files that it no longer needs.
func (n *Node) SpareSpace(short bool) error {
	if !n.run(func(clock.Instant) { n.core.snapshot.short = short }) || !short {
		return nil
	}
	return n.disk.check(n.disk.log.ReleaseSpace())
}
