package state

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// setsMessages returns the sets' items of a snapshot. A backup's has no verdicts, since its runs hold them all.
// The records lack their drained ends, which are many, and may still be incomplete.
func (ts *setTable) setsMessages(backup bool) (_ []proto.Message, lacking drainedRecords, large bool) {
	all := &pb.SetsRecord{Owners: slices.Clip(ts.owners), WindowBytes: ts.windowWeight, Released: proto.CloneOf(ts.released)}
	if !backup {
		all.Erasure, all.RestoredErasure, all.Recovery = ts.erasure, ts.restoredErasure, ts.recovery
	}
	messages := []proto.Message{all}
	for _, l := range ts.ledgers {
		if backup {
			l = l.sealedAt(l.latest())
		}
		record := proto.CloneOf(l.SetRecord)
		if l.ends != nil {
			lacking = append(lacking, drainedRecord{record, l.ends})
		}
		record.Verdicts, record.KeptVerdicts = uint64(len(l.verdicts)), uint64(len(l.kept))
		all.Sets, messages = append(all.Sets, record), appendMessages(appendMessages(messages, l.kept), l.verdicts)
	}
	return messages, lacking, fillsABlock(all, lacking)
}

type drainedRecords []drainedRecord

type drainedRecord struct {
	*pb.SetRecord
	ends *streamEnds
}

// fill gives the records their ends, which must be complete.
func (records drainedRecords) fill() {
	for _, r := range records {
		r.DrainedEnds, r.DrainedLastAppends = r.ends.lists(nil)
	}
}

// fillsABlock reports whether the record is sure to be the last item of its block.
func fillsABlock(r *pb.SetsRecord, drained drainedRecords) bool {
	return slices.ContainsFunc(drained, func(d drainedRecord) bool { return d.ends.count >= blockTarget }) ||
		slices.ContainsFunc(r.GetRecovery().GetForks(), func(f *pb.SetsRecovery_Fork) bool { return len(f.GetEnds()) >= blockTarget })
}

// sealedAt returns the set as a cluster begins with it whose servers have its runs through a cut.
func (l *ledger) sealedAt(cut sets.Mark) *ledger {
	sealed := newLedger(l.Added, nil)
	sealed.State.Sealed, sealed.State.SealedDigest, sealed.OnServers, sealed.Drained = cut.Index, cut.Digest, true, l.Drained
	return sealed
}

// loadSets reads what setsMessages gave. A snapshot of version 1 was taken at a cut, once its runs were synced.
func (ld *loader) loadSets() {
	d := ld.from
	if d.version == 1 {
		ld.ledgers[0], ld.released = ld.ledgers[0].sealedAt(sets.Mark{Index: max(ld.index, Origin)}), new(pb.SetsRecord_ReleasedWindow)
		return
	}
	records := readMessages[pb.SetsRecord](d, 1)
	if !d.ok() || !d.require(len(records[0].Sets) > 0 && len(records[0].Sets) <= sets.Max, "the count of sets is out of range") {
		return
	}
	all := records[0]
	ld.ledgers, ld.owners, ld.windowWeight, ld.released, ld.erasure = nil, all.Owners, all.WindowBytes, all.Released, all.Erasure
	ld.restoredErasure, ld.recovery = all.RestoredErasure, all.Recovery
	for _, fork := range ld.recovery.GetForks() {
		d.require(len(fork.Ends) == len(fork.LastAppends), "a fork's record is not valid")
	}
	for _, o := range ld.owners {
		d.require(len(o.Sets) == sets.Slots && int(slices.Max(o.Sets)) < len(all.Sets), "a slot belongs to no set")
	}
	for _, record := range all.Sets {
		l := &ledger{SetRecord: record, kept: readMessages[pb.Verdict](d, record.KeptVerdicts), quorum: sets.QuorumOf(record.State)}
		l.verdicts = readMessages[pb.Verdict](d, record.Verdicts)
		if d.require(l.wellFormed(), "a set's ledger is not valid") {
			l.ends, l.DrainedEnds, l.DrainedLastAppends = loadEnds(l.DrainedEnds, l.DrainedLastAppends), nil, nil
			ld.ledgers = append(ld.ledgers, l)
		}
	}
	d.require(ld.hostsEnd(), "a removed set has no host")
}

func (l *ledger) wellFormed() bool {
	return l.State != nil && len(l.Windows) > 0 && l.open().Cut == 0 && len(l.DrainedEnds) == len(l.DrainedLastAppends) &&
		ascending(slices.Concat(l.kept, l.verdicts), func(a, b *pb.Verdict) int { return cmp.Compare(a.Index, b.Index) }) &&
		!slices.ContainsFunc(l.Windows[:len(l.Windows)-1], func(w *pb.SetRecord_Window) bool { return w.Cut == 0 || len(l.after(w.Cut-1)) == 0 })
}

// restoreSets puts every set on the new cluster's servers, and gives set 0 all the slots.
func (re Restore) restoreSets() {
	for set, l := range re.m.ledgers {
		re.m.ledgers[set] = l.sealedAt(l.latest())
		re.m.ledgers[set].Drained = set > 0
	}
	if re.m.released, re.m.erasure, re.m.recovery = nil, nil, nil; len(re.m.owners) > 0 {
		re.m.balanceSlots()
	}
}
