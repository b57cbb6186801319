package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// An erasure goes by the log index of its request. A run is clean if it holds no event that was trimmed
// before then, as every run does that begins later. See journal/erasure.md.

// erasedFile has the index of the latest erasure that has ended in the set's folder. An old disk has an old one.
const erasedFile = "erased"

// floorFile has the floor of that erasure, which holds from the start of a process until its ledger is current.
const floorFile = "erased-below"

// beganFile has erasure.before, from the folder's first run on.
const beganFile = "began-after-erasure"

const sparePause = 20 * time.Millisecond

// erasure is a node's part in a set's erasures.
type erasure struct {
	// locators is the latest that this node has seen end for the archive's locators.
	locators atomic.Uint64
	// ended is as in erasedFile, and asked is the latest erasure in the ledger.
	ended, asked atomic.Uint64
	// indexes is as in indexesErasedFile. refilling is held while an index is being fetched for the cache.
	indexes   atomic.Uint64
	refilling sync.Mutex
	// ending is the erasure for whose last step the node takes only clean runs from its peers.
	ending atomic.Uint64
	// wasEmpty says that the folder had no files when it was opened. before is then the erasure that had ended on all disks by its first
	// ledger. All that it has taken since is clean for that, though ended says so only after the first round.
	wasEmpty bool
	before   atomic.Uint64
	saving   sync.Mutex
	saved    bool
	// floor is the lowest window whose bundles are still stored. The log refuses older ones, which a paused door
	// or a slow fetch from a peer may bring at any time.
	floor atomic.Uint64
	// forgotten is a cut through which the node needs no bundle. Together with floor, it changes under the set's lock.
	forgotten uint64
	// left says that the set has dropped this node, and leaving that the node is erasing its files. They need the set's lock.
	left, leaving bool
	leftAt        uint64
	// disowned says that nothing can rely on the node's files any more, since it has taken no update in this incarnation. It needs that lock.
	disowned bool
	// readElsewhere has the members' runs that the node has found sound so far. Only removeLeft uses it.
	readElsewhere catalog.Runs

	mu      sync.Mutex
	cleanAt uint64
	clean   map[run.Info]bool
}

