package replica

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/state"
	"github.com/driftproof/driftproof/internal/wire"
)

// cutTimeout bounds the wait for a backup's cut to be committed, applied here and sealed.
const cutTimeout = 30 * time.Second

// taking is the backup that this server is taking. It is guarded by Replica.mu.
type taking struct {
	// mark tells its cut from those that other servers asked for, which may be older.
	mark uint64

	// These are set when the cut is applied, and then reached is closed.
	reached     chan struct{}
	manifest    backup.Manifest
	snapshot    *state.Snapshot
	dropTrimmed func()
}

// Backup writes a backup to w. It has commit put a cut in the log, which checks the caller's key.
// That entry follows every append that was confirmed before, and the backup ends exactly there.
func (r *Replica) Backup(ctx context.Context, commit func(context.Context, *pb.Request) error, w io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.ctx, cancel)()
	t := &taking{mark: rand.Uint64(), reached: make(chan struct{})}
	if err := r.beginBackup(t); err != nil {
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
	history, err := r.store.Export(cutting, t.manifest.Index)
	if err != nil {
		return r.unavailable("cannot take a backup now: " + err.Error())
	}
	defer history.Release()

	out, err := backup.NewWriter(w, t.manifest)
	if err != nil {
		return err
	}
	// What was trimmed as of the cut stays out of the backup, though it may still be on this disk.
	firsts := make([]wire.Seq, 0, t.manifest.Shards)
	t.snapshot.OnShard = func(_ wire.Token, first wire.Seq) { firsts = append(firsts, first) }
	if _, err := r.stream(t.snapshot, out); err != nil {
		return err
	}
	if err := history.Copy(ctx, func(id wire.ShardID) wire.Seq { return firsts[id] }, out.Run); err != nil {
		return err
	}
	if err := out.Finish(); err != nil {
		return err
	}
	r.backups.Add(1)
	return nil
}

func (r *Replica) beginBackup(t *taking) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.taking != nil {
		return r.unavailable("is already taking a backup")
	}
	r.taking = t
	return nil
}

// reachCut opens the backup's snapshot, if the entry just applied is its cut. The caller holds r.mu.
func (r *Replica) reachCut(marks []uint64) {
	t := r.taking
	if t == nil || t.snapshot != nil || !slices.Contains(marks, t.mark) {
		return
	}
	totals := r.machine.Stats()
	t.manifest = backup.Manifest{Cluster: r.cfg.Cluster, Index: r.index, Time: r.cfg.Clock.Wall().UTC(), Shards: totals.Shards, Events: totals.Events}
	t.snapshot, t.dropTrimmed = r.machine.BeginSnapshot(), r.store.KeepTrimmed()
	close(t.reached)
}

func (r *Replica) endBackup(t *taking) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.taking = nil; t.snapshot != nil {
		t.snapshot.Abort()
		t.dropTrimmed()
	}
}
