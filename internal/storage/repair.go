package storage

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/net/blob"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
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
	wake wake.Bell

	mu       sync.Mutex
	suspects map[catalog.Run]bool
}

// suspect has a run checked, and replaced if it is damaged.
func (s *set) suspect(failed *run.Error) {
	r, _ := s.catalog.Runs().Next(failed.Run.After)
	if r.Info != failed.Run {
		return
	}
	if r.Archived && failed.InBlock {
		// No peer has another copy. The bytes may have been spoiled only on their way here.
		if s.node.archive != nil {
			s.node.archive.Forget()
		}
		s.noteUnread(r, failed)
		return
	}
	s.repairs.mu.Lock()
	defer s.repairs.mu.Unlock()
	if s.repairs.suspects == nil {
		s.repairs.suspects = map[catalog.Run]bool{}
	}
	s.repairs.suspects[r] = true
	s.repairs.wake.Ring()
}

// repair replaces damaged runs by peers' copies, for as long as the set is open.
func (s *set) repair() {
	for s.repairs.wake.Wait(s.ctx) {
		for pause := firstRepairRetry; s.problems.report(repairing, s.repairAll()) != nil; pause = min(2*pause, lastRepairRetry) {
			if clock.Sleep(s.ctx, s.cfg.Clock, pause) != nil {
				return
			}
		}
	}
}

func (s *set) repairAll() (failure error) {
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
	return failure
}

// repairRun keeps a damaged run until all of its replacement is here: it may be the only copy, and
// its sound blocks can still be read.
func (s *set) repairRun(r catalog.Run) error {
	damage := s.catalog.Verify(s.ctx, r, nil)
	if damage == nil || s.ctx.Err() != nil || !s.catalog.Has(r) {
		return s.ctx.Err()
	}
	if err := s.replace(r); err != nil {
		return fmt.Errorf("%w, and %w", damage, err)
	}
	s.problems.logger.Warn("replaced a damaged run", "damage", damage)
	return nil
}

// replace installs a peer's copy of a run, or else sorts its window again.
func (s *set) replace(r catalog.Run) error {
	j := job{set: s, ctx: s.ctx, progressed: func() {}}
	drafts, err := blob.FromAny(s.ctx, s.peersUpFirst(), func(peer *pb.Member) ([]*catalog.Draft, error) {
		j.from = peer
		return j.copyStretch(r)
	})
	if err == nil {
		return s.install(drafts...)
	}
	if j.window, _ = s.layout.Load().window(r.After); j.window != nil && j.window.Header().Extent == r.Extent && j.sort() == nil {
		return nil
	}
	return err
}

// copyStretch copies what a peer has in place of a run: a wider one if it has merged more, or several if less.
func (j job) copyStretch(r catalog.Run) (drafts []*catalog.Draft, _ error) {
	peer, _, err := j.ask(j.ctx, j.from, &pb.ListRuns{After: r.After, Through: r.Through})
	if err != nil {
		return nil, err
	}
	j.mu.Lock()
	chain := j.chain
	chain.Cuts = maps.Clone(chain.Cuts)
	j.mu.Unlock()
	for _, own := range j.runs() {
		chain.Cuts[own.Through] = own.Digest
	}
	theirs, _ := chain.Judge(peer.Runs)
	if theirs.Reach(r.After) < r.Through {
		return nil, fmt.Errorf("node %d lacks it too", j.from.GetId())
	}
	for _, part := range theirs {
		draft, err := j.download(part, func(d *catalog.Draft) error { return d.Verify(j.ctx) })
		if err != nil {
			discard(drafts)
			return nil, err
		}
		drafts = append(drafts, draft)
	}
	return drafts, nil
}

// scrub slowly checks every run, over and over, so that damage is found while a peer still has a
// sound copy. Each pass starts at a random run, so that restarts do not keep it from the rest.
func (s *set) scrub() {
	read := 0
	pace := func(n int) {
		if read += n; read >= scrubBytes {
			read = 0
			_ = clock.Sleep(s.ctx, s.cfg.Clock, scrubPause)
		}
	}
	clock.Every(s.ctx, s.cfg.Clock, s.cfg.ScrubPause, func() {
		runs := s.runs()
		start := rand.IntN(len(runs) + 1)
		for _, r := range slices.Concat(runs[start:], runs[:start]) {
			if s.catalog.Verify(s.ctx, r, pace) != nil {
				s.suspect(&run.Error{Run: r.Info})
			}
			if s.ctx.Err() != nil {
				return
			}
			if failed, ok := errors.AsType[*run.Error](s.reach(s.ctx, r)); ok {
				s.noteUnread(r, failed)
			}
		}
		s.retryUnread(s.ctx)
	})
}
