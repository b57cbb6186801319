// Package replica is one server's copy of the service. It applies the log to the state machine and
// the store, takes bundles from doors while it leads, and answers their queries.
package replica

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/consensus"
	"github.com/driftproof/driftproof/internal/datagram"
	"github.com/driftproof/driftproof/internal/disk"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/state"
	"github.com/driftproof/driftproof/internal/store"
	"github.com/driftproof/driftproof/internal/transport"
	"github.com/driftproof/driftproof/internal/turns"
	"github.com/driftproof/driftproof/internal/wire"
)

const beat = 100 * time.Millisecond

// Config sets up a replica.
type Config struct {
	Cluster string
	ID      uint64
	// Seeds stand in for the membership until the log tells it.
	Seeds       []*pb.Member
	FS, Witness disk.FS
	Net         *transport.Network
	Clock       clock.Clock
	Logger      *slog.Logger
	Store       store.Options
	Limits      Limits
}

// Limits are thresholds that tests make small, so that a little load reaches them. Zero means the default.
type Limits struct {
	// SnapshotBytes is the growth of the log at which a snapshot is due.
	SnapshotBytes int64
	// Cores is how many cores the replica sizes its background work for.
	Cores int
	Log   consensus.Limits
}

// Replica is a running copy of the service.
type Replica struct {
	cfg     Config
	ctx     context.Context
	fail    context.CancelCauseFunc
	tasks   sync.WaitGroup
	started chan struct{} // closed once node is set
	node    *consensus.Node
	store   *store.Store
	repeats *repeats
	// incarnation is random, and so tells this process from every other that has had the server's id.
	incarnation     uint64
	changingMembers chan struct{} // one slot, so that member requests are acted on in the order of their turns

	// mu guards the state machine. Only the apply goroutine and snapshots take it to write, and
	// readers hold it briefly, since every append waits for them.
	mu      sync.RWMutex
	machine *state.Machine // nil until a snapshot is loaded, which a wiped server must first fetch
	index   uint64         // the last entry applied to machine
	sample  sample
	taking  *taking // nil unless a backup is under way
	applied signal  // index rose

	watchers watchers
	reading  *turns.Scheduler[flow] // gives a turn to each read that is working, not waiting
	feeds    atomic.Int64           // being answered
	names    nameCache

	outcome           state.Outcome // the apply goroutine's
	applying          atomic.Bool   // the apply goroutine is at work, and fires applied when it is done
	lastTrim          atomic.Uint64 // the machine's
	verifying         atomic.Pointer[verification]
	snapshots         snapshots
	space             space
	leader            leader
	doors             doors
	standing          atomic.Pointer[standing]
	free              atomic.Uint64 // bytes on the disk, less what accepted appends will take
	fillRate          atomic.Int64  // bytes a second by which free has lately shrunk
	backups           atomic.Uint64 // sent in full
	replayed          atomic.Uint64 // the commit index that the disk had at the start
	beats, freshUntil atomic.Int64  // the second is the beat until which the last barrier counts as recent
}

