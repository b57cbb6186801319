package storage

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/priority"
)

// The jobs that rewrite sealed runs go on side by side, so that a long one holds up no other. Each claims the runs
// that it is about to replace, and passes over those that another has claimed. See journal/upkeep.md.

// A round begins no more work after this long, so that the next one has newer trims.
const roundLasts = 5 * time.Second

// upkeep is the state of a set's jobs.
type upkeep struct {
	// jobs keep a former leader's call from overlapping the present one's. Calls for merging hold theirs only while they begin,
	// and mergers for reading until they end.
	mergers    sync.RWMutex
	jobs       [Jobs]sync.Mutex
	merges     [topLevel]mergeQueue
	estimates  estimates
	archiveLag archiveLag

	// late says that work has piled up, and shortOfRoom that the disk has no room to merge windows straight to the top level.
	late, shortOfRoom atomic.Bool
	// split is as in a plan.Stock.
	split atomic.Uint64

	// These need the set's lock.
	claims   []*claim
	backlogs [topLevel]sets.Smoother
}

// claim is a stretch of the log whose runs a job is replacing.
type claim struct {
	run.Extent
	// bytes is the most that the job may write, and scratch the part of that which is in scratch files.
	bytes, scratch int64
	// ending is the set's erasure.ending when the job began.
	ending uint64
	// merging, unless nil, says that the node is making a merged run itself, so that its peers need not.
	merging *progress
}

// A merge that has got through no bytes for this long is no longer told of, so that a peer steps in.
const mergeStalls = 20 * time.Second

// progress follows a job by its Pacer. It needs the set's lock.
type progress struct {
	pacer         *priority.Pacer
	bytes         int64
	began, latest clock.Instant
}

func (p *progress) goesOn(now clock.Instant) bool {
	if bytes := p.pacer.Bytes(); bytes != p.bytes {
		p.bytes, p.latest = bytes, now
	}
	return now.Sub(p.latest) < mergeStalls
}

// round is one call of Tidy.
type round struct {
	*set
	Trims
	ctx context.Context
	// The caller's log agrees with the ledger through this cut, for as long as the node has this incarnation.
	through, incarnation uint64
	archive              *archiveVisit
}

func (s *set) tidy(ctx context.Context, sealed At, job Job, trims Trims) error {
	if job >= Jobs {
		return fmt.Errorf("there is no job %d", job)
	}
	s.jobs[job].Lock()
	unlock := sync.OnceFunc(s.jobs[job].Unlock)
	defer unlock()
	r := round{set: s, Trims: trims, ctx: ctx, through: sealed.Index, incarnation: s.node.incarnation.Load(), archive: new(archiveVisit)}
	if !s.hasCut(sealed) {
		return errNotAllowed
	}
	switch job {
	case JobErase:
		return r.erase()
	case JobReclaim:
		return r.reclaim()
	case JobMergeWindows:
		r.repairer.TakeStandIns(ctx, r.through)
		if r.mayVisit(r.archiver.DamagedInIndex()...) {
			r.repairer.MendObjects(ctx)
		}
	}
	s.mergers.RLock()
	defer s.mergers.RUnlock()
	return r.mergeAll(uint8(job-JobMergeWindows), unlock)
}

// pauseUpkeep returns once no job is at work, and lets none begin until resume is called.
func (s *set) pauseUpkeep() (resume func()) {
	for job := range s.jobs {
		s.jobs[job].Lock()
	}
	s.mergers.Lock()
	return func() {
		s.mergers.Unlock()
		for job := range s.jobs {
			s.jobs[job].Unlock()
		}
	}
}

// hasCut reports whether the ledger has a cut, with the same history before it.
func (s *set) hasCut(at At) bool {
	if r, ok := s.runs().Next(at.Index - 1); ok && r.Through == at.Index {
		return r.Digest == at.Digest
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	digest, known := s.chain.Digest(at.Index)
	return known && digest == at.Digest
}

// settled returns the runs to which the round's trims apply. In another history, a stream's numbers are those of other events.
func (r round) settled() catalog.Runs {
	runs := r.set.settled()
	if r.node.incarnation.Load() != r.incarnation {
		return nil
	}
	return runs[:len(runs)-len(runs.From(r.through))]
}

// claim reserves consecutive runs for one job. It returns nil if another job has any of them, or if only the erasure may rewrite one.
func (s *set) claim(parts catalog.Runs) *claim {
	c := s.claimToErase(parts)
	if c != nil && slices.ContainsFunc(parts, s.awaitsErasure) {
		s.release(c)
		return nil
	}
	return c
}

// claimToErase is claim for the job that drops every event that was trimmed before the erasure.
func (s *set) claimToErase(parts catalog.Runs) *claim {
	if c := new(claim); s.widen(c, parts) {
		return c
	}
	return nil
}

// widen makes a claim be for some runs, unless another job has any of them.
func (s *set) widen(c *claim, parts catalog.Runs) bool {
	extent, scratch := parts.Joined(0), s.scratchBytes(parts)
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.ContainsFunc(s.claims, func(o *claim) bool { return o != c && o.After < extent.Through && extent.After < o.Through }) {
		return false
	}
	if c.Extent, c.bytes, c.scratch = extent, parts.Bytes()+scratch, scratch; !slices.Contains(s.claims, c) {
		c.ending, s.claims = s.erasure.ending.Load(), append(s.claims, c)
	}
	return true
}

// reserve corrects the most that a job may write.
func (s *set) reserve(c *claim, bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c.bytes = bytes
}

func (s *set) release(c *claim) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.claims = slices.DeleteFunc(s.claims, func(o *claim) bool { return o == c })
}

// hasRoomBeside reports whether the disk has room for some bytes, and for all that other jobs than a claim's may write.
func (s *set) hasRoomBeside(c *claim, bytes int64) bool {
	s.mu.Lock()
	for _, o := range s.claims {
		if o != c {
			bytes += o.bytes
		}
	}
	s.mu.Unlock()
	return s.hasRoom(bytes)
}
