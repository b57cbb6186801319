package replica

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// cutTimeout bounds the wait for a backup's cut to be committed, applied here and sealed. Each node of a set is asked all the same.
const cutTimeout = 30 * time.Second

// A node that cannot seal, or is still copying, must leave time for the others. So each gets only exportPatience to begin,
// and they are all asked up to exportRounds times for one run.
const exportPatience, exportRounds = 5 * time.Second, 8

// A node that falls silent for this long inside a run, as when its archive hangs, gives way to the next. That begins the run again,
// so it happens only once for each of the set's other nodes.
const exportSilence = 15 * time.Second

// turnTimeout bounds the wait for another backup to end. Its caller may have dropped it just now, to ask for a later cut.
const turnTimeout = 3 * time.Second

// namesPerView streams are looked up at a time, since no entry is applied meanwhile.
const namesPerView = 4096

// taking is the backup that this server is taking. It is guarded by Replica.mu.
type taking struct {
	// mark tells its cut from those that other servers asked for, which may be older.
	mark  uint64
	ended chan struct{}

	// These are set when the cut is applied, and then reached is closed.
	reached     chan struct{}
	at          *pb.LogMark
	manifest    backup.Manifest
	snapshot    *state.Snapshot
	trims       *state.Snapshot // of the same state, to learn each stream's first kept number
	sources     []query.Source
	dropTrimmed func()
}

// Backup writes a backup to w. It has commit put a cut in the log, which checks the caller's key.
// That entry follows every append that was confirmed before, and the backup ends exactly there.
// It leaves out the runs that the caller has, and gives CODE_CONFLICT if those cannot be of this history.
func (r *Replica) Backup(ctx context.Context, commit func(context.Context, *pb.Request) error, want backup.Request, w io.Writer) error {
	// Nothing ends a write to a caller who has stalled. With a pipe in between, the server can stop all the same.
	from, to := io.Pipe()
	defer context.AfterFunc(r.ctx, func() { _ = from.CloseWithError(r.unavailable("is stopping")) })()
	var sending errgroup.Group
	sending.Go(func() (err error) {
		if want.Checked {
			_, err = io.CopyBuffer(w, from, make([]byte, 256<<10))
		} else {
			_, err = backup.Relay(w, from, r.storage.Scratch, func(b *backup.Backup) error { return r.checkNoneLost(ctx, b) })
		}
		_ = from.CloseWithError(err)
		return err
	})
	err := r.takeBackup(ctx, commit, want.Has, to)
	_ = to.Close()
	if err = cmp.Or(err, sending.Wait()); err == nil {
		r.backups.Add(1)
	}
	return err
}

// checkNoneLost fails if a new backup lacks events that the cluster has not trimmed.
func (r *Replica) checkNoneLost(ctx context.Context, b *backup.Backup) error {
	return b.NoneLost(func() (map[string]wire.Seq, error) {
		if err := r.barrier(ctx); err != nil {
			return nil, err
		}
		firsts := map[string]wire.Seq{}
		for names := range slices.Chunk(slices.Collect(maps.Keys(b.Freed)), namesPerView) {
			if _, err := r.viewReplayed(func(m *state.Machine) error {
				for _, name := range names {
					if id, ok := m.Lookup(name); ok {
						firsts[name], _ = m.Bounds(id)
					}
				}
				return nil
			}); err != nil {
				return nil, err
			}
		}
		return firsts, nil
	})
}

