package consensus

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/wal"
	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// soundEvidence is that of a server whose process has restarted. Its log ends at entry 10 of term 3, and 9 is committed.
func soundEvidence() evidence {
	last := witnessRecord{Mark: wal.Mark{Run: 7, Writes: 20}, term: 3, founding: 5,
		extent: extent{commit: position{9, 3}, last: position{10, 3}, epoch: loggedIn{1, true}}}
	log := &logView{base: position{8, 3}}
	log.push(3, 0, nil)
	log.push(3, 0, nil)
	return evidence{mark: last.Mark, state: wal.State{Term: 3, Vote: 2, Founding: 5}, log: log, witness: new(last),
		record: recorded{kept: true, members: &pb.Membership{Index: 1}, acked: new(last)}}
}

func TestJudgingADisk(t *testing.T) {
	type change = func(*evidence)
	var (
		reboot      = func(e *evidence) { e.witness = nil }
		noRecord    = func(e *evidence) { e.record = recorded{kept: true} }
		keepsNone   = func(e *evidence) { e.record = recorded{} }
		oldDisk     = func(e *evidence) { e.mark.Writes, e.log = 15, &logView{base: position{8, 3}} }
		emptyDisk   = func(e *evidence) { e.mark, e.state, e.log = wal.Mark{}, wal.State{}, &logView{} }
		onlyFounded = func(e *evidence) { e.mark, e.log = wal.Mark{Writes: 1}, &logView{base: position{1, 1}} }
		firstStart  = func(e *evidence) { e.firstStart = true }
		oneWrite    = func(e *evidence) { e.mark.Writes-- } // which had no entry
		cloned      = func(e *evidence) { e.superseded = true }
		grown       = func(e *evidence) { e.record.members.Index = 12 }
		noMembers   = func(e *evidence) { e.record.members, e.record.membersErr = nil, io.ErrNoProgress }
		noAcked     = func(e *evidence) { e.record.acked, e.record.ackedErr = nil, io.ErrNoProgress }
	)
	// outcome is the part of a verdict that each row gives in full.
	type outcome struct {
		lost, unrecorded, unwitnessed bool
		floor                         uint64
		witness                       witnessChange
	}
	const refused = "refused"
	for _, row := range []struct {
		name    string
		changes []change
		doubt   string
		outcome
	}{
		{"a restart", nil, "", outcome{witness: renewWitness}},
		{"a write that nobody was told of", []change{func(e *evidence) { e.mark.Writes++ }}, "", outcome{witness: renewWitness}},
		{"a run that told nobody", []change{func(e *evidence) { e.mark, e.witness.next = wal.Mark{Run: 8, Writes: 1}, 8 }}, "", outcome{witness: renewWitness}},
		{"a witness that had no record needs none", []change{noRecord}, "", outcome{witness: renewWitness}},
		{"one whose record has gone may be old", []change{noRecord, func(e *evidence) { e.hadRecord = true }}, "its record is gone",
			outcome{unrecorded: true, unwitnessed: true, floor: 9, witness: forgetWitness}},
		{"it excuses no unread one", []change{noMembers, noAcked}, refused, outcome{witness: renewWitness}},
		{"a record from before a recovery", []change{func(e *evidence) {
			e.record.acked.Run, e.record.acked.commit.index = 6, 12
			e.epochs = epoch.Chain{{Id: 1}, {Id: 2, Fork: 7, Vouches: []uint64{1}}}
		}}, "", outcome{witness: renewWitness}},
		{"only the record's members know more", []change{grown, func(e *evidence) { e.record.acked = nil }}, "it is from before a change",
			outcome{lost: true, unwitnessed: true, floor: 12, witness: forgetWitness}},
		{"a clone has run", []change{cloned}, doubtReplaced, outcome{witness: renewWitness}},

		{"an empty disk", []change{emptyDisk}, "it was empty", outcome{lost: true, floor: 9}},
		{"an old disk", []change{oldDisk}, "it has lost writes", outcome{lost: true, floor: 9, witness: forgetCount}},
		{"an old disk and a clone", []change{oldDisk, cloned}, "it has lost writes", outcome{lost: true, floor: 9, witness: forgetCount}},
		{"an old disk that led", []change{oldDisk, func(e *evidence) { e.lead = position{10, 3} }}, "it has lost writes", outcome{lost: true, floor: 10, witness: forgetCount}},
		{"an old disk that led earlier", []change{oldDisk, func(e *evidence) { e.lead = position{10, 2} }}, "it has lost writes", outcome{lost: true, floor: 9, witness: forgetCount}},
		{"a log whose end is damaged", []change{func(e *evidence) { e.state.Lost = true }}, "it has lost writes", outcome{lost: true, floor: 9, witness: forgetCount}},
		{"a disk that has every entry", []change{oneWrite}, "its witness does not know", outcome{floor: 9, witness: forgetCount}},
		{"a witness in doubt and an unread record", []change{oneWrite, noAcked}, refused, outcome{floor: 9, witness: forgetCount}},
		{"an earlier release's witness", []change{oneWrite, func(e *evidence) { e.witness.epoch = loggedIn{} }}, "its witness does not know",
			outcome{unwitnessed: true, floor: 9, witness: forgetCount}},

		{"a reboot", []change{reboot}, "its witness is gone", outcome{unwitnessed: true, witness: forgetWitness}},
		{"a reboot with every entry", []change{reboot, oneWrite}, "its witness is gone", outcome{unwitnessed: true, witness: forgetWitness}},
		{"a reboot with an old disk", []change{reboot, oldDisk}, "its record shows", outcome{lost: true, unwitnessed: true, floor: 9, witness: forgetWitness}},
		{"a reboot with an empty disk", []change{reboot, emptyDisk}, "it was empty", outcome{lost: true, unwitnessed: true, floor: 9, witness: forgetWitness}},
		{"a reboot with old members", []change{reboot, grown}, "it is from before a change", outcome{lost: true, unwitnessed: true, floor: 12, witness: forgetWitness}},
		{"a reboot of a halted server", []change{reboot, oldDisk, func(e *evidence) { e.record.acked = &witnessRecord{} }}, "its witness is gone",
			outcome{unwitnessed: true, witness: forgetWitness}},
		{"a copy on a new machine", []change{reboot, noRecord}, "its witness and its record", outcome{unrecorded: true, unwitnessed: true, witness: forgetWitness}},
		{"a server that keeps no record", []change{reboot, keepsNone}, "its witness is gone", outcome{unwitnessed: true, witness: forgetWitness}},
		{"garbled members", []change{reboot, func(e *evidence) { e.record.members, e.record.membersErr = nil, wire.ErrGarbled }}, "its witness is gone",
			outcome{unwitnessed: true, witness: forgetWitness}},
		{"members that cannot be read", []change{reboot, noMembers}, refused, outcome{unwitnessed: true, witness: forgetWitness}},
		{"a record that cannot be read", []change{reboot, noAcked}, refused, outcome{unwitnessed: true, witness: forgetWitness}},

		{"a founder's first start", []change{reboot, noRecord, onlyFounded, firstStart}, "it has not run since", outcome{witness: forgetWitness}},
		{"a founded folder that may be an image", []change{reboot, noRecord, onlyFounded}, "it has not run since", outcome{unwitnessed: true, witness: forgetWitness}},
		{"an earlier cluster's witness", []change{noRecord, onlyFounded, firstStart, func(e *evidence) { e.state.Founding++ }}, "it has not run since", outcome{witness: forgetWitness}},
		{"an image from the founding", []change{noRecord, onlyFounded}, "it has lost writes", outcome{lost: true, floor: 9}},
		{"a second founding", []change{reboot, onlyFounded}, "it has only been founded", outcome{lost: true, unwitnessed: true, floor: 9, witness: forgetWitness}},
	} {
		e := soundEvidence()
		for _, change := range row.changes {
			change(&e)
		}
		v := e.judge()
		if errors.Is(v.refusal, io.ErrNoProgress) {
			v.doubt, v.trusted = refused, false
		}
		got := outcome{v.state.Lost, v.unrecorded, v.unwitnessed, v.state.FloorIndex, v.witness}
		if got != row.outcome || !strings.HasPrefix(v.doubt, row.doubt) || v.trusted != (row.doubt == "") {
			t.Errorf("%s: trusted %v, doubt %q, %+v; want %q, %+v", row.name, v.trusted, v.doubt, got, row.doubt, row.outcome)
		}
	}
}

func TestAnEmptyDiskTakesItsTermAndFoundingFromTheWitness(t *testing.T) {
	e := soundEvidence()
	e.mark, e.state, e.log = wal.Mark{}, wal.State{Term: 2, Vote: 3}, &logView{}
	if v := e.judge(); v.state.Term != 3 || v.state.Vote != 0 || v.state.Founding != 5 || v.lastAcked != e.witness.last {
		t.Errorf("got %+v", v)
	}
}
