package replica

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/wal"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/monitor"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

func TestAFullDiskIsTheServersOwnProblem(t *testing.T) {
	r := startAlone(t)
	r.until("the problem is named", func() bool {
		r.space.free.Store(0)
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

func TestAFailedSnapshotIsAProblemUntilAnotherSucceeds(t *testing.T) {
	r := startAlone(t)
	folder := filepath.Join(string(r.cfg.FS.(lowDisk).FS.(disk.Dir)), wal.SnapshotDir)
	problem := func() string { return r.ownProblem(r.node.Status(), r.stored()) }
	must(0, os.Rename(folder, folder+".away"))
	r.space.freeLog.Store(true)
	r.until("the problem is named", func() bool { return strings.Contains(problem(), "cannot save a snapshot") })
	must(0, os.Rename(folder+".away", folder))
	r.until("it has ended by itself", func() bool { return problem() == "" })
}
