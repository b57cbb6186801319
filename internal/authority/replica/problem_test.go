package replica

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/monitor"
)

func TestAFullDiskIsTheServersOwnProblem(t *testing.T) {
	r := startAlone(t)
	r.until("the problem is named", func() bool {
		r.free.Store(0)
		r.low.Store(true)
		return r.ownProblem(r.node.Status(), r.stored()) == monitor.LacksReserve
	})
}

func TestALogWriteThatNeverEndsIsAHungDisk(t *testing.T) {
	r := startAlone(t)
	for stuck, hangs := range map[time.Duration]bool{time.Second: false, 4 * time.Second: true} {
		if got := r.ownProblem(consensus.Status{StuckFor: stuck}, monitor.Stored{}); (got == sets.DiskHangs) != hangs {
			t.Errorf("after %v the problem is %q", stuck, got)
		}
	}
}
