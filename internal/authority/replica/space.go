package replica

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/storage/monitor"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

const (
	// The disk is measured at each beat, and also after this many bytes of appends: a fast load
	// would use up the reserve between two beats.
	recheckBytes = 8 << 20

	// The log is cut short only if that frees this much, and as much as the snapshot takes.
	worthFreeing = 16 << 20
	freeEvery    = 500 * time.Millisecond
	// The log is freed in segments of this size, so the last few appends may keep that much.
	pinnedBytes = 64 << 20
	// A server is not told of the others' disks, for which it keeps its log. But when those are full, appends
	// stop. So it also cuts the log short after this many times freeEvery with no append.
	quietRounds = 10
)

// space is what a replica knows of the use of its disk.
type space struct {
	free     atomic.Uint64 // bytes on the disk, less what accepted appends will take
	recheck  wake.Bell
	appended atomic.Int64 // bytes of appends in the log since the last snapshot
	stored   int          // the apply goroutine's count toward recheckBytes
	freeLog  atomic.Bool  // a snapshot is wanted before it is due
	// sealedElsewhere is how far the peers have sealed set 0, while a full disk keeps this server's log from learning that. Otherwise it is 0.
	sealedElsewhere atomic.Uint64
	// outrun says that this has happened since the disk last had its reserve.
	outrun atomic.Bool
}

func (s *space) noteAppends(logged, weight int) {
	s.appended.Add(int64(logged))
	if s.stored += logged + weight; s.stored >= recheckBytes {
		s.stored = 0
		s.recheck.Ring()
	}
}

func (s *space) isFull() bool { return s.free.Load() < monitor.Reserve }

// lacking returns the bytes for which the log gives up the segments that it keeps to go on in. A log that the others have outrun
// gives them up for any gain, since it needs free space for snapshots to be cut at all.
func (s *space) lacking() int64 {
	if s.outrun.Load() {
		return 1
	}
	return monitor.Reserve - int64(min(s.free.Load(), monitor.Reserve))
}

func (r *Replica) watchSpace() {
	r.tasks.Go(func() {
		for {
			select {
			case <-r.space.recheck:
				r.checkDisk()
			case <-r.ctx.Done():
				return
			}
		}
	})
	r.tasks.Go(func() {
		ballast := monitor.Ballast{FS: r.cfg.FS, LogStuck: func() bool { return r.node.Status().StuckFor > 0 }}
		_ = r.node.SpareSpace(r.space.lacking()) // a log that catches up can fill the disk before the first round, which reports any failure
		clock.Every(r.ctx, r.cfg.Clock, monitor.BallastEvery, func() {
			if err := errors.Join(r.node.SpareSpace(r.space.lacking()), ballast.Adjust()); err != nil && r.ctx.Err() == nil {
				r.cfg.Logger.Warn("cannot manage the disk's spare space", "error", err)
			}
		})
	})
	r.tasks.Go(func() { clock.Every(r.ctx, r.cfg.Clock, freeEvery, r.space.logCutter(&r.snapshots.size)) })
	r.tasks.Go(func() { clock.Every(r.ctx, r.cfg.Clock, strandedEvery, r.strandedSealer()) })
	r.tasks.Go(func() { clock.Every(r.ctx, r.cfg.Clock, beat, r.cutEarly) })
	r.tasks.Go(func() { clock.Every(r.ctx, r.cfg.Clock, freeEvery, r.askForSeals) })
}

// askForSeals goes by the peers only while the server is sure and follows a leader, so that its log is a beginning of theirs.
func (r *Replica) askForSeals() {
	var through uint64
	if s := r.raft.Load(); r.space.isFull() && s.Sure && s.Leader != 0 && !s.Leading {
		stuckFor := r.node.Status().StuckFor
		if stuckFor > 0 {
			through = r.storage.LeaveToPeers()
		}
		if stuckFor > 2*monitor.BallastEvery { // the ballast has not helped, so no entry will come to start a snapshot
			r.snapshotAllApplied()
		}
	}
	r.space.sealedElsewhere.Store(through)
	r.space.outrun.Store(through != 0 || r.space.outrun.Load() && r.space.isFull())
}

func (r *Replica) cutEarly() {
	if s := r.raft.Load(); r.controller.NeedsEarlyCut(s) {
		if cut, _, err := r.ownCut(s); err == nil {
			_ = r.submit(s.Ctx, s, cut) // or else the next beat does
		}
	}
}

// checkDisk counts as used the space that accepted appends will take: each goes into the log, and then into a run.
func (r *Replica) checkDisk() {
	unapplied, _ := r.commits.Backlog()
	owed := 2 * uint64(unapplied)
	report, err := r.storage.Report(r.ctx)
	if err != nil {
		r.cfg.Logger.Warn("cannot measure the free disk space", "error", err)
		return
	}
	was, free := r.space.isFull(), monitor.Unclaimed(report)
	if r.space.free.Store(free - min(owed, free)); r.space.isFull() != was {
		r.announce()
	}
}

// logCutter returns what runs every freeEvery, to ask for a snapshot. The log goes only up to one,
// and on a full disk no append comes to make it due.
func (s *space) logCutter(snapshotSize *atomic.Int64) func() {
	var last int64
	quiet := 0
	return func() {
		if quiet++; s.appended.Load() != last {
			last, quiet = s.appended.Load(), 0
		}
		if quiet >= quietRounds && s.isFull() && last > 0 {
			s.cutLogIfWorthIt(max(last, pinnedBytes), snapshotSize.Load())
		} else if quiet >= quietRounds || s.isFull() {
			s.cutLogIfWorthIt(last, snapshotSize.Load())
		}
	}
}

func (s *space) cutLogIfWorthIt(bytes, snapshotSize int64) {
	if bytes >= max(worthFreeing, snapshotSize) {
		s.freeLog.Store(true)
	}
}
