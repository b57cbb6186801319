package replica

import (
	"context"
	"fmt"
	"io"

	"github.com/driftproof/driftproof/internal/consensus"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/state"
	"github.com/driftproof/driftproof/internal/store"
)

// app is the replica as consensus calls it.
type app struct{ *Replica }

// Apply implements consensus.App.
func (a app) Apply(entries []consensus.Entry) {
	select {
	case <-a.started:
	case <-a.ctx.Done():
	}
	a.applying.Store(true)
	for _, e := range entries {
		if a.ctx.Err() != nil {
			return
		}
		if err := a.apply(e); err != nil {
			a.fail(fmt.Errorf("applying log entry %d: %w", e.Index, err))
		}
	}
	a.applying.Store(false)
	a.applied.fire()
}

func (r *Replica) apply(e consensus.Entry) error {
	if err := r.store.Confirm(e.Index, e.Term); err != nil {
		return err
	}
	out := &r.outcome
	mine := e.Term == r.leader.lastTerm.Load()

	r.mu.Lock()
	out.Quiet = !mine
	if err := r.machine.Apply(e.Index, e.Data, out); err != nil {
		r.mu.Unlock()
		return err
	}
	batch := store.Batch{Index: e.Index, ServiceTime: r.machine.ServiceTime(), Entry: e.Data,
		Appends: out.Bundle.Appends, Statuses: out.Statuses, Ended: out.Ended, Cut: len(out.Cuts) > 0 || out.FreeLog}
	r.index = e.Index
	if mine {
		r.leader.appliedTerm.Store(e.Term)
	}
	r.sample.take(out)
	r.watchers.onEntry(r.machine, out)
	r.leader.dealing.Store(r.machine.HasWork())
	r.lastTrim.Store(r.machine.LastTrim())
	if out.Verify {
		r.beginVerification()
	}
	if batch.Cut {
		r.reachCut(out.Cuts)
	}
	r.mu.Unlock()

	if mine {
		r.answer(e, out)
	}
	r.maybeSnapshot(e, batch.ServiceTime, r.store.Add(batch))
	return nil
}

// Restore implements consensus.App.
func (a app) Restore(index uint64, snapshot io.Reader) error {
	machine, err := state.Load(snapshot)
	if err != nil {
		return err
	}
	a.mu.Lock()
	a.machine, a.index = machine, index
	a.lastTrim.Store(machine.LastTrim())
	a.mu.Unlock()
	a.store.Resume(index)
	a.applied.fire()
	a.watchers.wakeAll()
	return nil
}

// FetchHistory implements consensus.App.
func (a app) FetchHistory(ctx context.Context, from *pb.Member, through uint64) error {
	return a.store.Fetch(ctx, from, through)
}
