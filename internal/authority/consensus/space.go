package consensus

import "github.com/driftproof/driftproof/internal/sys/clock"

// SpareSpace says how many bytes the disk lacks of its reserve. While it lacks any, the log keeps no entries for members
// that are away, and each call gives back the files that it no longer needs.
func (n *Node) SpareSpace(lacking int64) error {
	short := lacking > 0
	if !n.run(func(clock.Instant) { n.core.snapshot.short = short }) || !short {
		return nil
	}
	if err := n.disk.check(n.disk.log.ReleaseSpace()); err != nil {
		return err
	}
	return n.disk.check(n.disk.log.GiveBack(lacking))
}
