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

// repairer finds a set's damaged runs, and replaces them.
type repairer struct {
	set  *set
	wake wake.Bell

	mu       sync.Mutex
	suspects map[catalog.Run]bool // the runs that failed to read
}

// suspect has a run checked, and replaced if it is damaged.
func (rp *repairer) suspect(failed *run.Error) {
	r, _ := rp.set.catalog.Runs().Next(failed.Run.After)
	if r.Info != failed.Run {
		return
	}
	if r.Archived && failed.InBlock {
		// No peer has another copy. The bytes may have been spoiled only on their way here.
		rp.set.node.archive.Forget()
		rp.set.archiver.NoteUnread(r, failed)
		return
	}
	rp.mu.Lock()
	defer rp.mu.Unlock()
	if rp.suspects == nil {
		rp.suspects = map[catalog.Run]bool{}
	}
	rp.suspects[r] = true
	rp.wake.Ring()
}

// repair replaces damaged runs by peers' copies, for as long as the set is open.
func (rp *repairer) repair() {
	for rp.wake.Wait(rp.set.ctx) {
		for pause := firstRepairRetry; rp.set.problems.report(repairing, rp.repairAll()) != nil; pause = min(2*pause, lastRepairRetry) {
			if clock.Sleep(rp.set.ctx, rp.set.cfg.Clock, pause) != nil {
				return
			}
		}
	}
}

func (rp *repairer) repairAll() (failure error) {
	rp.mu.Lock()
	suspects := slices.Collect(maps.Keys(rp.suspects))
	rp.mu.Unlock()
	for _, r := range suspects {
		if err := rp.repairRun(r); err != nil {
			failure = cmp.Or(failure, err)
			continue
		}
		rp.mu.Lock()
		delete(rp.suspects, r)
		rp.mu.Unlock()
	}
	return failure
}

// repairRun keeps a damaged run until all of its replacement is here: it may be the only copy, and
// its sound blocks can still be read.
func (rp *repairer) repairRun(r catalog.Run) error {
	damage := rp.set.catalog.Verify(rp.set.ctx, r, nil)
	if damage == nil || rp.set.ctx.Err() != nil || !rp.set.catalog.Has(r) {
		return rp.set.ctx.Err()
	}
	if err := rp.replace(r); err != nil {
		return fmt.Errorf("%w, and %w", damage, err)
	}
	rp.set.problems.logger.Warn("replaced a damaged run", "damage", damage)
	return nil
}

// replace installs a peer's copy of a run, or else sorts its window again, or else mends it.
func (rp *repairer) replace(r catalog.Run) error {
	j := job{set: rp.set, ctx: rp.set.ctx, progressed: func() {}}
	drafts, err := blob.FromAny(rp.set.ctx, rp.set.watcher.peersUpFirst(), func(peer *pb.Member) ([]*catalog.Draft, error) {
		j.from = peer
		return j.copyStretch(r)
	})
	if err == nil {
		return rp.set.install(drafts...)
	}
	if j.window, _ = rp.set.layout.Load().window(r.After); j.window != nil && j.window.Header().Extent == r.Extent && j.sort() == nil {
		return nil
	}
	if slices.Contains(rp.set.settled(), r) && !rp.set.canMend(rp.set.ctx, r) {
		if failed := j.spliceIndex(r); failed != nil {
			return fmt.Errorf("%w, and %w", err, failed)
		} else if rp.set.catalog.Verify(rp.set.ctx, r, nil) == nil {
			return nil
		}
	}
	if failed := rp.set.mend(rp.set.ctx, r, nil); failed != nil {
		return fmt.Errorf("%w, and %w", err, failed)
	}
	return nil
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
func (rp *repairer) scrub() {
	read := 0
	pace := func(n int) {
		if read += n; read >= scrubBytes {
			read = 0
			_ = clock.Sleep(rp.set.ctx, rp.set.cfg.Clock, scrubPause)
		}
	}
	clock.Every(rp.set.ctx, rp.set.cfg.Clock, rp.set.cfg.ScrubPause, func() {
		runs := rp.set.runs()
		start := rand.IntN(len(runs) + 1)
		for _, r := range slices.Concat(runs[start:], runs[:start]) {
			if rp.set.catalog.Verify(rp.set.ctx, r, pace) != nil {
				rp.suspect(&run.Error{Run: r.Info})
			}
			if rp.set.ctx.Err() != nil {
				return
			}
			if failed, ok := errors.AsType[*run.Error](rp.set.archiver.Reach(rp.set.ctx, r)); ok {
				rp.set.archiver.NoteUnread(r, failed)
			}
		}
		rp.set.archiver.RetryUnread(rp.set.ctx)
	})
}

func (rp *repairer) anyRepair() bool {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	return len(rp.suspects) > 0
}
