package replica

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/priority"
)

// A snapshot is due once the log has grown by this much, and by snapshotRatio times the last
// snapshot, which keeps snapshots a small part of all writing. Each entry counts for entryCost
// more than its size, so that an idle cluster's ticks are cut off too, and each append for appendCost
// more, so that a restart has a second or two of them to apply.
const (
	snapshotEvery = 256 << 20
	snapshotRatio = 10
	entryCost     = 640
	appendCost    = 16
	// Applying is slower while a snapshot is open. So when the log grows fast, snapshots are kept this
	// far apart in service time, for up to snapshotStretch times the bytes.
	snapshotGap     = 6 * time.Second
	snapshotStretch = 3

	// Servers begin their snapshots in turns of this much service time, so that a majority is always free of them.
	snapshotTurn = 2 * wire.TickCap

	// A leader waits this long for a follower to have a newer snapshot that it can copy.
	copyTimeout = 5 * time.Second

	// A server that stays busy for giveWayFor loses most by keeping a snapshot open, since apply must then save each
	// record that it changes. So it takes many pieces at once.
	giveWayFor, busyPieces = 2 * time.Millisecond, 16
)

type snapshots struct {
	every int64 // takes the place of snapshotEvery, unless it is zero

	// between is held by apply, so that whoever else holds it finds the state between two entries. It guards the next three lines.
	between    sync.Mutex
	logged     int64         // the bytes since the last one began
	applied    uint64        // the last entry, or 0 if the state is that of a snapshot
	began, now time.Duration // the service time of the last one, and of that entry

	size    atomic.Int64
	writing atomic.Bool
	failed  atomic.Pointer[snapshotFailure] // nil unless the last one failed
}

// snapshotFailure is the server's problem until a snapshot succeeds, since its log grows and erasures wait meanwhile.
type snapshotFailure struct {
	err        error
	retryAfter time.Duration
}

func (s *snapshots) problem() string {
	if f := s.failed.Load(); f != nil {
		return strings.ToValidUTF8(fmt.Sprint("cannot save a snapshot, so its log grows and erasures wait: ", f.err), "?")
	}
	return ""
}

// noteSnapshot has a snapshot that failed tried again, ever more slowly.
func (r *Replica) noteSnapshot(err error) {
	const firstRetry, lastRetry = time.Second, time.Minute
	if err == nil {
		r.snapshots.failed.Store(nil)
		return
	}
	f := &snapshotFailure{err, firstRetry}
	if earlier := r.snapshots.failed.Load(); earlier != nil {
		f.retryAfter = min(2*earlier.retryAfter, lastRetry)
	}
	r.snapshots.failed.Store(f)
	r.tasks.Go(func() {
		if clock.Sleep(r.ctx, r.cfg.Clock, f.retryAfter) == nil && r.snapshots.failed.Load() == f {
			r.space.freeLog.Store(true)
		}
	})
}

func (s *snapshots) due(now time.Duration, inTurn bool) bool {
	enough := max(cmp.Or(s.every, snapshotEvery), snapshotRatio*s.size.Load())
	return s.logged >= enough && now-s.began >= snapshotGap && inTurn || s.logged >= snapshotStretch*enough
}

// hasTurn reports whether a time lies in the first half of one of a server's turns.
func hasTurn(id uint64, members []*pb.Member, now time.Duration) bool {
	return len(members) > 0 && members[int(now/snapshotTurn)%len(members)].GetId() == id && now%snapshotTurn < snapshotTurn/2
}

// countLogged counts an applied entry toward the next snapshot.
func (r *Replica) countLogged(e consensus.Entry, out *state.Outcome) {
	r.snapshots.logged += int64(len(e.Data) + entryCost + appendCost*len(out.Statuses))
	if len(out.Statuses) > 0 {
		r.space.noteAppends(len(e.Data), out.Weight)
	}
	// Renewals go on below the reserve, and a follower that catches up can fill its disk within freeEvery.
	if r.space.isFull() {
		r.space.cutLogIfWorthIt(r.snapshots.logged, r.snapshots.size.Load())
	}
}