func (r *Replica) takeBackup(ctx context.Context, commit func(context.Context, *pb.Request) error, has backup.Reach, w io.Writer) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(r.ctx, func() { cancel(nil) })()
	t := &taking{mark: rand.Uint64(), ended: make(chan struct{}), reached: make(chan struct{})}
	if err := r.beginBackup(ctx, t); err != nil {
		return err
	}
	defer r.endBackup(t)

	cutting, stop := clock.WithTimeout(ctx, r.cfg.Clock, cutTimeout)
	defer stop()
	if err := commit(cutting, &pb.Request{Body: &pb.Request_Cut{Cut: &pb.CutRequest{Mark: t.mark}}}); err != nil {
		return err
	}
	select {
	case <-t.reached:
	case <-cutting.Done():
		return r.unavailable("is too far behind to take a backup")
	}
	// What was trimmed as of the cut stays out of the backup, though it may still be on a disk.
	streams := new(state.StreamTable)
	t.trims.OnShard = streams.Add
	if _, err := r.stream(t.trims, io.Discard); err != nil {
		return err
	}
	first := func(id wire.ShardID) wire.Seq {
		_, first := streams.Of(id)
		return max(first, 1)
	}
	exports := make([]*export, len(t.sources))
	for set, src := range t.sources {
		if has.Of(src.Set) >= t.manifest.Index {
			return pb.Errorf(pb.Code_CODE_CONFLICT, "the log has not reached index %d", has.Of(src.Set))
		}
		exports[set] = r.startExport(ctx, cutting.Done(), src, has.Of(src.Set), first)
	}
	for set, e := range exports {
		if err := e.awaitReady(ctx); pb.CodeOf(err) == pb.Code_CODE_CONFLICT {
			return err
		} else if err != nil {
			return r.unavailable(fmt.Sprintf("cannot take a backup of set %d now: %v", set, err))
		}
	}

	out, err := backup.NewWriter(w, t.manifest)
	if err != nil {
		return err
	}
	if _, err := r.stream(t.snapshot, out); err != nil {
		return err
	}
	var copying errgroup.Group
	for _, e := range exports {
		copying.Go(func() error {
			err := e.copyTo(out)
			if err != nil {
				cancel(err)
			}
			return err
		})
	}
	if copying.Wait() != nil {
		return context.Cause(ctx)
	}
	if err := r.checkNotOvertaken(ctx, t.at); err != nil {
		return err
	}
	return out.Finish()
}

// checkNotOvertaken fails if a recovery has come since a backup's cut. It may have lost the cut, and in any case has
// changed which events the sets keep.
func (r *Replica) checkNotOvertaken(ctx context.Context, cut *pb.LogMark) error {
	_ = r.barrier(ctx) // a backup that ends while the cluster is down is the one that is needed most
	return r.peek(func(m *state.Machine) error {
		if r.raft.Load().Left || !m.Keeps(cut) || m.Epochs().RecoveredSince(cut.GetEpoch()) {
			return r.unavailable("has heard of a recovery since the backup began: take it again")
		}
		return nil
	})
}

func (r *Replica) beginBackup(ctx context.Context, t *taking) error {
	ctx, stop := clock.WithTimeout(ctx, r.cfg.Clock, turnTimeout)
	defer stop()
	for {
		r.mu.Lock()
		r.taking = cmp.Or(r.taking, t)
		running := r.taking
		r.mu.Unlock()
		if running == t {
			return nil
		}
		select {
		case <-running.ended:
		case <-ctx.Done():
			return r.unavailable("is already taking a backup")
		}
	}
}

// reachCut opens the backup's snapshot, if the entry just applied is its cut. The caller holds r.mu.
func (r *Replica) reachCut(marks []uint64) {
	t := r.taking
	if t == nil || t.snapshot != nil || !slices.Contains(marks, t.mark) {
		return
	}
	totals := r.machine.Stats()
	t.manifest = backup.Manifest{Cluster: r.cfg.Cluster, Index: r.index, Time: r.cfg.Clock.Wall().UTC(), Shards: totals.Shards, Events: totals.Events,
		Sets: r.machine.SetCount(), Erasure: r.machine.MayHaveErasedAt(), RestoredErasure: r.machine.RestoredErasure(), FanIn: r.storage.FanIn()}
	if t.at = r.machine.Log().MarkAt(r.index); t.at.GetEpoch() != 0 {
		t.manifest.Mark = epoch.FormatMark(t.at)
	}
	for _, m := range r.raft.Load().Members {
		t.manifest.Servers = strings.TrimSpace(t.manifest.Servers + " " + m.GetPeerAddr())
	}
	t.snapshot, t.trims = r.machine.BeginBackup(), r.machine.BeginBackup()
	t.sources, t.dropTrimmed = query.AllSources(r.machine), r.controller.HoldTrimmed()
	close(t.reached)
}

func (r *Replica) endBackup(t *taking) {
	r.mu.Lock()
	defer r.mu.Unlock()
	close(t.ended)
	if r.taking = nil; t.snapshot != nil {
		t.snapshot.Abort()
		t.trims.Abort()
		t.dropTrimmed()
	}
}

// export is one set's runs on their way into a backup. All sets start at once, so that each holds its runs
// before a merge joins them with later ones, and then waits until the state has been written.
type export struct {
	ready chan struct{} // closed when the first run can be written
	turn  chan *backup.Writer
	done  chan struct{}
	err   error
	// These belong to the export's goroutine. out is set once it has its turn.
	isReady bool
	out     *backup.Writer
	src     query.Source
	first   func(wire.ShardID) wire.Seq
	// The caller has the runs through has, and the backup those through after. If a node fails, the next goes on from there.
	has, after uint64
	// spare is how many more nodes may give way for their silence.
	spare int
}

