package storage

import (
	"errors"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A node whose disk hangs is treated as one that is down. It offers its peers no runs, and a call that waits for
// the disk falls silent. What it can do without the disk, such as a read from memory, it still does. See journal/hung-disk.md.

const (
	// A disk hangs while one of its calls has outlasted hungLooks looks, which is about 3 s.
	diskLookEvery = 500 * time.Millisecond
	hungLooks     = 7
	// A long call waits for at most this many, which is two minutes.
	mostPatientLooks = 240
)

var errHung = errors.New(sets.DiskHangs)

func (n *Node) watchDisk() {
	clock.Every(n.ctx, n.cfg.Clock, diskLookEvery, func() {
		looks := int32(n.disk.Look())
		if before := n.stalled.Swap(looks); looks < before {
			n.longestStall.Store(max(n.longestStall.Load(), before))
		}
		switch hung := looks >= hungLooks; {
		case hung == n.hung.Swap(hung):
		case hung:
			n.cfg.Logger.Warn("the disk hangs, so the other nodes go on without this one")
		default:
			n.cfg.Logger.Info("the disk answers again")
		}
	})
}

// Hung reports whether the node's disk hangs.
func (n *Node) Hung() bool { return n.hung.Load() }

// HungForLong reports whether a long call should be given up. One that is cut off begins again, and so would never end
// on a disk that stalls now and then. It therefore waits twice as long as the longest stall that this disk has come back from.
func (n *Node) HungForLong() bool {
	return n.Hung() && n.stalled.Load() >= min(2*n.longestStall.Load(), mostPatientLooks)
}

// stuckIn returns the test for whether a call should fall silent.
func (n *Node) stuckIn(call wire.Type) func() bool {
	switch call {
	case typeSurvey, typeSurveyRuns, typeStandIn, typeExpire, typeDigest, typeExport, typeTidy, typeArchive, typeRecover, typeTakeCopies:
		return n.HungForLong
	}
	return n.Hung
}
