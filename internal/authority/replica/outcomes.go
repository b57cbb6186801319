package replica

import (
	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/state"
)

// changes are what a batch of entries did beyond its answers.
type changes struct {
	ledgers, sets, keys, epoch, erasureCut bool
	version                                uint8 // the cluster's, after the batch
}

// watch shows a batch's outcomes to all that follows the state. It needs r.mu, so nobody sees the state before they have.
func (r *Replica) watch(entries []consensus.Entry, outcomes []state.Outcome) (c changes) {
	r.noteInquired(entries[len(entries)-1])
	for i, e := range entries {
		out := &outcomes[i]
		if !out.Quiet {
			r.commits.NoteApplied(e.Term)
		}
		r.sample.Keep(i)
		r.readers.Watchers.OnEntry(r.machine, out)
		if out.Epoch {
			r.noteEpochs()
			r.noteRecovery(out)
		}
		if out.Verify != nil {
			r.beginVerification(out.Verify.GetArchived())
		}
		if len(out.Cuts) > 0 {
			r.reachCut(out.Cuts)
		}
		c.sets, c.ledgers = c.sets || out.Sets, c.ledgers || out.Verdicts || out.Sets
	}
	r.commits.NoteState(r.machine.HasWork(), r.machine.ShortestLease())
	r.lastTrim.Store(r.machine.LastTrim())
	r.memory.note(r.machine)
	c.epoch = r.noteReached()
	if c.sets {
		layout := r.machine.Layout()
		c.erasureCut = r.layout.Swap(layout).GetErasureCut() < layout.GetErasureCut()
	}
	c.version, c.keys = r.machine.Version(), outcomes[0].Barred || outcomes[0].Limited // a command is a batch by itself
	if c.keys {
		r.barredKeys.Store(&barredKeys{r.machine.BarredKeys(), r.machine.KeyRates(), r.index})
	}
	return c
}

// actOn does what must precede a batch's answers, but needs no lock. Only its first outcome can be a command's.
func (r *Replica) actOn(c changes, first *state.Outcome, index uint64) error {
	for _, command := range first.Administered {
		r.logCommand(command, index)
	}
	if c.erasureCut {
		r.turnBackWaiting()
	}
	if err := r.noteVersion(c.version, first.Raised.GetRelease()); err != nil {
		return err
	}
	if first.Raised != nil || c.epoch || (c.sets || c.keys) && r.raft.Load().Leading {
		r.announce()
		r.controller.Wake()
	}
	return nil
}
