package replica

import (
	"fmt"
	"io"

	"github.com/driftproof/driftproof/internal/consensus"
	"github.com/driftproof/driftproof/internal/state"
)

// Applying is the one step that all appends of a cluster take in turn. It writes answers itself, which is quicker than
// waking a thread, only for the last few entries at hand. See journal/sets-on-separate-machines.md.
const writeAnswersOfLast = 2

// app is the replica as consensus calls it.
type app struct{ *Replica }

// Apply implements consensus.App.
func (a app) Apply(entries []consensus.Entry) {
	select {
	case <-a.started:
	case <-a.ctx.Done():
	}
	a.applying.Store(true)
	grew := false
	for i, e := range entries {
		if a.ctx.Err() != nil {
			return
		}
		if err := a.apply(e, len(entries)-i > writeAnswersOfLast); err != nil {
			a.fail(fmt.Errorf("applying log entry %d: %w", e.Index, err))
		}
		grew = grew || a.outcome.Verdicts || a.outcome.Sets
	}
	if grew {
		a.feedLedgers(false)
		a.grew.fire()
	}
	a.applying.Store(false)
	a.applied.fire()
}

func (r *Replica) apply(e consensus.Entry, behind bool) error {
	out := &r.outcome
	mine := e.Term == r.leader.lastTerm.Load()

	r.mu.Lock()
	out.Quiet = !mine
	if err := r.machine.Apply(e.Index, e.Data, out); err != nil {
		r.mu.Unlock()
		return err
	}
	now := r.machine.ServiceTime()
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
	if len(out.Cuts) > 0 {
		r.reachCut(out.Cuts)
	}
	if out.Sets {
		r.layout.Store(r.machine.Layout())
	}
	r.mu.Unlock()

	if out.Sets && r.standing.Load().Leading {
		r.announce()
		r.pulse.fire()
	}
	if mine {
		r.answer(e, out, behind)
	}
	if out.Weight > 0 {
		r.followers.wake(out)
	}
	r.maybeSnapshot(e, now)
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
	a.layout.Store(machine.Layout())
	a.mu.Unlock()
	a.feedLedgers(false)
	a.followers.wakeAll()
	a.grew.fire()
	a.applied.fire()
	a.watchers.wakeAll()
	return nil
}
