package storage

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/disk"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/wire"
)

// An erasure goes by the log index of its request. A run is clean if it holds no event that was trimmed
// before then, as every run does that begins later. See journal/erasure.md.

// erasedFile has the index of the latest erasure that has ended in the set's folder. An old disk has an old one.
const erasedFile = "erased"

// floorFile has the floor of that erasure, which holds from the start of a process until its ledger is current.
const floorFile = "erased-below"

const sparePause = 20 * time.Millisecond

// erasure is a node's part in a set's erasures.
type erasure struct {
	// ended is as in erasedFile, and archive the latest erasure that this node has seen end in object storage.
	ended, archive atomic.Uint64
	// ending is the erasure for whose last step the node takes only clean runs from its peers.
	ending atomic.Uint64
	// floor is the lowest window whose bundles are still stored. The log refuses older ones, which a paused door
	// or a slow fetch from a peer may bring at any time. So may the doors of a cluster whose log has gone back.
	floor atomic.Uint64
	// forgotten is a cut through which the node needs no bundle. Together with floor, it changes under the set's lock.
	forgotten uint64
	// left says that the set has dropped this node, and leaving that the node is erasing its files. They need the set's lock.
	left, leaving bool
	leftAt        uint64
	// strays need s.archiving.
	strays []run.Info

	mu      sync.Mutex
	cleanAt uint64
	clean   map[run.Info]bool
}

func (e *erasure) markClean(index uint64, info run.Info) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.cleanAt != index {
		e.cleanAt, e.clean = index, map[run.Info]bool{}
	}
	e.clean[info] = true
}

// isClean reports whether this process has found a run clean for an erasure.
func (e *erasure) isClean(index uint64, info run.Info) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return info.After >= index || info.Events == 0 || e.cleanAt >= index && e.clean[info]
}

// mayShare reports whether one of the node's runs may go to a disk or an archive where an erasure has ended.
func (e *erasure) mayShare(index uint64, r catalog.Run) bool {
	return r.Archived || e.ended.Load() >= index || e.isClean(index, r.Info)
}

// demand returns the erasure for which a peer's run must be clean.
func (s *set) demand() uint64 {
	e := s.layout.Load().state.GetErasure()
	return max(e.GetDisks(), min(max(s.erasure.ended.Load(), s.erasure.ending.Load()), e.GetIndex()))
}

// erasing reports whether the latest erasure has yet to end on this disk. It needs s.mu.
func (s *set) erasing() bool {
	index := s.state.GetErasure().GetIndex()
	return index != 0 && index != s.erasure.ended.Load()
}

// noteDropped takes the planner's word on the bundles that are no longer needed. It needs s.mu.
func (s *set) noteDropped(below uint64, current bool) {
	if s.erasure.forgotten = 0; current { // only a current ledger can show that the log has gone back to earlier windows
		s.erasure.forgotten = s.windows[0].After
		s.setFloor(below)
	}
}

func (s *set) setFloor(below uint64) {
	s.erasure.floor.Store(below)
	s.log.SetFloor(below)
}

// erase does a round of the latest erasure. Each round starts from what the disk holds, so any may be cut short.
func (s *set) erase(ctx context.Context, trims Trims) error {
	l := s.layout.Load()
	e := l.state.GetErasure()
	index := e.GetIndex()
	onDisk := s.erasure.ended.Load() != index
	inArchive := trims.Lead && e.GetDone() != index && s.erasure.archive.Load() != index
	// The caller's trims may be those of a state from before the request.
	if index == 0 || trims.Erase != index || !l.chain.Current || !onDisk && !inArchive {
		return s.problems.report(erasingRuns, nil)
	}
	var failure error
	for _, r := range s.settled() {
		if (inArchive || !r.Archived) && !s.erasure.isClean(index, r.Info) && ctx.Err() == nil {
			failure = cmp.Or(failure, s.cleanRun(ctx, index, r, trims.First))
		}
	}
	switch failure = cmp.Or(ctx.Err(), failure); {
	case failure != nil:
	case onDisk:
		failure = s.endOnDisk(ctx, e)
	case e.GetDisks() == index: // no node has anything else to upload any more
		failure = s.endInArchive(ctx, index)
	}
	return s.problems.report(erasingRuns, failure)
}