// endedInLog returns the latest erasure that has ended on this disk, or 0 if the ledger has only an earlier one.
func (e *erasure) endedInLog() uint64 {
	if ended, asked := e.ended.Load(), e.asked.Load(); ended <= asked || asked == 0 {
		return ended
	}
	return 0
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

// passOnClean notes that a run is clean for an erasure under way, if it was made of clean ones.
func (e *erasure) passOnClean(state *pb.ErasureState, parts catalog.Runs, made run.Info) {
	index := state.GetIndex()
	if index != state.GetDone() && !slices.ContainsFunc(parts, func(r catalog.Run) bool { return !e.isClean(index, r.Info) }) {
		e.markClean(index, made)
	}
}

// mayShare reports whether one of the node's runs may go to a disk or an archive where an erasure has ended.
func (e *erasure) mayShare(index uint64, r catalog.Run) bool {
	return r.Archived || e.endedInLog() >= index || e.isClean(index, r.Info)
}

// saveBegan comes before any run, so that a restart does not make the node keep its runs from others.
func (s *set) saveBegan() error {
	e := &s.erasure
	e.saving.Lock()
	defer e.saving.Unlock()
	if !e.wasEmpty || e.saved || e.before.Load() <= e.ended.Load() {
		return nil
	}
	err := disk.WriteNumber(s.fs, beganFile, e.before.Load())
	e.saved = err == nil
	return err
}

// installUnerased takes runs from a place that the latest erasure may have missed. The disk first becomes like an old one,
// on which that erasure is done again, and which shares no run until that is clean.
func (s *set) installUnerased(drafts []*catalog.Draft) error {
	s.jobs[JobErase].Lock()
	defer s.jobs[JobErase].Unlock()
	if e := &s.erasure; slices.ContainsFunc(drafts, func(d *catalog.Draft) bool { return !d.Archived && !e.isClean(e.asked.Load(), d.Info) }) {
		e.ended.Store(0)
		e.before.Store(0)
		if err := cmp.Or(disk.WriteNumber(s.fs, beganFile, 0), disk.WriteNumber(s.fs, erasedFile, 0)); err != nil {
			discard(drafts)
			return err
		}
	}
	return s.install(drafts...)
}

// demand returns the erasure for which a peer's run must be clean.
func (s *set) demand() uint64 {
	e := s.layout.Load().state.GetErasure()
	return max(e.GetDisks(), min(max(s.erasure.ended.Load(), s.erasure.ending.Load()), e.GetIndex()))
}

// awaitsErasure reports whether a run may hold events that this disk is being rid of, or has been. Other jobs leave it
// alone, since their trims may be older or held back, and what they wrote would outlast the purge.
func (s *set) awaitsErasure(r catalog.Run) bool {
	index, ended := s.demand(), s.erasure.endedInLog()
	if r.Archived {
		ended = sets.ErasedInArchive(s.layout.Load().state.GetErasure())
	}
	return ended < index && !s.erasure.isClean(index, r.Info)
}

// erasing reports whether the latest erasure has yet to end on this disk. It needs s.mu.
func (s *set) erasing() bool {
	index := s.state.GetErasure().GetIndex()
	inRaftLog := s.inRaftLog() && index != s.node.logErased.Load() // a held window keeps that log from being cut
	return index != 0 && (index != s.erasure.ended.Load() || inRaftLog)
}

// noteDropped takes the planner's word on the bundles that are no longer needed. It needs s.mu.
func (s *set) noteDropped(below uint64, current bool) {
	if s.erasure.forgotten = 0; current && s.lacksNoCopy() {
		s.erasure.forgotten = s.windows[0].After
	}
	if current && (s.id != 0 || s.lacksNoCopy()) { // set 0 may have yet to rescue them
		s.setFloor(below)
	}
}

func (s *set) setFloor(below uint64) {
	s.erasure.floor.Store(below)
	s.log.SetFloor(below)
}

// erase does a round of the latest erasure. Each round starts from what the disk holds, so any may be cut short.
func (r round) erase() error {
	l := r.layout.Load()
	e := l.state.GetErasure()
	index := e.GetIndex()
	onDisk := r.erasure.ended.Load() != index
	inArchive := r.Lead && sets.ErasedInArchive(e) != index && r.archiveErased() != index
	inIndexes := e.GetArchive() == index && r.erasure.indexes.Load() != index
	// The caller's trims may be those of a state from before the request.
	if index == 0 || r.Erase != index || !l.chain.Current || !onDisk && !inArchive && !inIndexes {
		return r.problems.report(erasingRuns, nil)
	} else if !onDisk && inIndexes {
		return r.problems.report(erasingRuns, r.eraseIndexes(index))
	}
	var failure error
	var turn uploadTurn
	trims, began, patching := sync.OnceValue(r.copyTrims), r.cfg.Clock.Now(), false
	for _, in := range localFirst(r.settled()) {
		if in.Archived && (!inArchive || patching) || turn.skips(in) || r.erasure.isClean(index, in.Info) || r.archiver.IsPatched(in.Info) || r.ctx.Err() != nil || trims() == nil {
			continue
		}
		err := r.visit(func() error { return r.cleanRun(index, in, trims()) }, in)
		if patching = patching || errors.Is(err, errAwaitsPatches) || r.archiver.IsPatched(in.Info) && r.cfg.Clock.Now().Sub(began) >= patchesFor; !errors.Is(err, errAwaitsPatches) {
			failure = cmp.Or(failure, turn.note(r.set, err))
		}
	}
	switch failure = cmp.Or(r.ctx.Err(), failure); {
	case failure != nil:
	case onDisk:
		failure = r.endOnDisk(r.ctx, e)
	case patching: // listing the whole archive can wait
		r.archiver.NoteErasing(index)
	case e.GetDisks() == index && r.archiver.Erased() == index:
		failure = r.eraseLocators(r.ctx, index)
	case e.GetDisks() == index: // no node has anything else to upload any more
		for _, stray := range r.archiver.UnsoundStrays() {
			failure = cmp.Or(failure, r.supersede(index, stray, trims()))
		}
		failure = cmp.Or(failure, r.archiver.EndErasure(r.ctx, index, r.First), r.eraseLocators(r.ctx, index))
	}
	return r.problems.report(erasingRuns, failure)
}

// trimmedStreams is a copy of the streams' first kept numbers.
type trimmedStreams struct {
	firsts []wire.Seq
	// ids are those that have been trimmed.
	ids []wire.ShardID
}

// copyTrims returns nil while a backup or a verification holds trims back.
func (r round) copyTrims() *trimmedStreams {
	t := &trimmedStreams{firsts: make([]wire.Seq, r.Streams)}
	for id := range wire.ShardID(r.Streams) {
		if t.firsts[id] = r.First(id); t.firsts[id] == 0 {
			return nil
		} else if t.firsts[id] > 1 {
			t.ids = append(t.ids, id)
		}
	}
	return t
}

func (t *trimmedStreams) first(id wire.ShardID) wire.Seq {
	if int(id) >= len(t.firsts) {
		return 1
	}
	return t.firsts[id]
}

// cleanRun rewrites a run if it has any trimmed event. What it writes is clean, whatever is trimmed meanwhile.
func (r round) cleanRun(index uint64, in catalog.Run, trims *trimmedStreams) error {
	c := r.claimToErase(catalog.Runs{in})
	if c == nil {
		return nil // the next round sees to what comes of it
	}
	defer r.release(c)
	var clean run.Info
	var dirty bool
	err := r.withIndex(r.ctx, in, func(h *catalog.Handle) (err error) {
		if dirty, err = run.AnyTrimmed(h.SeekStreams(nil, trims.ids), trims.first); err == nil && !dirty {
			clean = in.Info
		}
		return err
	})
	if err == nil && dirty {
		clean, err = r.patchOrShrink(c, index, in, trims.first)
	}
	if err == nil && clean != (run.Info{}) {
		r.erasure.markClean(index, clean)
	}
	return err
}

// supersede sees to it that a run of this node supersedes a damaged object that was never committed, since no node may just delete
// that. The run is written with the latest trims. So if it has as many events as the object, they are the same ones, and none is erased.
func (r round) supersede(index uint64, stray run.Info, trims *trimmedStreams) error {
	parts := r.settled().Overlap(stray.After, stray.Through)
	if trims == nil || len(parts) == 0 || parts.Joined(stray.Level) != stray.Extent || parts[0].Supersedes(stray) || r.erasure.isClean(index, stray) {
		return nil
	}
	c := r.claimToErase(parts)
	if c == nil {
		return nil // the next round tries again
	}
	defer r.release(c)
	if !r.hasRoomBeside(c, c.bytes+Reserve) {
		return errNoRoomFor(catalog.Run{Info: stray}, c.bytes)
	}
	made, err := r.rewrite(r.ctx, parts, stray.Level, trims.first)
	if err != nil || made == (run.Info{}) {
		return err
	} else if r.erasure.markClean(index, made); made.Events == stray.Events {
		r.erasure.markClean(index, stray)
	} else if made.Events > stray.Events {
		return fmt.Errorf("the archive holds %s, which is damaged and is of a history that was given up: delete it", r.archiver.ObjectName(stray))
	}
	return nil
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
	// A lost history's runs may hold the same payloads at any index. They are on their way to the folder of abandoned runs.
	if e.GetDisks() != index && s.hasRefutedRuns() || s.stopsIndexing(index) {
		return nil
	}
	if err := s.archiver.CheckUnattached(ctx); err != nil {
		return err
	}
	s.erasure.ending.Store(index)
	return s.purge(ctx, e, below, func(r catalog.Run) bool { return r.Archived || s.erasure.isClean(index, r.Info) })
}

func (s *set) hasRefutedRuns() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, refuted := s.chain.Judge(s.catalog.Runs())
	return slices.ContainsFunc(refuted, func(r catalog.Run) bool { return r.Events > 0 && !r.Archived })
}

// purge ends an erasure on this disk, unless a run from before it is in the making, or is there and must not stay.
func (s *set) purge(ctx context.Context, e *pb.ErasureState, below uint64, stays func(catalog.Run) bool) error {
	index := e.GetIndex()
	defer s.archiver.Pause()() // an upload that has begun may be of a run that is not clean
	s.mu.Lock()
	busy := slices.ContainsFunc(s.busy, func(r *running) bool { return r.Run.After < index }) ||
		slices.ContainsFunc(s.claims, func(c *claim) bool { return c.After < index && c.ending < index })
	s.mu.Unlock()
	if busy || s.repairer.Busy() || slices.ContainsFunc(s.catalog.Runs().Overlap(0, index), func(r catalog.Run) bool { return !stays(r) }) {
		return nil
	}
	err := s.purgeFiles(ctx, e, below)
	if err == nil {
		err = s.removeReplaced(ctx, index)
	}
	if err == nil {
		err = s.noneAbandoned(cmp.Or(e.GetAsked(), index))
	}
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

// NoteLogErased adds to the node's reports that an erasure has ended in its server's Raft log.
func (n *Node) NoteLogErased(index uint64) { n.logErased.Store(index) }