// Start opens the replica's files and joins the cluster. It registers its services on cfg.Net.
func Start(cfg Config) (*Replica, error) {
	cfg.Limits.Cores = cmp.Or(cfg.Limits.Cores, runtime.GOMAXPROCS(0))
	r := &Replica{cfg: cfg, started: make(chan struct{}), reading: turns.New[flow](cfg.Clock, readSlots(cfg.Limits.Cores))}
	r.incarnation, r.changingMembers = rand.Uint64()|1, make(chan struct{}, 1)
	r.ctx, r.fail = context.WithCancelCause(context.Background())
	r.standing.Store(r.newStanding(consensus.View{Members: cfg.Seeds}))
	r.snapshots.every = cfg.Limits.SnapshotBytes
	r.doors.passSecret = datagram.NewSecret()
	r.space.recheck = make(chan struct{}, 1)

	var err error
	r.store, err = store.Open(store.Config{Cluster: cfg.Cluster, FS: cfg.FS, Clock: cfg.Clock, Logger: cfg.Logger, Net: cfg.Net,
		Peers: r.peers, Leading: func() bool { return r.standing.Load().Leading }, Term: func() uint64 { return r.standing.Load().Term },
		Bounds: r.bounds, LastAppend: r.lastAppend, LastTrim: r.lastTrim.Load, LastTrimOf: r.lastTrimOf, Options: cfg.Store})
	if err != nil {
		r.fail(err)
		return nil, err
	}
	r.checkDisk()
	r.repeats = newRepeats(r)
	r.node, err = consensus.Start(consensus.Config{ID: cfg.ID, Seeds: cfg.Seeds, FS: cfg.FS, Witness: cfg.Witness,
		Net: cfg.Net, Clock: cfg.Clock, Logger: cfg.Logger, App: app{r}, Limits: cfg.Limits.Log})
	if err != nil {
		r.fail(err)
		_ = r.store.Close()
		return nil, err
	}
	r.replayed.Store(r.node.Status().Commit)
	if err := r.reconcile(); err != nil {
		r.fail(err)
		return nil, errors.Join(err, r.Stop())
	}
	close(r.started)
	cfg.Net.Handle(transport.Link, r.serveLink)
	cfg.Net.Handle(transport.Query, r.serveQueries)
	cfg.Net.Handle(transport.Renewal, r.serveRenewals)
	r.tasks.Go(func() {
		clock.Every(r.ctx, cfg.Clock, beat, func() {
			r.beats.Add(1)
			r.space.checkSoon()
			r.dropSilentDoors()
		})
	})
	r.tasks.Go(func() { clock.Every(r.ctx, cfg.Clock, fillEvery, r.fillMeter()) })
	r.tasks.Go(func() { clock.Every(r.ctx, cfg.Clock, clocksEvery, r.clockWarner()) })
	r.startUpkeep()
	r.watchSpace()
	r.tasks.Go(func() {
		<-r.node.Done()
		r.fail(r.node.Err())
	})
	return r, nil
}

// reconcile has the store give up the runs that the log has lost. Nothing is applied before it returns.
func (r *Replica) reconcile() error {
	var at store.StateAt
	r.mu.RLock()
	m := r.machine // the snapshot's state, and not the cluster's present one that view would give
	r.mu.RUnlock()
	if m != nil {
		at = func(id wire.ShardID) (wire.Token, wire.Seq) {
			if int(id) >= m.Shards() {
				return 0, 1
			}
			_, next := m.Bounds(id)
			return m.Token(id), next
		}
	}
	log := r.node.Status()
	return r.store.Reconcile(store.LogEnd{Commit: log.Commit, Last: log.Last, Term: log.Term}, at)
}

// Done is closed when the replica has stopped or failed.
func (r *Replica) Done() <-chan struct{} { return r.ctx.Done() }

// Err returns why the replica failed, or nil.
func (r *Replica) Err() error {
	if err := context.Cause(r.ctx); err != context.Canceled { //nolint:errorlint // only a plain stop gives exactly this
		return err
	}
	return nil
}

// Stop hands over leadership, if the replica has it, and closes its files.
func (r *Replica) Stop() error {
	// The node waits for the apply goroutine, and on a full disk that waits for the store.
	closed := make(chan error, 1)
	go func() { closed <- r.store.Close() }()
	err := r.node.Stop()
	r.fail(nil)
	if closing := <-closed; err == nil {
		err = closing
	}
	r.tasks.Wait()
	return err
}

func (r *Replica) unavailable(why string) error {
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "server %d %s", r.cfg.ID, why)
}

func (r *Replica) bounds(id wire.ShardID) (first, next wire.Seq) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.machine == nil || int(id) >= r.machine.Shards() {
		return 1, 1
	}
	return r.machine.Bounds(id)
}

func (r *Replica) lastAppend(id wire.ShardID) uint64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.machine.LastAppend(id)
}

func (r *Replica) peers() []*pb.Member {
	var peers []*pb.Member
	for _, m := range r.standing.Load().Members {
		if m.GetId() != r.cfg.ID {
			peers = append(peers, m)
		}
	}
	return peers
}