// cleanRun rewrites a run if it has any trimmed event. What it writes is clean, whatever is trimmed meanwhile.
func (s *set) cleanRun(ctx context.Context, index uint64, r catalog.Run, firstOf firstKept) error {
	v, err := s.survey(ctx, r, firstOf)
	if err != nil || v.partial {
		return err
	}
	info, heldBack := r.Info, false
	if v.dead > 0 {
		info, err = s.shrink(ctx, r, v, func(id wire.ShardID) wire.Seq {
			first := firstOf(id)
			heldBack = heldBack || first == 0
			return first
		})
	}
	if err == nil && !heldBack {
		s.erasure.markClean(index, info)
	}
	return err
}

// endOnDisk removes all but the runs, once those are clean and hold everything through the erasure's second cut.
func (s *set) endOnDisk(ctx context.Context, e *pb.ErasureState) error {
	index := e.GetIndex()
	s.mu.Lock()
	forgotten, below := s.erasure.forgotten, s.erasure.floor.Load()
	s.mu.Unlock()
	if e.GetCut() == 0 || forgotten < e.GetCut() || s.runs().Reach(catalog.Origin) < forgotten {
		return nil
	}
	// A bundle that failed to read is still in its file, which stays until a peer's copy is here.
	if _, lacking := s.unsynced(); slices.ContainsFunc(lacking, func(v *pb.Verdict) bool { written, _ := s.inLog(v); return !written }) {
		return nil
	}
	s.erasure.ending.Store(index)
	return s.purge(ctx, index, below, func(r catalog.Run) bool { return r.Archived || s.erasure.isClean(index, r.Info) })
}

// purge ends an erasure on this disk, unless a run from before it is in the making, or is there and must not stay.
func (s *set) purge(ctx context.Context, index, below uint64, stays func(catalog.Run) bool) error {
	s.archiving.Lock() // an upload that has begun may be of a run that is not clean
	defer s.archiving.Unlock()
	s.mu.Lock()
	busy := slices.ContainsFunc(s.busy, func(r *running) bool { return r.Run.After < index })
	s.mu.Unlock()
	if busy || s.anyRepair() || slices.ContainsFunc(s.catalog.Runs().Overlap(0, index), func(r catalog.Run) bool { return !stays(r) }) {
		return nil
	}
	err := s.purgeFiles(ctx, index, below)
	if err == nil {
		err = disk.PurgeSpares(s.cfg.FS, func() error { return clock.Sleep(ctx, s.cfg.Clock, sparePause) })
	}
	if err == nil {
		err = disk.WriteNumber(s.fs, floorFile, below)
	}
	if err == nil {
		err = disk.WriteNumber(s.fs, erasedFile, index)
	}
	if err == nil {
		s.erasure.ended.Store(index)
	}
	return err
}

func (s *set) anyRepair() bool {
	s.repairs.mu.Lock()
	defer s.repairs.mu.Unlock()
	return len(s.repairs.suspects) > 0
}

// eraseLeft takes the state of a set that does not list this node. The node cannot learn which events are trimmed,
// so it removes all that it has from before an erasure. The set's members have sealed that.
//
// The state may be old, and the node listed again since. That does no harm if nothing has relied on these files after it:
// if it is no older than this process, and than all that the node has been fed. No update is taken meanwhile.
func (s *set) eraseLeft(state *pb.SetState) {
	e := state.GetErasure()
	s.mu.Lock()
	defer s.mu.Unlock()
	if e.GetSealed() == 0 || s.erasure.ended.Load() == e.GetIndex() || s.erasure.leaving || !s.node.current(state.GetAsOf()) || state.GetAsOf() < s.chain.Known {
		return
	}
	s.erasure.left, s.erasure.leaving, s.erasure.leftAt = true, true, state.GetAsOf()
	go func() {
		s.calls.RLock()
		defer s.calls.RUnlock()
		if s.ctx.Err() == nil {
			_ = s.problems.report(erasingRuns, s.removeLeft(e.GetIndex(), sets.Window{Number: state.GetSealedWindows(), Slack: state.GetSealedSlack()}.Oldest()))
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.erasure.leaving = false
	}()
}

func (s *set) removeLeft(index, below uint64) error {
	s.tidying.Lock()
	defer s.tidying.Unlock()
	defer s.runsChanged()
	s.setFloor(below)
	if err := s.removeRunsBefore(index); err != nil {
		return fmt.Errorf("this node has left the set: %w", err)
	}
	return s.purge(s.ctx, index, below, func(catalog.Run) bool { return false })
}

// NoteLogErased adds to the node's reports that an erasure has ended in its server's Raft log.
func (n *Node) NoteLogErased(index uint64) { n.logErased.Store(index) }
