package consensus

import (
	"fmt"
	"io"
	"math"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/wal"
	"github.com/driftproof/driftproof/internal/pb"
)

// life has the writes that one server acknowledged, in order. It had three runs, and any of them may have had another witness or record.
var life = []struct {
	wal.Mark
	term         uint64
	last, commit uint64
}{
	{wal.Mark{Run: 7, Writes: 10}, 2, 3, 2},
	{wal.Mark{Run: 7, Writes: 11}, 2, 4, 3},
	{wal.Mark{Run: 8, Writes: 12}, 2, 4, 3}, // it only trusts its disk again
	{wal.Mark{Run: 8, Writes: 13}, 3, 4, 3}, // it votes
	{wal.Mark{Run: 8, Writes: 14}, 3, 5, 4},
	{wal.Mark{Run: 8, Writes: 15}, 3, 6, 5},
	{wal.Mark{Run: 9, Writes: 16}, 3, 7, 6},
	{wal.Mark{Run: 9, Writes: 17}, 3, 8, 8},
}

func logAt(write int) *logView {
	log := &logView{base: position{1, foundingTerm}}
	for index := uint64(2); index <= life[write].last; index++ {
		log.push(2+min(index/5, 1), 0, nil)
	}
	return log
}

func witnessAt(write int) *witnessRecord {
	at, log := life[write], logAt(write)
	return &witnessRecord{Mark: at.Mark, term: at.term, founding: 5,
		extent: extent{commit: position{at.commit, log.term(at.commit)}, last: log.last(), epoch: loggedIn{1, true}}}
}

// piece is one form of the folder, the witness or the record. knows is the write of life that it is from, or -1.
type piece struct {
	name  string
	knows int
	put   func(*evidence)
}

func allPieces() (folders, witnesses, records []piece) {
	folders = []piece{
		{"empty", -1, func(e *evidence) { e.log = &logView{} }},
		{"founded", -1, func(e *evidence) {
			e.mark, e.state, e.log = wal.Mark{Writes: 1}, wal.State{Term: 1, Founding: 5}, &logView{base: position{1, foundingTerm}}
		}},
	}
	witnesses = []piece{{"gone", -1, func(*evidence) {}}}
	records = []piece{
		{"missing", -1, func(e *evidence) { e.record = recorded{kept: true} }},
		{"unread", -1, func(e *evidence) { e.record = recorded{kept: true, ackedErr: io.ErrNoProgress} }},
		{"halted", -1, func(e *evidence) { e.record = recorded{kept: true, acked: new(witnessRecord)} }},
	}
	for i, at := range life {
		folder := func(e *evidence) { e.mark, e.state, e.log = at.Mark, wal.State{Term: at.term, Founding: 5}, logAt(i) }
		witness := func(e *evidence) { e.witness, e.hadRecord = witnessAt(i), true }
		record := func(e *evidence) {
			e.record = recorded{kept: true, members: &pb.Membership{Index: 1}, acked: witnessAt(i)}
		}
		folders = append(folders, piece{"sound", i, folder},
			piece{"since written by an unsure run", i, func(e *evidence) { folder(e); e.mark = wal.Mark{Run: 20, Writes: 99} }},
			piece{"damaged", i, func(e *evidence) { folder(e); e.state.Lost = true }})
		witnesses = append(witnesses, piece{"sound", i, witness},
			piece{"with no count", i, func(e *evidence) { witness(e); e.witness.Writes = math.MaxUint64 }})
		records = append(records, piece{"sound", i, record},
			piece{"in a slot", i, func(e *evidence) { record(e); e.record.acked.Writes = math.MaxUint64 }},
			piece{"damaged", i, func(e *evidence) { record(e); e.record.damaged = true }},
			piece{"unread", i, func(e *evidence) { record(e); e.record.members, e.record.membersErr = nil, io.ErrNoProgress }})
	}
	return folders, witnesses, records
}

func TestEveryFolderWitnessAndRecord(t *testing.T) {
	folders, witnesses, records := allPieces()
	broken := map[string]bool{}
	for _, folder := range folders {
		for _, witness := range witnesses {
			for _, record := range records {
				for _, superseded := range []bool{false, true} {
					e := evidence{superseded: superseded}
					folder.put(&e)
					witness.put(&e)
					record.put(&e)
					for rule, holds := range rulesOfJudging(e, folder, witness, record) {
						if !holds && !broken[rule] {
							broken[rule] = true
							t.Errorf("%s: not so with the folder %v, the witness %v and the record %v: %+v", rule, folder, witness, record, e.judge())
						}
					}
				}
			}
		}
	}
}

func (p piece) String() string { return fmt.Sprintf("%s at write %d", p.name, p.knows) }

// rulesOfJudging goes by what really happened, and not by how judge reads the files.
func rulesOfJudging(e evidence, folder, witness, record piece) map[string]bool {
	v := e.judge()
	if unread := record.name == "unread"; unread || v.refusal != nil {
		return map[string]bool{"a start is refused if and only if the record is unread": unread && v.refusal != nil}
	}
	known := max(witness.knows, record.knows)
	if witness.knows >= 0 && record.knows >= 0 && life[witness.knows].Run == life[record.knows].Run {
		known = witness.knows // it is written first, so the record's further write was not acknowledged
	}
	var acked, has witnessRecord
	if known >= 0 {
		acked = *witnessAt(known)
	}
	if folder.knows >= 0 {
		has = *witnessAt(folder.knows)
	}
	lost, lacksEntries := v.state.Lost || v.unrecorded, has.last.index < acked.last.index
	wholeRecord, wholeFolder := record.name != "missing" && record.name != "damaged", folder.knows >= 0 && folder.name != "damaged"
	witnessIsBehind := witness.knows >= 0 && life[witness.knows].last < acked.last.index
	restart := folder.name == "sound" && witness.name == "sound" && folder.knows == witness.knows && known == witness.knows && !e.superseded
	return map[string]bool{
		"only a witness makes a disk trusted":                     !v.trusted || witness.name == "sound" && wholeFolder && !e.superseded,
		"a disk that lacks an entry or a vote is not trusted":     !v.trusted || !lacksEntries && has.term >= acked.term,
		"a disk that lacks an entry has lost writes, for good":    !lacksEntries || v.state.Lost,
		"its floor is the highest commit that anything knows":     !lacksEntries || v.state.FloorIndex >= acked.commit.index,
		"only all that was acknowledged ends a loss":              v.witnessed == extent{} || v.witnessed.last.index >= acked.last.index,
		"no old witness shows that an entry was not acknowledged": v.lastAcked == position{} || v.lastAcked.index >= acked.last.index,
		"a server with no current witness has others asked":       v.unwitnessed || witness.knows >= 0 && !witnessIsBehind && record.knows >= 0,
		"with no witness, a missing or damaged record is a loss":  lost || witness.knows >= 0 || wholeRecord || folder.name == "founded",
		"no witness excuses a missing record":                     lost || record.name != "missing" || folder.name == "founded",
		"no loss is saved for the right disk":                     !v.state.Lost || lacksEntries || !wholeFolder,
		"the right disk and a whole record need no vouch":         !lost || lacksEntries || !wholeFolder || !wholeRecord,
		"a restart is free":                                       v.trusted || !restart || record.name == "damaged" || record.knows < 0,
	}
}
