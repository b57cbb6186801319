package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/wal"
)

// Apply is a job for Disk.Apply. Then call Core.Applied.
type Apply struct {
	entries []*raftpb.Entry // none: restore the snapshot
	// The Disk fills in how far the state has come, or else what it found in the way.
	through uint64
	damage  []wal.Damage
}

type applier struct {
	applied uint64 // zero until a snapshot has been restored
	busy    bool
}

func (a *applier) start(c *Core) {
	var job Apply
	switch {
	case a.busy:
		return
	case a.applied < c.snapshot.index:
		if c.repair.snapshotDamaged() {
			return
		}
	case a.applied < c.log.base.index: // its snapshot is being installed or fetched
		return
	default:
		through := min(c.settled, c.repair.readableAfter(c, a.applied))
		if through <= a.applied {
			return
		}
		job.entries = c.log.entries(a.applied+1, through+1, c.limits.ApplyBytes)
	}
	a.busy, c.out.Apply = true, new(job)
}

// Applied ends an Apply with what Disk.Apply returned.
func (c *Core) Applied(job *Apply, err error) {
	c.applier = applier{applied: max(c.applier.applied, job.through)}
	c.woken = true
	if err != nil {
		c.fail(fmt.Errorf("applying the log after entry %d: %w", c.applier.applied, err))
	} else if len(job.damage) > 0 {
		c.Damaged(job.damage)
	}
}