// snapshotAllApplied starts a snapshot without waiting for the next entry, unless the last one covers all that was applied.
func (r *Replica) snapshotAllApplied() {
	s := &r.snapshots
	if !s.between.TryLock() {
		return
	}
	defer s.between.Unlock()
	if s.applied == 0 {
		return
	}
	if s.logged > 0 {
		r.space.freeLog.Store(true)
	}
	r.maybeSnapshot(s.applied, s.now)
}

// maybeSnapshot starts a snapshot at the last entry applied, if one is due. It needs snapshots.between.
func (r *Replica) maybeSnapshot(index uint64, now time.Duration) {
	s := &r.snapshots
	s.applied, s.now = index, now
	if !s.due(now, hasTurn(r.cfg.ID, r.raft.Load().Members, now)) && !r.space.freeLog.Load() || !s.writing.CompareAndSwap(false, true) {
		return
	}
	s.logged, s.began = 0, now
	if wanted := r.space.freeLog.Swap(false); !wanted && r.raft.Load().Leading {
		r.tasks.Go(r.copySnapshot)
		return
	}
	covered := r.space.appended.Swap(0)
	r.mu.Lock()
	snapshot := r.machine.BeginSnapshot()
	r.mu.Unlock()
	r.tasks.Go(func() {
		defer s.writing.Store(false)
		defer r.abort(snapshot)
		err := r.node.SaveSnapshot(index, func(w io.Writer) error {
			size, err := r.stream(snapshot, w)
			if err == nil {
				s.size.Store(size)
			}
			return err
		})
		if r.noteSnapshot(err); err != nil && r.ctx.Err() == nil {
			r.space.appended.Add(covered)
			r.cfg.Logger.Warn("cannot save a snapshot; the log grows until the next one", "index", index, "error", err)
		}
	})
}

// copySnapshot takes a follower's snapshot, or else has the next entry start one.
func (r *Replica) copySnapshot() {
	defer r.snapshots.writing.Store(false)
	ctx, cancel := clock.WithTimeout(r.ctx, r.cfg.Clock, copyTimeout)
	defer cancel()
	if r.node.CopySnapshot(ctx) != nil {
		r.space.freeLog.Store(true)
	}
}

// stream writes out an open snapshot, holding the state machine for one small piece at a time.
func (r *Replica) stream(snapshot *state.Snapshot, w io.Writer) (size int64, err error) {
	var chunk []byte
	var pieces []byte
	pacer := priority.NewPacer(nil)
	for done := false; !done && err == nil; {
		if !snapshot.NeedsMachine() {
			pieces, done = snapshot.Next(pieces)
		} else {
			n := r.giveWay()
			r.mu.Lock()
			for pieces = pieces[:0]; n > 0 && !done && snapshot.NeedsMachine(); n-- {
				chunk, done = snapshot.Next(chunk[:0])
				pieces = append(pieces, chunk...)
			}
			r.mu.Unlock()
		}
		size += int64(len(pieces))
		pacer.Worked(len(pieces))
		if _, err = w.Write(pieces); err == nil {
			err = r.ctx.Err()
		}
	}
	return size, err
}

// giveWay waits for the entries that are being applied. If each had to wait for a piece of a snapshot,
// a busy server would fall behind. But one that is never idle must still get its snapshot.
// It returns how many pieces to take.
func (r *Replica) giveWay() int {
	applied := r.applied.Wait()
	if !r.applying.Load() {
		return 1
	}
	timeout, cancel := clock.WithTimeout(r.ctx, r.cfg.Clock, giveWayFor)
	defer cancel()
	select {
	case <-applied:
		return 1
	case <-timeout.Done():
		return busyPieces
	}
}

func (r *Replica) abort(snapshot *state.Snapshot) {
	r.mu.Lock()
	defer r.mu.Unlock()
	snapshot.Abort()
}
