package storage

import (
	"errors"
	"time"

	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A node whose disk hangs is treated as one that is down. It offers its peers no runs, and a call that waits for
// the disk falls silent. What it can do without the disk, such as a read from memory, it still does. See journal/hung-disk.md.

const (
	// A disk hangs while one of its calls has outlasted hungLooks looks, which is about 3 s.
	diskLookEvery = 500 * time.Millisecond
	hungLooks     = 7
)

var errHung = errors.New(sets.DiskHangs)

func (n *Node) watchDisk() {
	clock.Every(n.ctx, n.cfg.Clock, diskLookEvery, func() {
		switch hung := n.disk.Look() >= hungLooks; {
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
