package version

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
)

// Tracker holds the highest version that one node knows its cluster to have reached. The node learns it from its
// data folder, from the log and from other nodes. It is safe for concurrent use.
type Tracker struct {
	// Program is what the node runs.
	Program Program

	known    atomic.Uint32
	outdated context.Context
	stop     context.CancelCauseFunc

	mu   sync.Mutex // makes one call of keep at a time
	keep func(uint8) error
}

// NewTracker starts at the given version. keep, unless it is nil, must make a higher one durable. It returns
// before Current reports that version, and so before the node writes anything in its formats.
func NewTracker(p Program, known uint8, keep func(uint8) error) *Tracker {
	t := &Tracker{Program: p, keep: keep}
	t.known.Store(uint32(known))
	t.outdated, t.stop = context.WithCancelCause(context.Background())
	return t
}

// Current returns the version whose formats the node may speak and write. It never goes down.
func (t *Tracker) Current() uint8 { return max(t.Known(), t.Program.Oldest) }

// Known returns the version that the node may tell others the cluster has reached. It is below Current only
// on an empty folder, or on one whose cluster has yet to commit the program's oldest version.
func (t *Tracker) Known() uint8 { return uint8(t.known.Load()) }

// Learn notes that the cluster has reached a version, which the named release supports. If this program does not,
// the error is a *TooNew, and Outdated ends.
func (t *Tracker) Learn(v uint8, release string) error {
	if v <= t.Known() {
		return nil
	}
	if v > t.Program.Newest {
		err := &TooNew{What: "the cluster", Version: v, Needs: release, Runs: t.Program}
		t.stop(err)
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if v <= t.Known() {
		return nil
	}
	if t.keep != nil {
		if err := t.keep(v); err != nil {
			return fmt.Errorf("recording the cluster's version %d: %w", v, err)
		}
	}
	t.known.Store(uint32(v))
	return nil
}

// Outdated ends once the cluster has a version that the program does not support. The node must then stop.
// The context's cause names the release that it needs.
func (t *Tracker) Outdated() context.Context { return t.outdated }
