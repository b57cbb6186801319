package store

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/store/catalog"
	"github.com/driftproof/driftproof/internal/store/run"
)

const (
	firstRepairRetry = 200 * time.Millisecond
	lastRepairRetry  = 30 * time.Second

	// The scrub reads 16 MiB a second.
	scrubBytes = 1 << 20
	scrubPause = time.Second / 16
)

// repairs are the runs that failed to read.
type repairs struct {
	wake     bell
	fetching *semaphore.Weighted

	mu       sync.Mutex
	suspects map[catalog.Run]bool
}

// suspect has a run checked, and replaced if it is damaged.
func (s *Store) suspect(failed *run.Error) {
	r, _ := s.catalog.Runs().Next(failed.Run.After)
	if r.Info != failed.Run {
		return
	}
	if r.Archived && failed.InBlock {
		// No peer has another copy. The bytes may have been spoiled only on their way here.
		if s.archive != nil {
			s.archive.Forget()
		}
		return
	}
	s.repairs.mu.Lock()
	defer s.repairs.mu.Unlock()
	if s.repairs.suspects == nil {
		s.repairs.suspects = map[catalog.Run]bool{}
	}
	s.repairs.suspects[r] = true
	s.repairs.wake.ring()
}

// repair replaces missing and damaged runs by peers' copies, for as long as the store is open.
func (s *Store) repair() {
	for s.repairs.wake.wait(s.ctx) {
		for pause := firstRepairRetry; s.problems.report(repairing, s.repairAll()) != nil; pause = min(2*pause, lastRepairRetry) {
			if clock.Sleep(s.ctx, s.cfg.Clock, pause) != nil {
				return
			}
		}
	}
}

func (s *Store) repairAll() (failure error) {
	s.repairs.mu.Lock()
	suspects := slices.Collect(maps.Keys(s.repairs.suspects))
	s.repairs.mu.Unlock()
	for _, r := range suspects {
		if err := s.repairRun(r); err != nil {
			failure = cmp.Or(failure, err)
			continue
		}
		s.repairs.mu.Lock()
		delete(s.repairs.suspects, r)
		s.repairs.mu.Unlock()
	}
	if owed := s.replayed.Load(); s.catalog.Runs().Reach(catalog.Origin) < owed {
		failure = cmp.Or(failure, s.fetching(s.ctx, func() error { return s.fillHoles(s.ctx, s.cfg.Peers(), owed) }))
	}
	return cmp.Or(failure, s.realign())
}

// repairRun keeps a damaged run until all of its replacement is here: it may be the only copy, and
// its sound blocks can still be read.
func (s *Store) repairRun(r catalog.Run) error {
	damage := s.catalog.Verify(s.ctx, r, nil)
	if damage == nil || s.ctx.Err() != nil || !s.catalog.Has(r) {
		return s.ctx.Err()
	}
	if err := s.replace(r, s.cfg.Peers()); err != nil {
		return fmt.Errorf("%w, and %w", damage, err)
	}
	s.cfg.Logger.Warn("replaced a damaged run by a peer's copy", "damage", damage)
	return nil
}

// replace installs the peers' copy of a run. A peer that has merged less gives several runs for it.
func (s *Store) replace(r catalog.Run, peers []*pb.Member) error {
	var drafts []*catalog.Draft
	for at := r.After; at < r.Through; {
		draft, err := s.downloadAny(s.ctx, peers, at)
		// The peers may merge meanwhile, or another one may answer.
		for len(drafts) > 0 && (err != nil || drafts[len(drafts)-1].After >= draft.After) {
			drafts[len(drafts)-1].Discard()
			drafts = drafts[:len(drafts)-1]
		}
		if err != nil {
			return err
		}
		drafts, at = append(drafts, draft), draft.Through
	}
	return s.install(drafts...)
}

// scrub slowly checks every run, over and over, so that damage is found while a peer still has a
// sound copy. Each pass starts at a random run, so that restarts do not keep it from the rest.
func (s *Store) scrub() {
	read := 0
	pace := func(n int) {
		if read += n; read >= scrubBytes {
			read = 0
			_ = clock.Sleep(s.ctx, s.cfg.Clock, scrubPause)
		}
	}
	// A pass may take days, so an object that could not be reached is tried again all along.
	var unreached catalog.Run
	clock.Every(s.ctx, s.cfg.Clock, s.cfg.ScrubPause, func() {
		runs := s.catalog.Runs()
		start := rand.IntN(len(runs) + 1)
		for _, r := range slices.Concat(runs[start:], runs[:start]) {
			if s.catalog.Verify(s.ctx, r, pace) != nil {
				s.suspect(&run.Error{Run: r.Info})
			}
			if s.ctx.Err() != nil {
				return
			}
			err := s.reach(unreached)
			if err == nil {
				unreached, err = r, s.reach(r)
			}
			if s.problems.report(scrubbing, err) == nil {
				unreached = catalog.Run{}
			}
		}
	})
}

// reach checks that the object of a current, archived run is there. Object storage guards its bytes itself.
func (s *Store) reach(r catalog.Run) error {
	if !r.Archived || !s.catalog.Has(r) {
		return nil
	}
	return s.find(s.ctx, r.Info)
}
