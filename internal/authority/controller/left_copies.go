package controller

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/version"
)

// A node that a set has dropped may have left with the last copy of a kept window, since its successor takes only the index of an archived
// run. It no longer says which verdicts it needs. So a member reads the object in its place, before they are released.
// See journal/bugs/replaced-node-leaves-with-the-last-copy.md.

const readBackAgainAfter = 2 * time.Second

// readBack is the leader's check of one set's objects. It reads one at a time.
type readBack struct {
	busy atomic.Bool
	// tries chooses the member. It belongs to whoever has set busy.
	tries int
	// sound is the stretch of the log that has just been read. It serves for one round of releases.
	sound atomic.Pointer[run.Extent]
}

// spareLeftCopies takes those windows out of the releases whose objects have yet to be read. It returns nil if no step is left.
func (c *Controller) spareLeftCopies(s *RaftView, views []sets.View, steps *pb.SetSteps) *pb.SetSteps {
	if len(steps.GetReleased()) == 0 {
		return steps
	}
	for _, released := range steps.Released {
		v := views[released.GetSet()]
		archived, sound := c.archivedAfterLeaving(s, v.ID), c.readBacks[v.ID].sound.Swap(nil)
		for _, w := range v.Kept {
			i := slices.Index(released.Cuts, w.GetCut())
			if i >= 0 && w.GetAfter() < archived && (sound == nil || w.GetAfter() < sound.After || sound.Through < w.GetCut()) {
				released.Cuts = slices.Delete(released.Cuts, i, i+1)
				c.beginReadBack(s, v, w)
			}
		}
	}
	steps.Released = slices.DeleteFunc(steps.Released, func(r *pb.SetSteps_Released) bool { return len(r.GetCuts()) == 0 })
	return sets.UnlessEmpty(steps)
}

// archivedAfterLeaving returns how far a set's objects reach, or 0 if it has never dropped a node. An earlier release cannot read them back.
func (c *Controller) archivedAfterLeaving(s *RaftView, set wire.SetID) (through uint64) {
	// If the lead has ended, nothing is released.
	_, _ = c.server.ViewAs(s, func(m *state.Machine) error {
		if names := m.ArchivedNames(set); len(names) > 0 && len(m.FormerNodes(set)) > 0 && m.Version() >= version.V8 {
			last, _ := run.ParseName(names[len(names)-1])
			through = last.Through
		}
		return nil
	})
	return through
}

func (c *Controller) beginReadBack(s *RaftView, v sets.View, w *pb.SetRecord_Window) {
	check := &c.readBacks[v.ID]
	if check.busy.Swap(true) {
		return
	}
	check.tries++
	node := c.salvager(v.GetMembers()[check.tries%len(v.GetMembers())])
	c.tasks.Go(func() {
		defer check.busy.Store(false)
		if end, err := node.ReadBack(s.Ctx, v.ID, w.GetAfter(), w.GetCut()); err == nil {
			check.sound.Store(&run.Extent{After: w.GetAfter(), Through: end})
			c.news.Ring()
		} else { // the node reports a faulty object
			_ = clock.Sleep(s.Ctx, c.cfg.Clock, readBackAgainAfter)
		}
	})
}
