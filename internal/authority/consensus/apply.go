package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/authority/wal"
	"github.com/driftproof/driftproof/internal/epoch"
)

// Apply is a job for Disk.Apply. Then call Core.Applied.
type Apply struct {
	settled uint64
	restore bool // the snapshot
	entries []*raftpb.Entry
	// The Disk fills in the last index applied, or else the damage that stopped it.
	through uint64
	damage  []wal.Damage
	// It also fills in the settings and the epochs as of that index.
	settings Settings
	epochs   epoch.Chain
	halt     string
}

// maxAhead is how much a leader applies that it has not synced itself. Past that, appends wait for its disk.
const maxAhead = 32 << 20

type applier struct {
	applied uint64 // zero until a snapshot has been restored
	settled uint64 // as the application was last told
	busy    bool
}

func (a *applier) start(c *Core) {
	job := Apply{settled: c.settled}
	switch {
	case a.busy:
		return
	case a.applied < c.snapshot.index:
		if c.repair.snapshotDamaged() {
			return
		}
		job.restore = true
	case a.applied < c.log.base.index: // its snapshot is being installed or fetched
		return
	default:
		through := min(c.applicable(), c.repair.readableAfter(c, a.applied))
		if through <= a.applied && a.settled >= c.appliedAndSynced() {
			return
		}
		job.entries = c.log.entries(a.applied+1, through+1, c.limits.ApplyBytes)
	}
	a.busy, a.settled, c.out.Apply = true, job.settled, new(job)
}

// applicable returns how far the log may be applied. A leader's clients need not wait for its own disk. They do wait if
// that disk is full, since only a snapshot of synced entries can free it.
func (c *Core) applicable() uint64 {
	if !c.established() || c.writer.full != nil || c.log.end(c.state.Commit)-c.log.end(c.settled) > maxAhead {
		return c.settled
	}
	return c.state.Commit
}

func (c *Core) appliedAndSynced() uint64 { return min(c.applier.applied, c.settled) }

// Applied ends an Apply with what Disk.Apply returned.
func (c *Core) Applied(job *Apply, err error) {
	c.applier.applied, c.applier.busy = max(c.applier.applied, job.through), false
	c.woken = true
	c.founders.applied(c, job.settings)
	c.history.applied(c, job.epochs, job.halt)
	if err != nil {
		c.fail(fmt.Errorf("applying the log after entry %d: %w", c.applier.applied, err))
	} else if len(job.damage) > 0 {
		c.Damaged(job.damage)
	}
}
