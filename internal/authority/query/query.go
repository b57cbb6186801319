// Package query answers a server's readers: reads of a stream, pages of the feed, and long polls. It takes names,
// bounds and keys from the state machine, and events from storage nodes. All its work runs in turns, which leave cores for appends.
package query

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/turns"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// Server is what readers need of the server that answers them.
type Server interface {
	// View runs f on the state machine if that is fit to answer from, and returns its log index. Every append waits for f.
	View(f func(*state.Machine) error) (uint64, error)
	// Peek is View for a query that has already passed one.
	Peek(f func(*state.Machine))
	// Barrier returns once the state machine has everything that was confirmed before the call.
	Barrier(context.Context) error
	// KeepingUp reports whether a barrier has passed lately, and Sure whether the server knows that its disk is current.
	KeepingUp() bool
	Sure() bool
	// UnderLeader ends when the server's leader changes.
	UnderLeader() context.Context
}

// Nodes are the storage nodes that have the events.
type Nodes interface {
	// Ask puts a question to a set's nodes until one is able to answer. With local, the server's own node, if it holds the set, is the only one.
	Ask(ctx context.Context, s Source, local bool, question func(storage.History) error) error
	// AnswersItself reports whether Ask would begin with the server's own node.
	AnswersItself(s Source, local bool) bool
	// AwaitOwn waits for that node to reach a source. Call it before taking a turn.
	AwaitOwn(context.Context, Source)
}

// Config sets up a server's readers.
type Config struct {
	Cluster string
	ID      uint64
	Clock   clock.Clock
	Cores   int
}

// Readers is what the queries at one server share.
type Readers struct {
	// Apply tells these of each entry.
	Tailers  Tailers
	Watchers Watchers

	cfg    Config
	server Server
	nodes  Nodes
	grew   wake.Signal

	reading *turns.Scheduler[flow] // gives a turn to each read that is working, not waiting
	// queues has one for each set that the server asks others for, so that a set which is down holds up only its own readers.
	queues [severalSets + 1]atomic.Pointer[turns.Scheduler[flow]]

	doubts  atomic.Uint64 // see confirm
	feeds   atomic.Int64  // being answered
	memory  atomic.Pointer[memory]
	ahead   pagesAhead
	early   earlyPages
	pushed  pushedStreams
	inboxes inboxNotes
	usages  usages
}

// New returns the readers of a server. Run ServeFollowers too.
func New(cfg Config, server Server, nodes Nodes) *Readers {
	r := &Readers{cfg: cfg, server: server, nodes: nodes, reading: turns.New[flow](cfg.Clock, TurnsAtOnce(cfg.Cores))}
	r.Tailers.followed, r.Tailers.queued = map[wire.ShardID]*followed{}, wake.NewBell()
	return r
}

// Grew tells the feeds that a set has new verdicts.
func (r *Readers) Grew() { r.grew.Fire() }

// WakeAll makes every query that waits look again, after the state machine has been replaced.
func (r *Readers) WakeAll() {
	r.Tailers.wakeAll()
	r.Watchers.wakeAll()
	r.grew.Fire()
}

// Feeds returns how many requests for a page of the feed are unanswered.
func (r *Readers) Feeds() int { return int(r.feeds.Load()) }

// Call is one query being answered.
type Call struct {
	*Readers
	ctx         context.Context // ends when the door withdraws the query, or its connection ends
	key, caller uint64
	door        *wire.Outbox
	push        *Push
	ofGroup     string // set once the key has been found good for it
	class       turns.Class
	pageBytes   int
	packed      bool // a page of the feed is to be compressed
	subjects    bool // and keeps its subjects
	refs        bool // and may leave its payloads on the storage nodes
	isEarly     bool // and will be confirmed
	continues   bool // the page before came from this server
	local       bool // only this server's own copy of a set may answer
	// admitting is nil unless the query needs other nodes. See admittedTo.
	admitting *turns.Scheduler[flow]
}

// Call sets up a door's query.
func (r *Readers) Call(ctx context.Context, door *wire.Outbox, req *pb.Request, push *Push) Call {
	return Call{Readers: r, ctx: ctx, key: req.GetKeyId(), caller: req.GetCaller(), door: door, push: push, local: req.GetLocal(), packed: req.GetPacked(), refs: req.GetPayloadRefs(),
		subjects: req.GetPackedSubjects(), isEarly: req.GetEarly(), continues: req.GetPreferServer() == r.cfg.ID,
		pageBytes: int(min(cmp.Or(req.GetPageBytes(), PageBytes), PageBytes))}
}

func (r *Readers) unavailable(why string) error {
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "server %d %s", r.cfg.ID, why)
}
