// Package controller is a server's side of the storage nodes.
//
// Every server has one. It sends the server's own storage node the sets' ledgers, runs that node's upkeep, and
// picks the node that answers each read. On the leader it does the same for the storage nodes that are not servers.
// There it also polls every node, commits what package sets decides from the reports, applies the rules of
// retention, and acts on operators' requests about sets.
package controller

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

const beat = wire.Beat

// RaftView is a server's place in the cluster.
type RaftView struct {
	consensus.View
	// Ctx ends with this term and leader, and with it whatever waits on them.
	Ctx context.Context
	End context.CancelFunc
}

// Server is what a controller needs of the replica that it belongs to.
type Server interface {
	Raft() *RaftView
	Members() []*pb.Member
	// ViewAs runs f on the state machine if that is fit to act on in the given view, and returns its log index.
	ViewAs(*RaftView, func(*state.Machine) error) (uint64, error)
	// RLock returns the state machine, which may be nil or still replaying, and its log index. Every append waits for RUnlock.
	RLock() (*state.Machine, uint64)
	RUnlock()
	// FirstKept returns the number of a stream's first event that is not trimmed.
	FirstKept(wire.ShardID) wire.Seq
	// Erasure returns the latest erasure, or nil.
	Erasure() *pb.ErasureState
	// Version returns the state machine's version.
	Version() uint32
	// Submit commits a command, if the server still leads in the view's term. After an error it may still commit.
	Submit(context.Context, *RaftView, *pb.Request) error
	// NoteSeen takes a commit that a node has seen. A leader whose log lacks it halts the cluster. It does not block.
	NoteSeen(who string, seen *pb.LogMark)
	// Inquiring reports whether Submit would wait until the nodes have been asked what they have seen.
	Inquiring() bool
	// Announce tells the doors how things stand.
	Announce()
}

// Config sets up a controller.
type Config struct {
	ID uint64
	// Own is the server's storage node. Hung reports whether a read of its disk could not be given up.
	Own  storage.Host
	Hung func() bool
	// Archive is what that node knows of where the archive is.
	Archive *archiver.Places
	Net     *transport.Network
	Clock   clock.Clock
	Logger  *slog.Logger
	// WindowBytes is the weight at which a set's window is cut, or 0 for the default.
	WindowBytes int
	// Wrap, if set, lets a test come between the server and every storage node.
	Wrap func(storage.Host) storage.Host
}

// Controller looks after the storage nodes for one server.
type Controller struct {
	Nodes *Nodes

	// listedLoss has the *lossPlan of each API key's latest dry run of AcceptLoss, until a loss is accepted.
	listedLoss sync.Map

	cfg    Config
	server Server
	ctx    context.Context
	tasks  sync.WaitGroup

	// pulse fires at each beat and when the sets change. news rings when a node has reported.
	pulse wake.Signal
	news  wake.Bell
	// managed are the nodes that this server sends the ledgers: its own, and as the leader those that are not servers.
	managed    atomic.Pointer[[]*Node]
	asked      atomic.Pointer[askedNodes]
	freshPolls freshPolls
	learners   learners
	health     atomic.Pointer[Health] // nil unless it leads
	// While keepTrimmed is above zero, this server lets no trimmed event be dropped.
	keepTrimmed atomic.Int32
	keeper      archiveKeeper
	readBacks   [sets.Max]readBack
	retention   *retention // nil unless this server leads and there are rules; belongs to updateSweeps
	overdue     overdue
	trials      chan struct{}
}

// New returns a controller that sends ledgers and routes reads, and does nothing else before Start. It works until ctx ends.
func New(ctx context.Context, cfg Config, server Server) *Controller {
	c := &Controller{Nodes: newNodes(ctx, cfg), cfg: cfg, server: server, ctx: ctx, news: wake.NewBell(), trials: make(chan struct{}, trialsAtOnce)}
	c.overdue.trims = map[wire.ShardID]overdueTrim{}
	c.managed.Store(&[]*Node{c.Nodes.own})
	return c
}

// Start begins the work in the background.
func (c *Controller) Start() {
	c.tasks.Go(c.run)
	c.tasks.Go(func() { clock.Every(c.ctx, c.cfg.Clock, UpkeepPause, c.updateSweeps) })
	c.tasks.Go(c.keepTrimmingOverdue)
	c.tasks.Go(func() { clock.Every(c.ctx, c.cfg.Clock, UpkeepPause, c.surveyLabels) })
	c.tasks.Go(func() { clock.Every(c.ctx, c.cfg.Clock, UpkeepPause, c.lendLedgers) })
	c.tasks.Go(func() { clock.Every(c.ctx, c.cfg.Clock, visitEvery, c.visitCallers) })
	c.tasks.Go(func() { clock.Every(c.ctx, c.cfg.Clock, UpkeepPause, c.recordZones) })
	c.startUpkeep(c.ctx, c.Nodes.own)
	c.startArchiveKeeper()
}

// Wait returns once the context has ended and the work has stopped.
func (c *Controller) Wait() { c.tasks.Wait() }

// Wake has the controller look again, since the sets or the leader may have changed.
func (c *Controller) Wake() { c.pulse.Fire() }

// OnBeat must be called once in each wire.Beat.
func (c *Controller) OnBeat() {
	c.Nodes.beats.Add(1)
	c.Wake()
	c.sendLedgers(true)
}

func (c *Controller) viewSets(s *RaftView) (views []sets.View, err error) {
	_, err = c.server.ViewAs(s, func(m *state.Machine) error {
		views = m.Sets()
		return nil
	})
	return views, err
}

func (c *Controller) unavailable(why string) error {
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "server %d %s", c.cfg.ID, why)
}
