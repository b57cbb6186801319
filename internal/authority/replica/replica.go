// Package replica is one server's copy of the service. It applies the log to the state machine, takes snapshots and
// backups, takes doors' entries while it leads, and answers their queries. It leaves readers to package query, and
// storage nodes to package controller.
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

	"github.com/driftproof/driftproof/internal/authority/balance"
	"github.com/driftproof/driftproof/internal/authority/commit"
	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/controller"
	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/blob"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/monitor"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/sys/ram"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

const beat = wire.Beat

// Config sets up a replica.
type Config struct {
	Cluster string
	ID      uint64
	// Seeds stand in for the membership until the log tells it.
	Seeds       []*pb.Member
	FS, Witness disk.FS
	Record      disk.FS
	// RecordEnds and Foundings are as in consensus.Config.
	RecordEnds bool
	Foundings  disk.FS
	Net        *transport.Network
	Clock      clock.Clock
	Logger     *slog.Logger
	Storage    storage.Options
	Limits     Limits
	OutageKeys OutageKeys

	wrap func(storage.Host) storage.Host // lets a test come between the replica and its storage nodes
}

// Limits are thresholds that tests make small, so that a little load reaches them. Zero means the default.
type Limits struct {
	// SnapshotBytes is the growth of the log at which a snapshot is due.
	SnapshotBytes int64
	// WindowBytes is the weight at which a set's window is cut.
	WindowBytes int
	// Inquiry is the longest that a leader with no witness waits for the storage nodes.
	Inquiry time.Duration
	// Cores is how many cores the replica sizes its background work for.
	Cores int
	// Memory is how many bytes the process may use, which bounds its unanswered queries.
	Memory uint64
	Log    consensus.Limits
}

// Replica is a running copy of the service.
type Replica struct {
	cfg             Config
	ctx             context.Context
	fail            context.CancelCauseFunc
	tasks           sync.WaitGroup
	started         chan struct{} // closed once node is set
	node            *consensus.Node
	storage         *storage.Node
	blobs           *blob.Exchange
	vouches         vouches
	changingMembers chan struct{} // a lock, so that member requests are acted on in the order of their turns

	// mu guards the state machine. Only the apply goroutine and snapshots take it to write, and
	// readers hold it briefly, since every append waits for them.
	mu      sync.RWMutex
	machine *state.Machine // nil until a snapshot is loaded, which a wiped server must first fetch
	index   uint64         // the last entry applied to machine
	sample  balance.Sampler
	taking  *taking                   // nil unless a backup is under way
	applied wake.Signal               // index rose
	layout  atomic.Pointer[pb.Layout] // the machine's

	readers    *query.Readers
	queries    queryPlaces
	lines      answerLines
	controller *controller.Controller
	// retentionNotes are the leader's, for the status.
	retentionNotes atomic.Pointer[[]query.Note]
	// whole says that the server's own node has had every event from before this process started.
	whole    atomic.Bool
	lastLoss atomic.Pointer[lossAnswer]

	batch          state.Batch                // the apply goroutine's
	applying       atomic.Bool                // the apply goroutine is at work, and fires applied when it is done
	version        atomic.Uint32              // the machine's
	lastTrim       atomic.Uint64              // the machine's
	logNeededAfter atomic.Uint64              // the machine's, as of the last keepLastCopies
	barredKeys     atomic.Pointer[barredKeys] // the machine's
	verifying      atomic.Pointer[verification]
	founding       founding
	epochs         epochs
	inquiry        inquiry
	memory         memory
	snapshots      snapshots
	space          space
	commits        commit.Path
	balancing      balancing
	doors          doors
	relay          atomic.Pointer[Relay]
	passes         *passSecrets
	raft           atomic.Pointer[controller.RaftView]
	fill           monitor.FillMeter
	backups        atomic.Uint64 // sent in full
	replayed       atomic.Uint64 // the commit index that the disk had at the start
	beats          atomic.Int64
	lastBarrier    lastBarrier
}

