package consensus

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/driftproof/driftproof/internal/authority/wal"
	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// evidence is all that a server's own files say about its disk when it starts. Only judge draws conclusions from it.
// See journal/judging-once.md before adding to it.
type evidence struct {
	// The data folder has the first four. Any of them may be old.
	epochs epoch.Chain
	mark   wal.Mark
	state  wal.State
	log    *logView

	// The witness is in memory, so no image takes it back, but a reboot takes it away. It is nil if it is gone or garbled.
	// It is old if the server has since run with another, which only the record can show.
	witness *witnessRecord
	// hadRecord says that the server may have had a record that lasts: it keeps one now, or kept one in the witness's run.
	hadRecord bool
	// firstStart says that the witness of the folder's founding was still there, so that no copy of the folder has run on this machine.
	firstStart bool
	// lead is the last commit that the server made as the leader, or zero.
	lead position
	// superseded says that another machine has run as this server since this one was last sure.
	superseded bool

	// The record is on another disk. It can show that the data folder is old, but never that it is current.
	record recorded
}

// recorded is what a record says. A part that is missing or garbled is nil.
type recorded struct {
	kept    bool // the server is set up to keep one
	members *pb.Membership
	// acked is how far the log had come when the server last acknowledged anything.
	acked *witnessRecord
	// damaged says that the record has lost a part which may have known of more.
	damaged              bool
	membersErr, ackedErr error
}

// unread says why a part is not known. A read that fails proves nothing either way.
func (r recorded) unread() error {
	if r.membersErr != nil && !errors.Is(r.membersErr, wire.ErrGarbled) {
		return r.membersErr
	}
	return r.ackedErr
}

// verdict says how a server starts. It trusts its disk if there is no doubt. Otherwise it waits, unsure, until one of the
// other rules of trust.go holds. It does not start at all if there is a refusal.
type verdict struct {
	trust
	refusal error
	// state is the folder's, with what is known to be lost.
	state wal.State
	// witness says what becomes of the witness, whatever the rest says.
	witness witnessChange
	// unwitnessed says that the disk may have gone back together with all the others, which only other nodes can show.
	unwitnessed bool
}

type witnessChange uint8

const (
	keepWitness   witnessChange = iota
	renewWitness                // it takes this run as the next
	forgetWitness               // it says nothing until the server is sure
	forgetCount                 // it keeps the extent and the run, but no count of writes, which the log's own bookkeeping could yet reach
)

// judge is pure.
func (e evidence) judge() verdict {
	v := verdict{state: e.state}
	if e.witness != nil && e.onlyFounded() && e.witness.founding != e.state.Founding {
		e.witness = nil // it is from an earlier cluster of the same name
	}
	outdated := e.witness != nil && e.recordKnowsMore()
	if e.witness != nil && !outdated && e.witness.agrees(e.mark) && !e.state.Lost {
		v.witness = renewWitness
	} else {
		if v.weighWitness(e); outdated {
			v.outdateWitness()
		}
		v.weighRecord(e)
	}
	if err := e.record.unread(); err != nil {
		v.refusal = fmt.Errorf("the record, which would show lost writes, cannot be read: %w: start the server again once it can", err)
	}
	if e.superseded {
		v.doubt = cmp.Or(v.doubt, doubtReplaced)
	}
	v.trusted = v.doubt == ""
	return v
}

func (e evidence) onlyFounded() bool { return e.mark.Run == 0 && e.mark.Writes > 0 }

// recordKnowsMore reports whether the server may have gone on without its witness. Within one run the witness is written first,
// and so has the last word: a write that only the record has was never acknowledged. A record that has gone may have known anything.
func (e evidence) recordKnowsMore() bool {
	w, r := e.witness, e.record
	switch a := r.acked; {
	case a == nil:
		neverHadIt := r.members != nil && !w.epoch.known // release 0.5.0 wrote this witness, and recorded only the members
		return r.damaged || r.kept && e.hadRecord && !neverHadIt && r.unread() == nil || r.members.GetIndex() > max(w.last.index, e.log.last().index)
	case a.Run == 0: // a halt has cleared it, and the witness of that time
		return true
	case a.Run == w.Run, a.epoch.isLeftBy(e.epochs):
		return false
	default:
		return r.damaged || a.term > w.term || a.last.fresherThan(w.last) || a.commit.index > w.commit.index
	}
}

