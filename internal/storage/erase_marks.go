package storage

import (
	"slices"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A vouch gives log indexes out again, so an index alone does not show that what a node did for one erasure holds for another.

// beganFile tells the erasure in erasedFile from another with the same index. An earlier release wrote none.
const beganFile = "erased-began"

func beganMark(e *pb.ErasureState) uint64 { return uint64(e.GetBeganMs()) + 1 }

// follow takes the latest erasure from a set's state, and forgets what was done for any that the log has lost.
func (e *erasure) follow(latest *pb.ErasureState, wentBack bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	index, known := latest.GetIndex(), e.latest.GetIndex()
	if wentBack || index < known || index == known && beganMark(latest) != beganMark(e.latest) {
		e.cleanAt, e.clean = 0, nil
		e.ending.Store(0)
		e.forgetArchive()
	}
	if began := e.endedBegan.Load(); e.ended.Load() == index && began != 0 && began != beganMark(latest) {
		e.ended.Store(0)
	}
	e.latest = latest
}

// endedInLog returns the latest erasure that has ended on this disk, or 0 if the log has not come that far, and so may have lost it.
func (e *erasure) endedInLog() uint64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	if ended := e.ended.Load(); ended <= e.latest.GetIndex() {
		return ended
	}
	return 0
}

func (e *erasure) markClean(index uint64, info run.Info) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if index > e.latest.GetIndex() {
		return // the log has lost it meanwhile
	} else if e.cleanAt != index {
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