// Start opens the replica's files and joins the cluster. It registers its services on cfg.Net.
func Start(cfg Config) (*Replica, error) {
	cfg.Limits.Cores = cmp.Or(cfg.Limits.Cores, runtime.GOMAXPROCS(0))
	cfg.Limits.Memory = cmp.Or(cfg.Limits.Memory, ram.Limit())
	cfg.Limits.Inquiry = cmp.Or(cfg.Limits.Inquiry, longestInquiry)
	r := &Replica{cfg: cfg, started: make(chan struct{})}
	r.vouches.first, r.vouches.turn, r.changingMembers = rand.Uint64()>>1|1, make(chan struct{}, 1), make(chan struct{}, 1)
	r.ctx, r.fail = context.WithCancelCause(context.Background())
	r.raft.Store(r.newRaftView(consensus.View{Members: cfg.Seeds}))
	r.snapshots.every = cfg.Limits.SnapshotBytes
	r.passes = loadPassSecrets(cfg.FS, cfg.Logger)
	r.space.recheck, r.doors.self = wake.NewBell(), cfg.ID
	if err := r.memory.load(&r.cfg); err != nil {
		r.fail(err)
		return nil, err
	}
	r.inquiry.proven, r.inquiry.provable = wake.NewBell(), wake.NewBell()
	r.inquiry.unproven.Store(true)

	var err error
	r.blobs = blob.New(cfg.Net, cfg.Clock)
	context.AfterFunc(r.ctx, r.blobs.Close)
	outdated := r.versions().Outdated()
	context.AfterFunc(outdated, func() { r.fail(context.Cause(outdated)) })
	r.storage, err = storage.Open(storage.Config{ID: cfg.ID, FS: cfg.FS, Clock: cfg.Clock, Logger: cfg.Logger, Net: cfg.Net, Blobs: r.blobs,
		Cores: cfg.Limits.Cores, RaftLog: raftLog{r}, Options: cfg.Storage})
	if err != nil {
		r.fail(err)
		return nil, err
	}
	r.controller = controller.New(r.ctx, controller.Config{ID: cfg.ID, Own: r.storage, Hung: r.storage.Hung, Archive: r.storage.Archive(), Net: cfg.Net, Clock: cfg.Clock,
		Logger: cfg.Logger, WindowBytes: cfg.Limits.WindowBytes, Wrap: cfg.wrap}, controlled{r})
	r.inquiry.polls, r.inquiry.longest = r.controller, cfg.Limits.Inquiry
	r.queries.most = placesIn(cfg.Limits.Memory)
	r.readers = query.New(query.Config{Cluster: cfg.Cluster, ID: cfg.ID, Clock: cfg.Clock, Cores: cfg.Limits.Cores}, readable{r}, r.controller.Nodes)
	r.checkDisk()
	r.node, err = consensus.Start(consensus.Config{ID: cfg.ID, Seeds: cfg.Seeds, FS: cfg.FS, Witness: cfg.Witness, Record: cfg.Record,
		RecordEnds: cfg.RecordEnds, Foundings: cfg.Foundings,
		Net: cfg.Net, Blobs: r.blobs, Clock: cfg.Clock, Logger: cfg.Logger, App: app{r}, Limits: cfg.Limits.Log,
		WantSnapshot: func() { r.space.freeLog.Store(true) }})
	if err != nil {
		r.fail(err)
		_ = r.storage.Close()
		return nil, err
	}
	r.replayed.Store(r.node.Status().Commit)
	r.inquiry.unwitnessed.Store(consensus.Unwitnessed(cfg.Witness))
	close(r.started)
	cfg.Net.Handle(transport.Link, r.serveLink)
	cfg.Net.Handle(transport.Query, r.serveQueries)
	cfg.Net.Handle(transport.Renewal, r.serveRenewals)
	r.tasks.Go(func() {
		clock.Every(r.ctx, cfg.Clock, beat, func() {
			r.beats.Add(1)
			r.space.recheck.Ring()
			r.controller.OnBeat()
			r.doors.dropSilent()
			r.tellOfCarrying()
			r.checkGateways()
			r.judgeDoors()
			r.doors.balance(r.raft.Load(), r.beats.Load())
		})
	})
	r.tasks.Go(func() { r.fill.Run(r.ctx, cfg.Clock, r.space.free.Load) })
	r.tasks.Go(func() { clock.Every(r.ctx, cfg.Clock, clocksEvery, r.clockWarner()) })
	r.tasks.Go(func() { clock.Every(r.ctx, cfg.Clock, query.NoteInboxesEvery, r.readers.NoteInboxes) })
	r.tasks.Go(func() { r.readers.KeepDating(r.ctx) })
	r.tasks.Go(r.keepRetentionNotes)
	r.tasks.Go(func() { clock.Every(r.ctx, cfg.Clock, time.Minute, func() { r.readersKeys() }) }) // for a server that nobody scrapes
	r.controller.Start()
	r.tasks.Go(func() { r.readers.ServeFollowers(r.ctx) })
	r.tasks.Go(r.eraseLogs)
	r.tasks.Go(func() { clock.Every(r.ctx, cfg.Clock, beat, r.keepLastCopies) })
	r.tasks.Go(func() { clock.Every(r.ctx, cfg.Clock, balance.Span, r.endSpan) })
	r.memory.keep(&r.cfg, r.node)
	r.tasks.Go(r.followProofs)
	r.tasks.Go(r.takeLeadersProofs)
	r.tasks.Go(func() { r.passes.keepSaving(r.ctx, cfg.Clock) })
	r.watchSpace()
	r.keepBars()
	r.tasks.Go(func() { clock.Every(r.ctx, cfg.Clock, beat, r.placeTeller()) })
	r.tasks.Go(func() { clock.Every(r.ctx, cfg.Clock, hangTellEvery, r.tellOfHang) })
	r.tasks.Go(func() { clock.Every(r.ctx, cfg.Clock, checkFolderEvery, r.stopWithoutFolder) })
	r.tasks.Go(func() {
		<-r.node.Done()
		r.fail(r.node.Err())
	})
	return r, nil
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
	err := r.node.Stop()
	r.fail(nil)
	err = errors.Join(err, r.storage.Close())
	r.tasks.Wait()
	r.controller.Wait()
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

func (r *Replica) appendName(b []byte, id wire.ShardID) []byte {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.machine.AppendName(b, id)
}

// firstKept spares the state machine's lock where it can.
func (r *Replica) firstKept(id wire.ShardID) wire.Seq {
	if r.lastTrim.Load() == 0 {
		return 1
	}
	first, _ := r.bounds(id)
	return first
}
