package storage

import (
	"slices"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/window"
)

// A run of format version 1 has no digest, and is trusted once the ledger has a verdict of that version at or after its end.
// But the last such verdict is that of the first entry of a later version, which may have taken the place of a lost one.
// See journal/bugs/lost-run-of-format-1-is-trusted.md.

// noteLostVersion1 refutes each run that a verdict of version 1 is about to vouch for, if its latest events are not the log's.
// It needs s.mu. It reads the disk only while a log of that version is replayed, and each run's index once.
func (s *set) noteLostVersion1(v *pb.Verdict) {
	previous := max(s.chain.Undigested, catalog.Origin)
	for _, r := range s.catalog.Runs().Overlap(previous, v.GetIndex()) {
		if r.Digest == 0 && !r.Archived && r.Through <= v.GetIndex() && s.hasOtherEvents(r, previous, v) {
			s.chain.Lost = append(slices.Clip(s.chain.Lost), r.Info) // a published slice never changes
		}
	}
}

// hasOtherEvents reports whether a run has events after one verdict that the next did not store. Damage is left to the repairer.
func (s *set) hasOtherEvents(r catalog.Run, previous uint64, v *pb.Verdict) bool {
	spans, err := s.seek(s.ctx, r, 0, 0)
	if err != nil {
		return false
	}
	defer spans.Close()
	for spans.Next() {
		span := spans.Span()
		if span.Trimmed || span.LastIndex <= previous {
			continue
		} else if span.LastIndex != v.GetIndex() || !window.HasBundle(v) {
			return true
		}
		events, err := spans.Events()
		// An entry that took the place of a lost one has other times.
		return err == nil && (events[len(events)-1].UnixMilli != v.GetUnixMs() || events[len(events)-1].ServiceMilli != v.GetServiceMs())
	}
	return false
}
