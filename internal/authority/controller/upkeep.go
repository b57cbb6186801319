package controller

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// UpkeepPause is the time between two rounds of upkeep.
const UpkeepPause = time.Second

// startUpkeep starts the work on a node's history that needs the state machine or the log. Each job of each set
// goes on by itself. The node reports each job's failures, and the next round tries again.
func (c *Controller) startUpkeep(ctx context.Context, n *Node) {
	c.tasks.Go(func() {
		// The last of a set's counts is for the archive.
		var busy [sets.Max][storage.Jobs + 1]atomic.Int32
		start := func(busy *atomic.Int32, most int32, round func()) {
			if busy.Load() < most {
				busy.Add(1)
				c.tasks.Go(func() {
					defer busy.Add(-1)
					round()
				})
			}
		}
		clock.Every(ctx, c.cfg.Clock, UpkeepPause, func() {
			c.eachSet(n, func(s *RaftView, set wire.SetID, lead bool) {
				for job := range storage.Jobs {
					start(&busy[set][job], job.AtOnce(), func() { c.tidy(ctx, s, n, set, job, lead) })
				}
				start(&busy[set][storage.Jobs], 1, func() {
					for c.archive(ctx, s, n, set, lead) {
						continue
					}
				})
			})
		})
	})
}

// tidy does a round of one of a node's jobs.
func (c *Controller) tidy(ctx context.Context, s *RaftView, n *Node, set wire.SetID, job storage.Job, lead bool) {
	trims := storage.Trims{First: c.firstToKeep, Lead: lead}
	var sealed storage.At
	if _, err := c.server.ViewAs(s, func(m *state.Machine) error {
		sealed, trims.Streams, trims.Erase = storage.At(m.Covering(set, 0)), m.Shards(), m.Erasure().GetIndex()
		if c.keepTrimmed.Load() == 0 {
			trims.Last = m.LastTrim()
		}
		return nil
	}); err == nil && (job != storage.JobErase || trims.Erase != 0) {
		_ = n.Set(set).Tidy(ctx, sealed, job, trims)
	}
}

// eachSet calls work for each set that lists a node, and says whether the node leads that set's work on object storage.
// The leader picks its own node, or else the first that is well.
func (c *Controller) eachSet(n *Node, work func(_ *RaftView, _ wire.SetID, lead bool)) {
	s := c.server.Raft()
	views, _ := c.viewSets(s)
	for _, v := range views {
		// Its ledger may be that of a history which was given up.
		if own := sets.Find(sets.Nodes(v), n.id); own.GetIncarnation() == 0 {
			continue
		}
		lead := s.Leading && n == c.Nodes.own
		if s.Leading && !sets.Lists(v, c.cfg.ID) {
			i := slices.IndexFunc(v.GetMembers(), func(m *pb.SetMember) bool {
				report := c.Nodes.Of(m).report.Load()
				return report != nil && report.Of(v.ID).GetHeld() >= v.Due
			})
			lead = i >= 0 && v.GetMembers()[i].GetId() == n.id
		}
		work(s, v.ID, lead)
	}
}

// HoldTrimmed keeps the events that are trimmed from now on, until release is called. The caller holds the state machine's lock.
func (c *Controller) HoldTrimmed() (release func()) {
	c.keepTrimmed.Add(1)
	return func() { c.keepTrimmed.Add(-1) }
}

// firstToKeep reads the count last, so that it sees every hold that began before the trim.
func (c *Controller) firstToKeep(id wire.ShardID) wire.Seq {
	if first := c.server.FirstKept(id); c.keepTrimmed.Load() == 0 {
		return first
	}
	return 0
}

// archive does a round of a node's work for object storage, and reports whether there may be more.
func (c *Controller) archive(ctx context.Context, s *RaftView, n *Node, set wire.SetID, lead bool) (more bool) {
	if lead {
		_, err := c.server.ViewAs(s, func(*state.Machine) error { return nil })
		lead = err == nil
	}
	change, _ := n.Set(set).Archive(ctx, lead)
	if change == nil {
		return false
	}
	change.Set = uint32(set)
	for _, run := range change.GetAdd() {
		run.Set = change.Set
	}
	err := c.server.Submit(ctx, s, &pb.Request{Body: &pb.Request_Archive{Archive: change}})
	c.sendLedgersTo(n, false)
	return err == nil
}