// awaitTurn says that the export is ready, and waits for its turn. Another node may get here after a wait that was cancelled.
func (e *export) awaitTurn(ctx context.Context) error {
	if e.out != nil {
		return nil
	}
	if !e.isReady {
		e.isReady = true
		close(e.ready)
	}
	select {
	case e.out = <-e.turn:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// startExport asks a set's nodes for its runs. If none has begun when overdue closes, that round is the last.
func (r *Replica) startExport(ctx context.Context, overdue <-chan struct{}, src query.Source, after uint64, first func(wire.ShardID) wire.Seq) *export {
	e := &export{ready: make(chan struct{}), turn: make(chan *backup.Writer, 1), done: make(chan struct{}),
		src: src, first: first, has: after, after: after, spare: len(sets.Nodes(src.State)) - 1}
	r.tasks.Go(func() {
		defer close(e.done)
		for round := 1; ; round++ {
			before, late := e.after, false
			e.err = r.controller.Nodes.Ask(ctx, e.src, false, func(h storage.History) error {
				silent, err := e.takeFrom(ctx, r.cfg.Clock, h)
				late = late || silent
				return err
			})
			if pb.CodeOf(e.err) != pb.Code_CODE_UNAVAILABLE || ctx.Err() != nil {
				return
			}
			select {
			case <-overdue:
				late = late && e.isReady
			default:
			}
			// A node that failed at an earlier run may have this one.
			if r.followMembers(&e.src) || e.after != before {
				round = 0
			} else if !late || round == exportRounds {
				return
			}
		}
	})
	return e
}

// followMembers gives a source the set's present nodes, and reports whether those have changed. They have all events of the earlier ones.
func (r *Replica) followMembers(src *query.Source) (changed bool) {
	before := sets.Nodes(src.State)
	_ = r.peek(func(m *state.Machine) error {
		if int(src.Set) < m.SetCount() {
			src.State = m.SetState(src.Set)
		}
		return nil
	})
	return !slices.EqualFunc(before, sets.Nodes(src.State), func(a, b *pb.SetMember) bool {
		return a.GetId() == b.GetId() && a.GetPeerAddr() == b.GetPeerAddr()
	})
}

// takeFrom has one node go on with the export. silent says that it was given up for showing no progress.
func (e *export) takeFrom(ctx context.Context, c clock.Clock, h storage.History) (silent bool, _ error) {
	asking, giveUp := context.WithCancel(ctx)
	defer giveUp()
	patience := c.AfterFunc(exportPatience, giveUp)
	defer patience.Stop()
	begun := false
	err := h.Export(asking, storage.Tip{Index: e.after, Overlaps: e.has > state.Origin}, e.src.At, e.first, func(write func(io.Writer) (run.Info, error)) error {
		patience.Stop()
		begun = true
		if err := e.awaitTurn(ctx); err != nil {
			return err
		}
		return e.out.Run(e.src.Set, func(w io.Writer) (run.Info, error) {
			if e.spare > 0 {
				patience.Reset(exportSilence)
				defer patience.Stop()
				w = resetting{w, patience}
			}
			info, err := write(w)
			if err == nil {
				e.after = info.Through
			}
			return info, err
		})
	})
	switch {
	case err != nil && asking.Err() != nil && ctx.Err() == nil:
		if begun {
			e.spare--
		}
		return true, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "its nodes do not have all its runs yet")
	case pb.CodeOf(err) == pb.Code_CODE_CONFLICT && e.after != e.has: // this node has merged the place where another left off
		return false, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%v", err)
	}
	return false, err
}

// resetting has a timer count only the time between writes, since a write waits for the backup's caller.
type resetting struct {
	dst   io.Writer
	timer clock.Timer
}

func (r resetting) Write(b []byte) (int, error) {
	r.timer.Stop()
	defer r.timer.Reset(exportSilence)
	return r.dst.Write(b)
}

func (e *export) awaitReady(ctx context.Context) error {
	select {
	case <-e.ready:
		return nil
	case <-e.done:
		return e.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (e *export) copyTo(out *backup.Writer) error {
	e.turn <- out
	<-e.done
	return e.err
}
