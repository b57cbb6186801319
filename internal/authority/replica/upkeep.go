package replica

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

const upkeepPause = time.Second

// startUpkeep starts the work on a node's history that needs the state machine or the log. Each job of each set
// goes on by itself. The node reports each job's failures, and the next round tries again.
func (r *Replica) startUpkeep(ctx context.Context, n *storageNode) {
	r.tasks.Go(func() { r.tellTails(ctx, n) })
	r.tasks.Go(func() {
		// The last of a set's flags is for the archive.
		var busy [sets.Max][storage.Jobs + 1]atomic.Bool
		start := func(busy *atomic.Bool, round func()) {
			if !busy.Swap(true) {
				r.tasks.Go(func() {
					defer busy.Store(false)
					round()
				})
			}
		}
		clock.Every(ctx, r.cfg.Clock, upkeepPause, func() {
			r.eachSet(n, func(s *standing, set wire.SetID, lead bool) {
				for job := range storage.Jobs {
					start(&busy[set][job], func() { r.tidy(ctx, s, n, set, job, lead) })
				}
				start(&busy[set][storage.Jobs], func() {
					for r.archive(ctx, s, n, set, lead) {
						continue
					}
				})
			})
		})
	})
}

// tidy does a round of one of a node's jobs.
func (r *Replica) tidy(ctx context.Context, s *standing, n *storageNode, set wire.SetID, job storage.Job, lead bool) {
	trims := storage.Trims{First: r.firstToKeep, Lead: lead}
	var sealed storage.At
	if _, err := r.viewAs(s, func(m *state.Machine) error {
		sealed, trims.Streams, trims.Erase = storage.At(m.Covering(set, 0)), m.Shards(), m.Erasure().GetIndex()
		if r.keepTrimmed.Load() == 0 {
			trims.Last = m.LastTrim()
		}
		return nil
	}); err == nil && (job != storage.JobErase || trims.Erase != 0) {
		_ = n.Set(set).Tidy(ctx, sealed, job, trims)
	}
}

// eachSet calls work for each set that lists a node, and says whether the node leads that set's work on object storage.
// The leader picks its own node, or else the first that is well.
func (r *Replica) eachSet(n *storageNode, work func(_ *standing, _ wire.SetID, lead bool)) {
	s := r.standing.Load()
	views, _ := r.viewSets(s)
	for _, v := range views {
		if !lists(v, n.id) {
			continue
		}
		lead := s.Leading && n == r.nodes.own
		if s.Leading && !lists(v, r.cfg.ID) {
			i := slices.IndexFunc(v.GetMembers(), func(m *pb.SetMember) bool {
				report := r.storageNode(m).report.Load()
				return report != nil && report.Of(v.ID).GetHeld() >= v.Due
			})
			lead = i >= 0 && v.GetMembers()[i].GetId() == n.id
		}
		work(s, v.ID, lead)
	}
}

// holdTrimmed keeps the events that are trimmed from now on, until release is called. The caller holds r.mu.
func (r *Replica) holdTrimmed() (release func()) {
	r.keepTrimmed.Add(1)
	return func() { r.keepTrimmed.Add(-1) }
}

// firstToKeep reads the count last, so that it sees every hold that began before the trim.
func (r *Replica) firstToKeep(id wire.ShardID) wire.Seq {
	if first := r.firstKept(id); r.keepTrimmed.Load() == 0 {
		return first
	}
	return 0
}

// archive does a round of a node's work for object storage, and reports whether there may be more.
func (r *Replica) archive(ctx context.Context, s *standing, n *storageNode, set wire.SetID, lead bool) (more bool) {
	change, _ := n.Set(set).Archive(ctx, lead)
	if change == nil {
		return false
	}
	change.Set = uint32(set)
	for _, run := range change.GetAdd() {
		run.Set = change.Set
	}
	err := r.submit(ctx, s, &pb.Request{Body: &pb.Request_Archive{Archive: change}})
	r.feedNode(n, false)
	return err == nil
}
