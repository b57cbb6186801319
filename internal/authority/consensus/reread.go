package consensus

import (
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

const rereadEvery = 500 * time.Millisecond

// reread ends the damage that was only a failed read, which no other server may be there to repair.
func (n *Node) reread() {
	for anyCured := false; clock.Sleep(n.ctx, n.config.Clock, rereadEvery) == nil; {
		// A job that was under way at a cure may bring the old list back, so one report is not enough.
		if anyCured = n.disk.log.Reread() || anyCured; anyCured {
			n.run(func(clock.Instant) { n.core.Damaged(n.disk.Damage()) })
		}
	}
}
