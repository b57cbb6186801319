package replica

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/pb"
)

const (
	// diskReserve is the free space at which appends stop, so that renewals, trims and snapshots can go on.
	diskReserve = 256 << 20
	// The disk is measured at each beat, and also after this many bytes of appends: a fast load
	// would use up the reserve between two beats.
	recheckBytes = 8 << 20

	// The log is cut short only if that frees this much, and as much as the snapshot takes.
	worthFreeing = 16 << 20
	freeEvery    = 500 * time.Millisecond
	// The leader is not told of the others' disks. But when those are full, appends stop. So it also
	// cuts the log short after this many times freeEvery with no append.
	quietRounds = 10
)

// space is what a replica knows of the use of its disk.
type space struct {
	recheck  chan struct{}
	appended atomic.Int64 // bytes of appends in the log since the last snapshot
}

func (s *space) checkSoon() {
	select {
	case s.recheck <- struct{}{}:
	default:
	}
}

func (s *space) noteAppends(bytes int) {
	if now := s.appended.Add(int64(bytes)); now/recheckBytes != (now-int64(bytes))/recheckBytes {
		s.checkSoon()
	}
}

func (r *Replica) diskFull() bool { return r.free.Load() < diskReserve }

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
		ballast := ballast{fs: r.cfg.FS}
		clock.Every(r.ctx, r.cfg.Clock, freeEvery, func() {
			if err := errors.Join(r.node.SpareSpace(r.diskFull()), ballast.tend()); err != nil && r.ctx.Err() == nil {
				r.cfg.Logger.Warn("cannot manage the disk's spare space", "error", err)
			}
		})
	})
	r.tasks.Go(func() { clock.Every(r.ctx, r.cfg.Clock, freeEvery, r.logCutter()) })
}

// checkDisk counts as used the space that accepted appends will take: each goes into the log, and then into a run.
func (r *Replica) checkDisk() {
	r.leader.mu.Lock()
	owed := 2 * uint64(r.leader.lanes.Unapplied())
	r.leader.mu.Unlock()
	owed += uint64(r.store.Unwritten())
	free, err := r.cfg.FS.Free()
	if err != nil {
		r.cfg.Logger.Warn("cannot measure the free disk space", "error", err)
		return
	}
	was := r.diskFull()
	if r.free.Store(free - min(owed, free)); r.diskFull() != was {
		r.announce()
	}
}

func (r *Replica) logWorthFreeing() bool {
	return r.space.appended.Load() >= max(worthFreeing, r.snapshots.size.Load())
}

// snapshotFreesSpace reports whether the cut just applied calls for a snapshot before one is due.
func (r *Replica) snapshotFreesSpace() bool {
	return r.outcome.FreeLog || r.diskFull() && r.logWorthFreeing()
}

// logCutter returns what runs every freeEvery, to have the leader ask for a cut. The log goes only
// up to a snapshot, which needs a cut, and on a full disk no append comes to make one.
func (r *Replica) logCutter() func() {
	var last int64
	quiet := 0
	return func() {
		if quiet++; r.space.appended.Load() != last {
			last, quiet = r.space.appended.Load(), 0
		}
		s := r.standing.Load()
		if s.Leading && r.logWorthFreeing() && !r.snapshots.writing.Load() && (quiet >= quietRounds || quiet > 0 && r.diskFull()) {
			_ = r.submit(s.ctx, s, &pb.Request{Body: &pb.Request_FreeLog{FreeLog: &pb.FreeLog{}}}) // or else the next round does
			quiet = 0
		}
	}
}
