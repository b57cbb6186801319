package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/recovery"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// epochsFile has a pb.History that ends with the last recovery which the folder has entered. Before the first there is none.
const epochsFile = "epochs"

// Recover implements Host. The set is closed meanwhile, so no job that the lost history began can end in the new one.
func (n *Node) Recover(ctx context.Context, order recovery.Order) error {
	n.recovering.Lock()
	defer n.recovering.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(n.ctx, cancel)()
	s, err := n.set(wire.SetID(order.GetSet()))
	if err != nil {
		return err
	} else if order.GetOldVouch() != 0 {
		return s.findOldTrims(ctx, order)
	} else if own := s.follower.epochs; own.ID() != epoch.Chain(order.GetFrom()).ID() || !recovery.Due(own, order.GetState().GetEpochs()) {
		return unavailable(errors.New("its folder has entered another epoch meanwhile"))
	}
	// This shows that the caller has a majority now, and is no leader of a history that was given up.
	if err := order.Commit(new(pb.RolledForward)); err != nil {
		return err
	}
	n.archive.Learn(order.GetState().GetArchive())
	s.mu.Lock()
	s.halt(errBehind)
	s.mu.Unlock()
	s.stopWork()
	s.readObjectsWithin(ctx)
	if err = s.enter(ctx, order); err == nil {
		n.failingSince.Clear()
	}
	s.close()
	n.reopen(s.id, order.GetState().GetEpochs(), err)
	return err
}

// lastingFailure is how long reads of a run must fail before a recovery goes on without it.
const lastingFailure = 10 * time.Second

func (n *Node) failureLasts(failed *run.Error) bool {
	now := n.cfg.Clock.Now()
	since, _ := n.failingSince.LoadOrStore(failed.Run, now)
	return now.Sub(since.(clock.Instant)) >= lastingFailure
}

// oldTrimsFile has the index of the vouch of version 4 whose lost trims the node has searched for.
const oldTrimsFile = "old-trims"

// findOldTrims needs n.recovering, which keeps the set open.
func (s *set) findOldTrims(ctx context.Context, order recovery.Order) error {
	if searched, err := disk.ReadNumber(s.fs, oldTrimsFile); err != nil || searched == order.GetOldVouch() {
		return err
	} else if !s.layout.Load().chain.Current {
		return unavailable(errors.New("it cannot tell yet which runs are of this history"))
	} else if err := recovery.RollForward(ctx, recovery.Folder{Catalog: s.catalog, Archive: recoveredArchive{s}, Logger: s.problems.logger, Lasts: s.node.failureLasts}, order, s.runs()); err != nil {
		return err
	}
	return disk.WriteNumber(s.fs, oldTrimsFile, order.GetOldVouch())
}

// enter records the new epoch last, so that a crash at any step has the next leader begin again.
func (s *set) enter(ctx context.Context, order recovery.Order) error {
	state := order.GetState()
	var buf []byte
	holds := func(v *pb.Verdict) bool { // a crash may have torn a bundle, which only reading it shows
		_, err := s.loadLocal(v, &buf)
		_, synced := s.inLog(v)
		return err == nil && synced
	}
	if err := recovery.Enter(ctx, recovery.Folder{Catalog: s.catalog, Log: s.log, Archive: recoveredArchive{s}, Seen: s.follower.seen.Load(),
		Cores: s.cfg.Cores, Logger: s.problems.logger, Lasts: s.node.failureLasts, Holds: holds}, order); err != nil {
		return err
	}
	// The indexes of lost erasures are used again. Only one that had ended on every disk before the fork still holds.
	e, ended, fork := state.GetErasure(), max(s.erasure.ended.Load(), s.erasure.before.Load()), order.Fork(s.follower.seen.Load())
	erased := e.GetDisks()
	if erased > min(ended, fork) {
		erased = 0
	}
	// One that was under way is done again, since the log may have brought its events back. But the lost history's files are rid of them.
	if clean, err := disk.ReadNumber(s.fs, abandonedCleanFile); err != nil {
		return err
	} else if err := disk.WriteNumber(s.fs, abandonedCleanFile, min(max(ended, clean), fork)); err != nil {
		return err
	}
	for _, name := range []string{sealedFile, floorFile, indexesErasedFile} {
		if err := s.fs.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := disk.WriteNumber(s.fs, erasedFile, erased); err != nil {
		return err
	} else if err := s.fs.Remove(beganFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return replaceChecked(s.fs, epochsFile, wire.AppendMessage(nil, &pb.History{Epochs: state.GetEpochs()}))
}

// reopen is like a restart for one set, and voids the node's receipts as that does. If it fails, the next update tries again.
// A folder that names the new epoch has been cut, even if the sync of that name has failed, and no leader would order it again.
func (n *Node) reopen(id wire.SetID, epochs epoch.Chain, failure error) {
	s, err := n.openSet(id)
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.drawIncarnation(); err != nil {
		delete(n.sets, id)
		n.problem = fmt.Sprintf("cannot open the folder of set %d: %v", id, err)
		return
	} else if n.sets[id] = s; failure != nil && recovery.Due(s.follower.epochs, epochs) {
		s.follower.stopped.Store(&errBehind)
		_ = s.problems.report(following, fmt.Errorf("%w: %v", errBehind, failure)) //nolint:errorlint // whatever its code, it is a problem here
	}
}

// recoveredArchive implements recovery.Archive.
type recoveredArchive struct{ s *set }

func (a recoveredArchive) Objects(ctx context.Context) (objects []run.Info, _ error) {
	ar := a.s.archiver
	if !a.s.node.archive.Any() {
		return nil, nil
	}
	names, err := ar.List(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if info, ours := ar.ParseObject(name); ours && name == ar.ObjectName(info) {
			objects = append(objects, info)
		}
	}
	return objects, err
}

func (a recoveredArchive) Object(ctx context.Context, info run.Info) io.ReaderAt {
	return a.s.archiver.Object(ctx, info, true)
}

func (a recoveredArchive) AroundDamage(ctx context.Context, info run.Info) (io.ReaderAt, error) {
	return a.s.archiver.AroundDamage(ctx, info)
}

func (a recoveredArchive) RestoreIfDamaged(ctx context.Context, r catalog.Run) error {
	return a.s.archiver.RestoreIfDamaged(ctx, r)
}

func (a recoveredArchive) Lost(ctx context.Context, read error) bool {
	_, err := a.s.archiver.ConfirmLoss(ctx, read)
	return err == nil
}
