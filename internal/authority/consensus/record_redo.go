package consensus

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"syscall"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/authority/wal"
	"github.com/driftproof/driftproof/internal/varint"
	"github.com/driftproof/driftproof/internal/version"
)

// A record that only names a write must be synced after it. If it were ahead, a power cut would look just like a disk that
// has lost that write. So from cluster version 7, the record takes the entries of a plain write, and both disks sync at once. A start
// that finds the log just short of them adds them, which is right in either case. See journal/one-sync-for-each-commit.md.
//
// Two slots follow the copy of the witness, and take turns, so that a torn one leaves the one before:
//
//	CRC-32C of the rest u32, size u32, version u8, the log before the write as in the witness,
//	and as varints the commit's index and term, and each entry's term, type and size, followed by its data
//
// A slot counts only if it is of the copy's run, and not older than the copy. record_slots.go tells a torn one from a damaged one.
const (
	redoVersion, sectoredVersion = 1, 2
	redoAt, redoSlot             = 4 << 10, 128 << 10 // writing more twice costs a busy disk more than a second sync does
	codedWitness                 = epochLineAt + epochLineSize
	redoHeader                   = 9 + codedWitness
	redoOverhead                 = 20 // of the commit or an entry, at most
)

// redo is a write that the log may or may not have finished.
type redo struct {
	before  witnessRecord
	commit  position
	entries []*raftpb.Entry
	// sectored asks for the layout of record_slots.go.
	sectored bool
}

// plain describes a write that only adds entries and moves the commit, and returns nil for any other.
func (d *Disk) plain(w *Write) *redo {
	if d.acked.folder == nil || d.last == nil || d.cramped || d.version() < version.V7 || !w.witnessed || w.trusts || w.members != nil || len(w.entries) == 0 {
		return nil
	}
	r := &redo{before: describe(d.log, w.history), commit: position{index: w.state.Commit}, entries: w.entries, sectored: d.version() >= version.V8}
	state, was := w.state, d.log.State()
	if state.Commit = was.Commit; state != was || d.last.Run != was.Run || w.entries[0].GetIndex() != r.before.last.index+1 {
		return nil
	}
	r.commit.term, _ = d.log.Term(r.commit.index)
	size := redoHeader + redoOverhead
	for _, e := range w.entries {
		if size += redoOverhead + len(e.Data); e.GetIndex() == r.commit.index {
			r.commit.term = e.GetTerm()
		}
	}
	if size > slotRoom || r.commit.index > r.last().index {
		return nil
	}
	return r
}

func (r *redo) last() position {
	e := r.entries[len(r.entries)-1]
	return position{e.GetIndex(), e.GetTerm()}
}

// code reuses a buffer.
func (r *redo) code(b []byte) []byte {
	b = append(append(append(b[:0], make([]byte, 8)...), redoVersion), r.before.code()...)
	if r.sectored {
		b[8] = sectoredVersion
	}
	b = varint.Append(b, r.commit.index, r.commit.term)
	for _, e := range r.entries {
		b = append(varint.Append(b, e.GetTerm(), uint64(e.GetType()), uint64(len(e.Data))), e.Data...)
	}
	sealRedo(b)
	return b
}

func sealRedo(b []byte) {
	le.PutUint32(b[4:], uint32(len(b)))
	le.PutUint32(b, crc32.Checksum(b[4:], castagnoli))
}

func parseRedo(b []byte) *redo {
	if len(b) < redoHeader {
		return nil
	}
	size := int(le.Uint32(b[4:]))
	if size < redoHeader || size > len(b) || le.Uint32(b) != crc32.Checksum(b[4:size], castagnoli) || b[8] != redoVersion && b[8] != sectoredVersion {
		return nil
	}
	before, rest := parseWitness(b[9:redoHeader]), varint.Reader{Rest: b[redoHeader:size]}
	if before == nil {
		return nil
	}
	r := &redo{before: *before, commit: position{rest.Next(), rest.Next()}, sectored: b[8] == sectoredVersion}
	for index := before.last.index + 1; len(rest.Rest) > 0 && !rest.Bad; index++ {
		term, kind := rest.Next(), raftpb.EntryType(rest.Next())
		r.entries = append(r.entries, newEntry(index, term, kind, rest.Bytes(rest.Next())))
	}
	if rest.Bad || len(r.entries) == 0 {
		return nil
	}
	return r
}

// isNext reports whether a log ends just before the write. Any run may have written it last: one that had this record and
// trusted the log would have ended the slot, and one that did not has acknowledged nothing that the entries could contradict.
func (r *redo) isNext(log *wal.Log) bool {
	saved, err := parseExtra(log.State().Extra)
	now := describe(log, saved.history)
	return err == nil && now.last == r.before.last && now.term >= r.before.term && now.founding == r.before.founding &&
		(now.epoch == r.before.epoch || r.before.agrees(now.Mark))
}

// finishWrite adds the entries to a log that ends just before them. It is then as if the write had finished before the crash.
// It returns what the log must have reached, as a copy of the witness would.
func (d *Disk) finishWrite(r *redo, witnessed *witnessRecord) (*witnessRecord, error) {
	// If the witness knows better, one more write could reach its count.
	if state := d.log.State(); r.isNext(d.log) && !state.Lost && (witnessed == nil || witnessed.agrees(d.log.Mark())) {
		state.Commit = max(state.Commit, r.commit.index)
		err := d.log.Save(state, d.convert(r.entries))
		switch clear(d.written); {
		case err == nil:
		case !errors.Is(err, syscall.ENOSPC):
			return nil, d.check(err)
		case witnessed == nil || witnessed.Run != r.before.Run: // only that run's witness shows that the write was not acknowledged
			return nil, fmt.Errorf("the log must take its last write from the record: %w, and start the server again", err)
		}
	}
	after := r.before
	after.Writes, after.last, after.commit = math.MaxUint64, r.last(), r.commit // only the entries can stand for it, and no count
	if term, _ := d.log.Term(after.last.index); term == after.last.term {
		d.redone = &after
	} else if r.before.agrees(d.log.Mark()) && !r.isNext(d.log) {
		return &r.before, nil // the log has gone on from there, which took this write
	}
	return &after, nil
}
