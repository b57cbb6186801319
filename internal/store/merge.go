package store

import (
	"context"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/store/catalog"
	"github.com/driftproof/driftproof/internal/store/run"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// topLevel is where merging ends, so that an event is written three times.
	topLevel = 2
	// A level gets one more merge at a time for each so many groups that wait.
	backlogGroups = 16
	mergeRetry    = time.Second
	// A merge must leave this many windows' worth of the disk free.
	mergeReserve = 8
)

// merges are the merges under way.
type merges struct {
	wake    bell
	waiting [topLevel]atomic.Int32 // groups, by the level of their parts
	mu      sync.Mutex
	busy    [topLevel][]uint64 // where each one starts, by the level of its parts
}

// planMerges starts merges whenever there are new groups. Each level has one core's worth, so that
// a burst is merged afterward. A lasting backlog gets up to a quarter of the cores.
func (s *Store) planMerges() {
	for s.merges.wake.wait(s.ctx) {
		if _, unaligned := s.catalog.FindMark(catalog.Shortened); unaligned {
			continue
		}
		var waiting [topLevel][]catalog.Runs
		for group := range s.catalog.Runs().Groups(s.cfg.FanIn) {
			if level := group[0].Level; level < topLevel && group[len(group)-1].Through <= s.visible.index.Load() {
				waiting[level] = append(waiting[level], group)
			}
		}
		for level, groups := range waiting {
			s.merges.waiting[level].Store(int32(len(groups)))
			limit := min(1+len(groups)/backlogGroups, max(runtime.GOMAXPROCS(0)/4, 1))
			for _, group := range groups {
				if s.merges.claim(level, group[0].After, limit) {
					s.tasks.Go(func() {
						s.merge(group)
						s.merges.finish(level, group[0].After)
					})
				}
			}
		}
	}
}

func (m *merges) behind() bool { return max(m.waiting[0].Load(), m.waiting[1].Load()) >= backlogGroups }

func (m *merges) claim(level int, after uint64, limit int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	free := len(m.busy[level]) < limit && !slices.Contains(m.busy[level], after)
	if free {
		m.busy[level] = append(m.busy[level], after)
	}
	return free
}

func (m *merges) finish(level int, after uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.busy[level] = slices.DeleteFunc(m.busy[level], func(a uint64) bool { return a == after })
	m.wake.ring()
}

func (s *Store) merge(group catalog.Runs) {
	// With too little room the runs just stay as they are. The server warns of its disk by itself.
	if s.hasRoom(group.Bytes(), mergeReserve) && !s.anySuspect(group) {
		var err error
		if !s.borrow(group) {
			err = s.rewrite(s.ctx, group, group[0].Level+1)
		}
		if s.problems.report(merging, err) == nil {
			return
		}
	}
	_ = clock.Sleep(s.ctx, s.cfg.Clock, mergeRetry)
}

// hasRoom reports whether a run of this size would leave so many windows' worth of the disk free.
// Finding that out by writing would take the last of the space from the log.
func (s *Store) hasRoom(bytes int64, reserve int) bool {
	free, err := s.cfg.FS.Free()
	return err == nil && free >= uint64(bytes)+uint64(reserve*s.cfg.WindowBytes)
}

func (s *Store) anySuspect(runs catalog.Runs) bool {
	s.repairs.mu.Lock()
	defer s.repairs.mu.Unlock()
	return slices.ContainsFunc(runs, func(r catalog.Run) bool { return s.repairs.suspects[r] })
}

// rewrite replaces consecutive runs by one, without their trimmed events. It does nothing if one of
// them has been replaced already.
func (s *Store) rewrite(ctx context.Context, parts catalog.Runs, level uint8) error {
	return s.attempt(ctx, func() error {
		var cursors []run.Cursor
		var readers []*run.Reader
		defer func() { run.Merge(cursors...).Close() }()
		for _, r := range parts {
			if !s.catalog.Has(r) {
				return nil
			}
			c, err := s.seek(ctx, r, scan, 0, 0)
			if err != nil {
				return err
			}
			cursors, readers = append(cursors, c), append(readers, c.handle.Reader)
		}
		h, last := readers[0].Header(), readers[len(readers)-1].Header()
		h.Through, h.EndMilli, h.Level = last.Through, last.EndMilli, level
		draft, err := s.catalog.Draft(func(dst io.Writer) (catalog.Run, error) {
			info, err := run.Write(ctx, yielding{s, dst}, run.Contents{Header: h, Spans: run.Merge(cursors...), Ended: run.MergeEnded(readers...),
				First: s.firstToKeep, Scratch: s.catalog.Scratch, CanWait: func() bool { return !s.merges.behind() }})
			return catalog.Run{Info: info}, err
		})
		if err != nil {
			return err
		}
		return s.install(draft)
	})
}

func (s *Store) firstToKeep(id wire.ShardID) wire.Seq {
	// In this order, a trim that follows a call of KeepTrimmed is never acted on.
	if first := s.first(id); s.keepTrimmed.Load() == 0 {
		return first
	}
	return 1
}

// yielding is a writer that leaves the disk and the cores to sealing while that is nearly too far behind.
type yielding struct {
	store *Store
	dst   io.Writer
}

func (y yielding) Write(b []byte) (int, error) {
	// A bounded pause, since sealing may be waiting for the very space that this write will free.
	if s := y.store; len(s.unsealed) >= maxUnsealed-1 {
		_ = clock.Sleep(s.ctx, s.cfg.Clock, 50*time.Millisecond)
	}
	return y.dst.Write(b)
}
