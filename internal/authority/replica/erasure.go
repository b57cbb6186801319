package replica

import (
	"cmp"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/controller"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// logErasedFile has the index of the latest erasure that has ended in the server's log and snapshots.
const logErasedFile = "log-erased"

// erasure returns the latest erasure, or nil.
func (r *Replica) erasure() *pb.ErasureState {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.machine == nil || r.index < r.replayed.Load() {
		return nil
	}
	return r.machine.Erasure()
}

// eraseLogs removes set 0's bundles from the Raft log, after each erasure. A snapshot of an earlier
// release has them until they are sealed, so the log must go back to no snapshot from before that.
func (r *Replica) eraseLogs() {
	ended, _ := disk.ReadNumber(r.cfg.FS, logErasedFile) // or else the log is erased again
	failing := false
	r.storage.NoteLogErased(ended)
	clock.Every(r.ctx, r.cfg.Clock, controller.UpkeepPause/2, func() {
		e := r.erasure()
		if e.GetSealed() == 0 || e.GetIndex() == ended {
			return
		}
		gone, needsSnapshot := r.node.DropThrough(e.GetSealed())
		if needsSnapshot && !r.snapshots.writing.Load() {
			r.space.freeLog.Store(true)
		}
		if !gone {
			return
		}
		err := r.node.RewriteLog(r.ctx)
		if err == nil {
			err = disk.PurgeSpares(r.cfg.FS, func() error { return clock.Sleep(r.ctx, r.cfg.Clock, beat) })
		}
		if err == nil {
			err = disk.WriteNumber(r.cfg.FS, logErasedFile, e.GetIndex())
		}
		if err == nil {
			ended = e.GetIndex()
			r.storage.NoteLogErased(ended)
		} else if !failing && r.ctx.Err() == nil {
			r.cfg.Logger.Warn("cannot erase trimmed events from the log; trying again", "error", err)
		}
		failing = err != nil
	})
}

// turnBackErased answers Busy to a bundle of set 0 that a door has held since before an erasure, and reports whether it did.
// Its events may have been stored through another door, and trimmed. Only its clients can tell whether they are still wanted.
func (r *Replica) turnBackErased(door *doorLink, entry []byte) bool {
	e, _ := wire.ParseEntry(entry) // enqueue reports any error
	appends := e.PredatesErasure(r.layout.Load().GetErasureCut())
	if appends > 0 {
		door.turnBack(e.Number, appends)
	}
	return appends > 0
}

// turnBackWaiting follows an erasure's second cut. The bundles that wait for room in the log may be from before the erasure too.
func (r *Replica) turnBackWaiting() {
	for _, entry := range r.commits.Withdraw() {
		var b wire.Bundle
		e, _ := wire.ParseEntry(entry)
		if door := r.doors.get(e.Link); door != nil && b.Parse(e.Body) == nil {
			door.turnBack(e.Number, len(b.Appends))
		}
	}
}

func (l *doorLink) turnBack(number uint64, appends int) {
	l.sendStatuses(number, slices.Repeat([]wire.Status{wire.Busy}, appends), true)
}

// screen tells a door which of some appends must reach no disk, given the erasure that it knows of.
//
// That erasure's events were trimmed before it, so any state that has it can clear an append. But a status is the append's
// answer, and a state that lags could give a wrong one. So only that takes a barrier.
func (a asked) screen(heads []byte, erasure uint64) (*pb.Response, error) {
	var b wire.Bundle
	if err := b.Parse(heads); err != nil {
		return nil, err
	}
	statuses, cleared := make([]byte, len(b.Appends)), false
	judge := func(m *state.Machine) error {
		cleared = erasure != 0 && m.Erasure().GetIndex() == erasure
		for i := range b.Appends {
			statuses[i] = byte(m.Screen(&b.Appends[i]))
			cleared = cleared && statuses[i] == 0
		}
		return nil
	}
	_, err := a.view(judge)
	if !cleared {
		if err = cmp.Or(a.barrier(a.ctx), a.checkVersion()); err == nil {
			_, err = a.view(judge)
		}
	}
	return &pb.Response{Body: &pb.Response_Screened{Screened: statuses}}, err
}

// getErasure is answered by the leader, which has the nodes' reports.
func (a asked) getErasure() (*pb.Response, error) {
	var e *pb.ErasureState
	var views []sets.View
	var index uint64
	var earlier []string
	if _, err := a.view(func(m *state.Machine) error {
		e, views, index, earlier = m.Erasure(), m.Sets(), m.ErasureAsked(), m.EarlierClusters()
		return m.Authorize(a.key, pb.Role_ROLE_ADMIN, "")
	}); err != nil {
		return nil, err
	}
	waits := sets.ErasureWaits(e, views, a.raft.Load().Members, a.controller.LatestReports(views))
	return &pb.Response{Body: &pb.Response_Erasure{Erasure: &pb.Erasure{Index: index, Done: e.GetDone(), Waiting: waits, NotReached: earlier}}}, nil
}
