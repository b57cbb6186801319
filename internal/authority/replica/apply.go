package replica

import (
	"fmt"
	"io"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
)

// Applying is the one step that all appends of a cluster go through. So it leaves the writing of answers to other
// goroutines. Only for the last waiting entries, which are about a round's, does it write them itself. That is quicker than
// waking a thread. See journal/sets-on-separate-machines.md and journal/servers-tail.md.
const writeAnswersOfLast = 8

// app is the replica as consensus calls it.
type app struct{ *Replica }

// Apply implements consensus.App.
func (a app) Apply(entries []consensus.Entry) {
	select {
	case <-a.started:
	case <-a.ctx.Done():
	}
	a.snapshots.between.Lock()
	defer a.snapshots.between.Unlock()
	a.applying.Store(true)
	grew, unhurried := false, trailingRenewals(entries)
	for len(entries) > 0 && a.ctx.Err() == nil {
		n := a.fillBatch(entries)
		grew = a.applyBatch(entries[:n], len(entries)-unhurried) || grew
		entries = entries[n:]
	}
	if a.ctx.Err() != nil {
		return
	}
	if grew {
		a.controller.SendLedgers()
		a.readers.Grew()
	}
	a.applying.Store(false)
	a.applied.Fire()
}

// trailingRenewals counts the entries of renewals at the end, which can wait for the answers before them to be written.
func trailingRenewals(entries []consensus.Entry) (n int) {
	for _, entry := range slices.Backward(entries) {
		if e, err := wire.ParseEntry(entry.Data); err != nil || e.Kind != wire.KindRenewals {
			break
		}
		n++
	}
	return n
}

// fillBatch fills the batch with the first of the entries, and returns how many it took.
func (r *Replica) fillBatch(entries []consensus.Entry) (n int) {
	r.batch.Reset(r.machine) // only this goroutine changes the machine
	for n < len(entries) && r.batch.Add(entries[n].Index, entries[n].Data, !r.commits.Proposed(entries[n].Term)) {
		n++
	}
	return n
}

// applyBatch applies the batch's entries, which are the first of those that wait. It reports whether a ledger grew.
func (r *Replica) applyBatch(entries []consensus.Entry, waiting int) (grew bool) {
	r.mu.Lock()
	r.machine.NoteTerm(entries[0].Index, entries[0].Term) // a term begins with an entry that is a batch by itself
	r.sample.Prepare(len(entries))
	outcomes, err := r.batch.Apply(r.noteStored)
	if err != nil {
		r.mu.Unlock()
		r.fail(fmt.Errorf("applying log entry %d: %w", entries[0].Index, err))
		return false
	}
	last, now := entries[len(entries)-1], r.machine.ServiceTime()
	r.index = last.Index
	changed := r.watch(entries, outcomes)
	r.mu.Unlock()

	if err := r.actOn(changed, &outcomes[0], last.Index); err != nil {
		r.fail(err)
		return false
	}
	for i, e := range entries {
		if !outcomes[i].Quiet {
			r.answer(e, &outcomes[i], waiting-i > writeAnswersOfLast)
		}
		r.countLogged(e, &outcomes[i])
	}
	r.maybeSnapshot(last.Index, now)
	return changed.ledgers
}

// noteStored does all that must look at each append of an entry. It runs on the goroutine of the entry's set.
func (r *Replica) noteStored(i int, out *state.Outcome) {
	r.sample.Pick(i, out)
	r.readers.Tailers.Wake(out)
}

// Restore implements consensus.App.
func (a app) Restore(index uint64, snapshot io.Reader) error {
	machine, err := state.Load(snapshot)
	if err != nil {
		return err
	}
	if err := a.noteVersion(machine.Version(), ""); err != nil {
		return err
	}
	a.snapshots.between.Lock()
	a.snapshots.applied = 0
	a.snapshots.between.Unlock()
	a.mu.Lock()
	a.machine, a.index = machine, index
	a.noteEpochs()
	a.barredKeys.Store(&barredKeys{ids: machine.BarredKeys(), rates: machine.KeyRates()})
	a.lastTrim.Store(machine.LastTrim())
	a.layout.Store(machine.Layout())
	newEpoch := a.noteReached()
	a.mu.Unlock()
	if newEpoch {
		a.announce()
	}
	a.controller.SendLedgers()
	a.applied.Fire()
	a.readers.WakeAll()
	return nil
}

// Settled implements consensus.App.
func (a app) Settled(index uint64) { a.controller.Settled(index) }