// outdateWitness leaves only what the witness holds against the disk. It cannot say how far the server has come.
func (v *verdict) outdateWitness() {
	v.witness, v.unwitnessed, v.witnessed, v.lastAcked = forgetWitness, true, extent{}, position{}
	if !v.state.Lost {
		v.doubt = "its record does not agree with its witness"
	}
}

// weighWitness says why the witness does not show that the disk is current, and takes from it what the server had done.
func (v *verdict) weighWitness(e evidence) {
	switch {
	case e.mark.Writes == 0:
		v.state.Lost, v.doubt = true, "it was empty"
	case e.state.Lost || e.witness != nil && !e.witness.isMetBy(e.log):
		v.state.Lost, v.doubt = true, "it has lost writes"
	case e.witness != nil:
		v.doubt = "its witness does not know its last write"
	case e.onlyFounded():
		v.doubt = "it has not run since it was founded"
	default:
		v.doubt = "its witness is gone, as after a reboot"
	}
	w := e.witness
	if w == nil {
		v.witness, v.unwitnessed = forgetWitness, !e.firstStart
		return
	}
	if w.Run == e.mark.Run {
		v.witness = forgetCount
	}
	v.unwitnessed = !w.epoch.known // an earlier release has written it, and kept no lease or token beside it
	v.witnessed, v.lastAcked = w.extent, w.last
	if e.lead.term != 0 && e.lead.term == w.last.term {
		if v.lastAcked = e.lead; e.lead.index > w.commit.index {
			v.witnessed.commit = e.lead
		}
	}
	v.state.Founding = cmp.Or(v.state.Founding, w.founding)
	if w.term > v.state.Term { // a candidate and its voter may both have lost the term, and it must not be won again
		v.state.Term, v.state.Vote = w.term, 0
	}
	v.raiseFloor(v.witnessed)
}

// weighRecord notes what the record proves that a disk in doubt has lost.
func (v *verdict) weighRecord(e evidence) {
	r, last := e.record, e.log.last()
	if r.members != nil {
		if e.mark.Run == 0 {
			v.lose("it has only been founded, though this server has run before")
		} else if r.members.Index > last.index {
			v.lose("it is from before a change of members")
		}
		if r.members.Index > max(v.state.FloorIndex, last.index) {
			v.raiseFloor(extent{commit: position{index: r.members.Index}})
		}
	}
	if !r.kept || r.unread() != nil || v.witnessed != (extent{}) { // the rest only stands in for a witness that knows as much
		return
	}
	if a := r.acked; a != nil && a.Run != 0 && !a.agrees(e.mark) && !a.isMetBy(e.log) {
		v.lose("its record shows that it has lost writes")
		v.raiseFloor(a.extent)
	}
	v.unrecorded = (r.acked == nil || r.damaged) && !v.state.Lost && last.term > foundingTerm
	if v.unrecorded && r.damaged {
		v.doubt = "its record is damaged, and no witness is known to be current"
	} else if v.unrecorded && e.witness != nil {
		v.doubt = "its record is gone, and only that could show that its witness is current"
	} else if v.unrecorded {
		v.doubt = "its witness and its record are both gone, as on a new machine with a copy of the data folder"
	}
}

// lose keeps the first reason to think that writes were lost.
func (v *verdict) lose(reason string) {
	if !v.state.Lost {
		v.state.Lost, v.doubt = true, reason
	}
}

// raiseFloor takes a commit that the witness or the record knows of.
func (v *verdict) raiseFloor(known extent) {
	if known.commit.index >= v.state.FloorIndex {
		v.state.FloorIndex, v.floorTerm, v.floorEpoch = known.commit.index, known.commit.term, known.epoch
	}
}
