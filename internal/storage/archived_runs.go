package storage

import (
	"context"
	"errors"
	"slices"

	"github.com/driftproof/driftproof/internal/net/rpc"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A node that lacks a stretch of old history, as on a new disk, takes the archived runs from its ledger, and copies nothing of them.
// That is only for runs whose indexes the archive has twice. It fetches the index of any other. See journal/a-year-of-objects.md.

// recordedAtOnce bounds how long a new run waits for the folder.
const recordedAtOnce = 4096

// mayRecord reports whether the node can take a committed run in that way.
func (s *set) mayRecord(r catalog.Run) bool {
	return r.Events > 0 && len(s.catalog.Runs().Overlap(r.After, r.Through)) == 0 && !s.catalog.WasLost(r.Info)
}

// comingFromLedger returns the end of the old archived runs while the node has yet to record them, and otherwise 0. It records the oldest first.
// Meanwhile it asks no peer for that stretch, whose list is long. If the archive fails, doWithoutArchive ends that.
func (s *set) comingFromLedger() uint64 {
	if old := archiver.Old(s.archiver.Committed()); len(old) > 0 && old[len(old)-1].Through > s.recorded.Load() && s.mayRecord(old[len(old)-1]) {
		return old[len(old)-1].Through
	}
	return 0
}

func (a archivedSet) Record(ctx context.Context, committed catalog.Runs) error {
	s := a.s
	lacking := slices.DeleteFunc(slices.Clone(committed), func(r catalog.Run) bool { return !s.mayRecord(r) })
	copied, err := s.archiver.WithIndexCopy(ctx, lacking)
	if s.recordFails.Store(err != nil); err != nil {
		return err
	}
	for batch := range slices.Chunk(copied, recordedAtOnce) {
		if err := s.recordArchived(batch); err != nil {
			return err
		}
	}
	if len(lacking) > 0 {
		s.recorded.Store(lacking[len(lacking)-1].Through)
	}
	return nil
}

// RecordLost gives the node what its peers have of a run, so that a change of members can end. If none has even an empty file, an operator is
// accepting the loss. See journal/bugs/lost-object-with-no-index-holds-up-a-replacement.md.
func (a archivedSet) RecordLost(ctx context.Context, r catalog.Run) error {
	if s := a.s; !s.mayRecord(r) || !s.isOnlyNamedAt(ctx, s.peers(), r) {
		return nil
	}
	return a.s.recordArchived(catalog.Runs{r})
}

// isOnlyNamedAt reports whether one of some peers has an empty file for a run, and all have said that they have no more.
func (s *set) isOnlyNamedAt(ctx context.Context, peers []*pb.Member, r catalog.Run) (named bool) {
	ask := rpc.Call{Type: typeCheckUnindexed, Result: func(b []byte) error {
		named = named || len(b) > 0
		return nil
	}}
	return !slices.ContainsFunc(peers, func(peer *pb.Member) bool { return archivedSet{s}.askAbout(ctx, peer, ask, r.Info) != nil }) && named
}

// checkUnindexed answers typeCheckUnindexed.
func (s *set) checkUnindexed(info run.Info) ([]byte, error) {
	own := s.catalog.Runs().Overlap(info.After, info.Through)
	if len(own) == 0 {
		return nil, nil
	} else if own[0].Info != info || s.catalog.HasIndex(own[0]) {
		return nil, errors.New("it may have that run's index")
	}
	return []byte{1}, nil
}

// recordArchived takes runs that a current ledger names, which are therefore of this history.
func (s *set) recordArchived(runs catalog.Runs) error {
	if err := s.allowIfCurrent(); err != nil {
		return err
	} else if err := s.saveBegan(); err != nil {
		return err
	}
	defer s.runsChanged()
	for i, r := range runs {
		if i == len(runs)-1 || runs[i+1].After != r.Through {
			s.learn(run.Cut{Index: r.Through, Digest: r.Digest})
		}
	}
	return s.catalog.Record(runs)
}
