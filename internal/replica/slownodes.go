package replica

import (
	"fmt"

	"github.com/driftproof/driftproof/internal/consensus"
)

const slowHelp = "1 if the node is much slower than its peers."

// describeSlow names this server if it is slow. The leader also names the slow doors.
func (r *Replica) describeSlow(v consensus.View) (names []string) {
	if v.Slow {
		names = append(names, fmt.Sprint("server ", r.cfg.ID))
	}
	if !v.Leading {
		return names
	}
	r.doors.mu.RLock()
	defer r.doors.mu.RUnlock()
	for _, addr := range r.doors.slow {
		names = append(names, "the door at "+addr)
	}
	return names
}
