package storage

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/plan"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A merge writes every event again on every node, and filters make unmerged runs cheap to pass over. So runs are
// merged only when that costs little, when they are bound for the archive, or when there are too many of them.
const (
	// topLevel is where merging ends.
	topLevel = 2
	// smallGroup is the size up to which a group is merged at once.
	smallGroup = 64 << 20
	// maxUnmerged runs of one level may wait. Those of all levels can stay open together.
	maxUnmerged = 240
	_           = uint(catalog.MaxOpen - topLevel*maxUnmerged)

	// A node merges by itself after this long for each able node whose turn comes first, unless one is at it.
	mergeStepIn = 10 * time.Second
	// A merge must leave this much of the disk free. Finding that out by writing would take the last of it from the log.
	mergeReserve = 512 << 20
)

// merges has, for each group that is due and waits for a peer, since when.
type merges map[run.Extent]clock.Instant

// mergeAll merges the groups of one level that are due.
func (r round) mergeAll(level uint8) error {
	if r.Last == 0 {
		r.First = nil
	}
	began := r.cfg.Clock.Now()
	merged, err := r.mergeNext(level)
	for merged && r.cfg.Clock.Now().Sub(began) < roundLasts {
		merged, err = r.mergeNext(level)
	}
	return r.problems.report(merging+activity(level), err)
}

// mergeNext merges the oldest group that is due, or copies a peer's merge of it, and reports whether it did.
func (r round) mergeNext(level uint8) (merged bool, failure error) {
	runs, unmerged := r.settled(), 0
	for _, in := range runs {
		if in.Level == level && !in.Archived {
			unmerged++
		}
	}
	before, waiting := r.merges[level], merges{}
	r.merges[level] = waiting
	for group := range runs.Groups(r.cfg.FanIn) {
		if group[0].Level != level || slices.ContainsFunc(group, func(in catalog.Run) bool { return in.Archived }) {
			continue
		}
		due := r.isDue(group, unmerged)
		if unmerged -= len(group); !due || r.anySuspect(group) {
			continue
		}
		whole := joined(group, level+1)
		waiting[whole] = cmp.Or(before[whole], r.cfg.Clock.Now())
		done, err := r.merge(group, whole, r.cfg.Clock.Now().Sub(waiting[whole]))
		if failure = cmp.Or(failure, err); done || r.ctx.Err() != nil {
			maps.Copy(waiting, before)
			return done, failure
		}
	}
	return false, failure
}

func (s *set) isDue(group catalog.Runs, unmerged int) bool {
	if unmerged > maxUnmerged {
		return true
	}
	// Runs that retention has emptied keep a mark for each stream, and a merge joins those.
	cheap := group.Bytes() <= smallGroup || !slices.ContainsFunc(group, func(r catalog.Run) bool { return r.Events > 0 })
	if s.node.archive == nil {
		return cheap
	}
	// Runs of archiveLevel go as they are. Merging them further would only keep them here for longer.
	if group[0].Level >= archiveLevel {
		return false
	}
	h, err := s.header(group[len(group)-1])
	return cheap || err == nil && h.EndMilli <= s.serviceTime()-s.cfg.KeepLocal.Milliseconds()
}

func joined(parts catalog.Runs, level uint8) run.Extent {
	first, last := parts[0], parts[len(parts)-1]
	return run.Extent{After: first.After, Through: last.Through, Level: level, AfterDigest: first.AfterDigest, Digest: last.Digest}
}

func (r round) merge(group catalog.Runs, whole run.Extent, waited time.Duration) (done bool, _ error) {
	s, ctx, c := r.set, r.ctx, r.claim(group)
	if c == nil {
		return false, nil
	}
	defer s.release(c)
	if !s.hasRoomBeside(c, c.bytes+mergeReserve) {
		return false, nil // the runs just stay as they are
	}
	s.mu.Lock()
	up := s.peerViews(s.cfg.Clock.Now())
	s.mu.Unlock()
	taken := false
	for _, peer := range s.peers() {
		if !slices.ContainsFunc(up, func(p plan.Peer) bool { return p.ID == peer.GetId() }) {
			continue
		}
		view, list, err := s.ask(ctx, peer, &pb.ListRuns{After: whole.After, Through: whole.Through})
		if err != nil {
			continue
		}
		taken = taken || view.Able && slices.Contains(list.GetMerging(), whole.Through)
		if len(view.Runs) != 1 || !view.Runs[0].Covers(whole) {
			continue
		}
		// An archived one comes through the ledger. Of a wider one, this node's runs must show that it is of this history.
		theirs := view.Runs[0]
		parts := s.settled().Overlap(theirs.After, theirs.Through)
		if len(parts) == 0 || joined(parts, theirs.Level) != theirs.Extent || theirs.Archived || !s.widen(c, parts) {
			taken = true
			continue
		}
		j := job{set: s, ctx: ctx, from: peer, progressed: func() {}}
		if j.fetch(theirs, func(d *catalog.Draft) error { return d.Verify(ctx) }) == nil {
			return true, nil
		}
	}
	state := s.layout.Load().state
	members, joining := nodesOf(state)
	before := plan.Before(s.cfg.ID, plan.Turns(members, joining, state.GetSpared(), hash(whole.Through)), up)
	if taken || waited < time.Duration(before)*mergeStepIn {
		return false, nil
	}
	s.mu.Lock()
	c.Extent, c.merging = whole, true
	s.mu.Unlock()
	_, err := s.rewrite(ctx, group, whole.Level, r.First)
	return err == nil, err
}

func (s *set) anySuspect(runs catalog.Runs) bool {
	s.repairs.mu.Lock()
	defer s.repairs.mu.Unlock()
	return slices.ContainsFunc(runs, func(r catalog.Run) bool { return s.repairs.suspects[r] })
}

// rewrite replaces consecutive runs by one, without their trimmed events. It does nothing if one of
// them has been replaced already. It returns the run that it wrote, if any.
func (s *set) rewrite(ctx context.Context, parts catalog.Runs, level uint8, first firstKept) (written run.Info, _ error) {
	err := s.attempt(ctx, func(*layout) error {
		var cursors []run.Cursor
		var readers []*run.Reader
		var cuts []run.Cut
		defer func() { run.Merge(cursors...).Close() }()
		for _, r := range parts {
			if !s.catalog.Has(r) {
				return nil
			}
			c, err := s.seek(ctx, r, 0, 0)
			if err != nil {
				return err
			}
			cursors, readers = append(cursors, c), append(readers, c.handle.Reader)
			cuts = append(append(cuts, c.handle.Cuts()...), run.Cut{Index: r.Through, Digest: r.Digest, Milli: c.handle.Header().EndMilli, Level: r.Level})
		}
		h := run.Header{Extent: joined(parts, level), StartMilli: readers[0].Header().StartMilli, EndMilli: cuts[len(cuts)-1].Milli}
		draft, err := s.write(ctx, run.Contents{Header: h, Spans: run.MergeSparse(cursors...), Ended: run.MergeEnded(readers...), Cuts: cuts[:len(cuts)-1],
			First: first, Scratch: s.catalog.Scratch, CanWait: func() bool { return true }}, func() {
			// A bounded pause, since sealing may be waiting for the very space that this write will free.
			if !s.keepsUp() {
				_ = clock.Sleep(ctx, s.cfg.Clock, 10*time.Millisecond)
			}
		})
		if err != nil {
			return err
		}
		written = draft.Info
		s.erasure.passOnClean(s.layout.Load().state.GetErasure(), parts, written)
		return s.install(draft)
	})
	return written, err
}
