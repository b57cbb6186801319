package storage

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// A borrowed ledger may be far older than the node's runs. Its last events are then in a run that ends past it, which the
// ledger cannot vouch for. So the node also keeps on its disk where its sealed runs end in the log that it follows. If the
// lender's log is a beginning of that one, those runs may serve reads of a stream. Nothing else sees them, since the next
// leader may have lost that log's end.

// sealedFile has a sealedEnd, and a CRC-32 of that. One that is outdated is still true, and only of less use.
const sealedFile, saveSealedEvery = "sealed", time.Second

// sealedEnd says that a sealed run ends at a cut in the log of a lineage.
type sealedEnd struct {
	Lineage       uint32
	Index, Digest uint64
}

// runsAhead is what a node knows of its runs beyond a borrowed ledger.
type runsAhead struct {
	atStart sealedEnd
	// mergedInto is the end of the run that had taken atStart's in by then, or zero.
	mergedInto run.Cut
	changed    wake.Bell
	// lenderIsBehind says that the log of the latest lender was a beginning of the followed one. It needs the set's lock.
	lenderIsBehind bool
}

func (a *runsAhead) open(files *smallFiles) {
	a.changed = wake.NewBell()
	_, _ = binary.Decode(files.checked(sealedFile), binary.LittleEndian, &a.atStart) // or else it stays zero
}

// findMerged follows the opening of the runs. A merge may have come before the file was next saved.
func (s *set) findMerged() {
	end := s.ahead.atStart
	if r, ok := s.catalog.Runs().Next(end.Index); ok && r.After < end.Index && s.partsMeetAt(r, At{end.Index, end.Digest}) {
		s.ahead.mergedInto = run.Cut{Index: r.Through, Digest: r.Digest}
	}
}

// noteLender follows each update. A lender whose log has had a later leader may have parted from the followed one before atStart.
func (a *runsAhead) noteLender(u *pb.LedgerUpdate, followed *pb.LedgerLoan) {
	isLenders := func(e *pb.EarlierLineage) bool { return e.GetLineage() == u.GetLineage() }
	hasEnd := func(e *pb.EarlierLineage) bool {
		return e.GetLineage() == a.atStart.Lineage && a.atStart.Index < e.GetBefore()
	}
	a.lenderIsBehind = u.GetLoan() != nil && a.atStart.Lineage != 0 &&
		(a.atStart.Lineage == followed.GetLineage() || slices.ContainsFunc(followed.GetEarlier(), hasEnd)) &&
		(u.GetLineage() == followed.GetLineage() || slices.ContainsFunc(followed.GetEarlier(), isLenders))
}

// layoutAhead returns a layout with no windows, whose runs hold all of a borrowed ledger and more, or nil. It needs s.mu.
func (s *set) layoutAhead() *layout {
	end, chain := s.ahead.atStart, s.chain
	if !s.ahead.lenderIsBehind || end.Index <= chain.Known {
		return nil
	}
	chain.Cuts = maps.Clone(chain.Cuts)
	trusted := cmp.Or(s.ahead.mergedInto, run.Cut{Index: end.Index, Digest: end.Digest})
	chain.Cuts[trusted.Index] = trusted.Digest
	runs, refuted := chain.Judge(s.catalog.Runs())
	if len(refuted) > 0 || runs.Reach(catalog.Origin) < end.Index {
		return nil
	}
	return &layout{runs: runs, listing: catalog.ListingOf(runs), state: s.state, chain: chain}
}

// serve is set.serve for a layout ahead, whose runs nothing replaces.
func (l *layout) serve(ctx context.Context, read func(*layout) error) error {
	return orElsewhere(ctx, read(l))
}

// sealedEnd returns zero unless the node follows a leader whose lineage it has saved, and has a sealed run.
func (s *set) sealedEnd() sealedEnd {
	s.mu.Lock()
	defer s.mu.Unlock()
	l, followed := s.layout.Load(), s.follower.seen.Load()
	for _, r := range slices.Backward(l.runs) {
		if r.Through <= l.chain.Sealed && followed != nil && followed.GetLineage() == s.follower.savedLineage.Load() && !s.borrowed {
			return sealedEnd{followed.GetLineage(), r.Through, r.Digest}
		}
	}
	return sealedEnd{}
}

func (s *set) keepSealedEnd() {
	saved := s.ahead.atStart
	for s.ahead.changed.Wait(s.ctx) {
		end := s.sealedEnd()
		if end == saved || end == (sealedEnd{}) {
			continue
		}
		coded, _ := binary.Append(nil, binary.LittleEndian, end) // it has a fixed size
		if replaceChecked(s.fs, sealedFile, coded) == nil {
			saved = end
		}
		_ = clock.Sleep(s.ctx, s.cfg.Clock, saveSealedEvery)
	}
}
