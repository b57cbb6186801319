package storage

import (
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/plan"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A node that has let go of a sealed window, or never heard of its cut, may have the last copy of its events in bundles. It keeps
// those until it has the run, or has read the run's object. See journal/bugs/accept-loss-gives-up-a-window-that-a-node-holds.md and
// journal/bugs/lagging-server-drops-the-last-copy-with-its-log.md.

// maxLastCopies bounds a node's list. Beyond it the latest stretch grows.
const maxLastCopies = 64

// lastCopies are the bundles of a stretch of the log that the node does not hold as windows, and lacks some run of.
type lastCopies struct {
	after, through uint64
	named          bundlelog.Windows
	// rescued says that set 0 has them in its bundle log.
	rescued bool
}

// forgetWindows lets go of so many of the oldest windows. It needs s.mu.
func (s *set) forgetWindows(count int) {
	first, next := s.windows[0], s.windows[count]
	s.windows = slices.Clone(s.windows[count:])
	if s.id == 0 || s.replacedThrough(first.After, next.After, nil) >= next.After { // see takeKept
		return
	}
	if n := len(s.lastCopies); n == 0 || n < maxLastCopies && s.lastCopies[n-1].through < first.After {
		oldest := sets.Window{Number: first.number, Slack: first.slack}.Oldest()
		s.lastCopies = append(s.lastCopies, lastCopies{after: first.After, named: bundlelog.Windows{First: oldest}})
	}
	latest := &s.lastCopies[len(s.lastCopies)-1]
	latest.through, latest.named.End = next.After, next.number
}

// keepLastCopies spares bundles until runs here replace them, or until their room is needed for copies that are all on offer. Those
// always do for set 0, since a majority of the servers' disks takes the log with it. It needs s.mu.
func (s *set) keepLastCopies(peers []plan.Peer, short bool) {
	var offers []catalog.Runs
	if len(s.lastCopies) > 0 {
		offers = s.offers(peers, short)
	}
	for i := range s.lastCopies {
		c := &s.lastCopies[i]
		c.after = s.replacedThrough(c.after, c.through, nil)
	}
	s.lastCopies = slices.DeleteFunc(s.lastCopies, func(c lastCopies) bool { return s.replacedThrough(c.after, c.through, offers) >= c.through })
	var named []bundlelog.Windows
	for _, c := range s.lastCopies {
		named = append(named, c.named)
	}
	s.log.Spare(named)
	s.noteReplaced()
	maps.DeleteFunc(s.readBack, func(info run.Info, _ bool) bool {
		return info.Through <= s.windows[0].After && !s.hasLastCopiesIn(info.Extent)
	})
}

// hasLastCopiesIn needs s.mu.
func (s *set) hasLastCopiesIn(e run.Extent) bool {
	return slices.ContainsFunc(s.lastCopies, func(c lastCopies) bool { return c.after < e.Through && e.After < c.through })
}

// lacksNoCopy reports whether runs have replaced all bundles before the windows. It needs s.mu.
func (s *set) lacksNoCopy() bool {
	return len(s.lastCopies) == 0 && (!s.inRaftLog() || s.keptThrough >= s.windows[0].After)
}

func (s *set) inRaftLog() bool { return s.id == 0 && s.cfg.RaftLog != nil }

// A node notes a sealed window's verdicts if it has waited so long for the run.
const noteAfter = 2 * time.Second

// notes says which sealed windows need none of the state's verdicts, since the node has their runs or has noted them.
// Those are the ones from the ledger's start through synced. It needs the set's lock, but for its atomic fields.
type notes struct {
	from, queued, synced uint64
	unsynced             atomic.Int32
	failed               atomic.Bool
}

// noteVerdicts goes before so many windows are forgotten. It needs s.mu.
func (s *set) noteVerdicts(forget int, now clock.Instant) {
	n := s.notes
	if n.unsynced.Load() == 0 && !n.failed.Load() {
		n.synced = n.queued
	}
	// A majority of the servers' disks takes the log with it. An earlier release would take a note for a bundle.
	if s.id == 0 || len(s.state.GetEpochs()) == 0 {
		return
	}
	for i, w := range s.windows[:len(s.windows)-1] {
		cut := s.windows[i+1].After
		if cut <= n.queued {
			continue
		}
		lacksRun := s.replacedThrough(w.After, cut, nil) < cut
		if cut > s.chain.Sealed || lacksRun && i >= forget && now.Sub(w.cutAt) < noteAfter {
			return
		} else if w.After != n.queued { // an earlier one was forgotten before the cluster had an epoch
			n.from, n.synced = w.After, w.After
		}
		if n.queued = cut; lacksRun {
			n.unsynced.Add(1)
			s.salvager.Note(w.number, &w.Window, func(err error) {
				n.failed.CompareAndSwap(false, err != nil)
				n.unsynced.Add(-1)
			})
		}
	}
}

// onlyInBundles returns that field of the node's report. It needs s.mu.
func (s *set) onlyInBundles() (stretches []uint64) {
	if s.state == nil {
		return nil
	}
	if s.inRaftLog() {
		for _, c := range s.lastCopies {
			stretches = append(stretches, c.after, c.through)
		}
		return append(stretches, s.keptThrough, math.MaxUint64)
	}
	for _, c := range append(slices.Clip(s.lastCopies), lastCopies{after: s.windows[0].After, through: math.MaxUint64}) {
		if c.after >= s.notes.from {
			c.after = max(c.after, s.notes.synced)
		} else if c.through > s.notes.from && c.through <= s.notes.synced {
			c.through = s.notes.from
		}
		if reach := s.replacedThrough(c.after, c.through, nil); reach < c.through {
			stretches = append(stretches, reach, c.through)
		}
	}
	return stretches
}
