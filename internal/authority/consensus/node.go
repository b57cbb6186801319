package consensus

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/metrics"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
	"github.com/driftproof/driftproof/internal/version"
)

// Node runs a Core. It is safe for concurrent use.
//
// There is no loop goroutine to pass inputs to: whichever goroutine has an input runs the Core under
// the mutex, and then sends the messages that its connections take without waiting. Only jobs change hands.
type Node struct {
	// Writes has the time that each write to the log took, with its sync and the record's.
	Writes metrics.Durations

	config Config
	disk   *Disk
	ctx    context.Context // ends when the node stops or fails
	cancel context.CancelFunc
	group  sync.WaitGroup
	stop   func() error // Stop's work, done once
	offers offers

	// The Core has one job of a kind out at a time, so sending on these never blocks.
	writes  chan *Write
	applies chan *Apply

	keepers sync.WaitGroup // the goroutines that use the record, which may hang

	ticks, maintenance, ackedChanged wake.Bell

	mu       sync.Mutex
	core     *Core
	err      error
	ticker   clock.Timer
	alarm    clock.Alarm // for Output.AdvanceIn
	armedAt  clock.Instant
	sleep    sleep
	remotes  map[uint64]*remote
	reads    []*readRound       // by round
	advanced wake.GuardedSignal // fires the next time that the Core has run

	// What runLocked leaves to unlockAndSend.
	unsent    []*sender
	nextWrite *Write
	nextApply *Apply
	// answersFirst says that the messages only tell of a commit, for which clients wait. They go when the Core next runs, as it does after the apply.
	answersFirst bool
}

type readRound struct {
	ReadResult
	done chan struct{}
}

var errStopped = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the server is stopping: ask another")

// Start opens the log, restores the snapshot, and registers the server's services on the network.
func Start(cfg Config) (*Node, error) {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	n := &Node{
		config: cfg, remotes: map[uint64]*remote{}, offers: offers{open: map[uint64]*offer{}},
		writes: make(chan *Write, 1), applies: make(chan *Apply, 1),
		ticks: wake.NewBell(), maintenance: wake.NewBell(), ackedChanged: wake.NewBell(),
	}
	var err error
	n.core, n.disk, err = Open(CoreConfig{
		ID: cfg.ID, Seeds: cfg.Seeds, FS: cfg.FS, Witness: cfg.Witness, Record: cfg.Record, RecordEnds: cfg.RecordEnds, Foundings: cfg.Foundings, Nonce: rand.Uint64() | 1,
		Proposer: cfg.App, Logger: cfg.Logger, Limits: cfg.Limits, Version: cfg.Net.Versions().Current,
	})
	if err != nil {
		return nil, err
	}
	n.disk.acked.post, n.disk.acked.await = n.ackedChanged.Ring, n.awaitAcked
	n.core.upgrading = true // until the first tick
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.stop = sync.OnceValue(n.shutDown)
	n.ticker = cfg.Clock.AfterFunc(TickEvery, n.ticks.Ring)
	n.alarm = clock.NewQuietAlarm(cfg.Clock, func() { n.run(func(clock.Instant) {}) })

	n.run(func(clock.Instant) {})
	select {
	case job := <-n.applies:
		n.apply(job)
	default:
	}
	if err := n.Err(); err != nil {
		return nil, errors.Join(err, n.Stop())
	}
	cfg.Net.Handle(transport.Raft, n.receiver(transport.Raft))
	cfg.Net.Handle(transport.RaftBulk, transport.Striped(n.receiver(transport.RaftBulk)))
	cfg.Blobs.Offer(snapshotKind, n.offerSnapshot)
	n.group.Go(func() { consume(n.ctx, n.ticks, n.tick) })
	n.group.Go(func() { consume(n.ctx, n.writes, n.write) })
	n.group.Go(func() { consume(n.ctx, n.applies, n.apply) })
	n.group.Go(func() { consume(n.ctx, n.maintenance, n.maintain) })
	n.group.Go(n.reread)
	n.keepRecord()
	return n, nil
}

func consume[T any](ctx context.Context, c <-chan T, f func(T)) {
	for ctx.Err() == nil {
		select {
		case v := <-c:
			f(v)
		case <-ctx.Done():
		}
	}
}

// run gives the Core inputs and sets its output going. It reports false if the node has stopped.
func (n *Node) run(input func(now clock.Instant)) bool {
	n.mu.Lock()
	defer n.unlockAndSend()
	n.advanced.Fire()
	return n.runLocked(input)
}

// unlockAndSend follows runLocked. Its order is that of urgency. Waking a thread takes as long as a message, so the messages go
// first. The goroutine that is woken last runs next on this thread, while any other waits for a second one.
func (n *Node) unlockAndSend() {
	var room [8]*sender
	senders, write, apply := room[:0], n.nextWrite, n.nextApply
	if !n.answersFirst {
		senders, n.unsent = append(senders, n.unsent...), n.unsent[:0]
	}
	n.nextWrite, n.nextApply = nil, nil
	n.mu.Unlock()
	for _, s := range senders {
		s.flush()
	}
	if apply != nil {
		n.applies <- apply
	}
	if write != nil {
		n.writes <- write
	}
}

func (n *Node) runLocked(input func(now clock.Instant)) bool {
	if n.ctx.Err() != nil {
		return false
	}
	now := n.config.Clock.Now()
	n.catchUp(now)
	input(now)
	out := n.core.Advance(now)
	if len(n.core.history.chain()) > 0 { // only a recovery gets here before the cluster has the version
		if err := n.config.Net.Versions().Learn(version.V5, n.config.Net.Versions().Program.Release); err != nil {
			out = Output{Err: err}
		}
	}
	n.shortenSleep(now)
	n.answersFirst = out.Apply != nil && len(n.unsent) == 0
	for i := range out.Messages {
		m := &out.Messages[i]
		if s := n.remote(m.To).queue(m); !slices.Contains(n.unsent, s) {
			n.unsent = append(n.unsent, s)
		}
		n.answersFirst = n.answersFirst && m.Kind == KindAppend && len(m.Entries) == 0
	}
	clear(out.Messages) // the array is reused, and its end would keep a burst's entries for good
	if out.AdvanceIn > 0 {
		n.alarm.Set(out.AdvanceIn)
	}
	n.nextWrite, n.nextApply = out.Write, out.Apply
	if job := out.Fetch; job != nil {
		n.group.Go(func() { n.fetch(job) })
	}
	for _, result := range out.Reads {
		for ; len(n.reads) > 0 && n.reads[0].Round <= result.Round; n.reads = n.reads[1:] {
			n.reads[0].ReadResult = result
			close(n.reads[0].done)
		}
	}
	if out.Err != nil {
		n.config.Logger.Error("consensus has stopped", "err", out.Err)
		n.err = out.Err
		n.cancel()
	}
	return true
}

func (n *Node) tick(struct{}) {
	n.run(func(now clock.Instant) {
		n.core.upgrading = n.config.Net.Versions().Known() < retiredSince
		n.core.Tick(now)
		n.updateRemotes()
		n.arm(now)
	})
}

func (n *Node) write(job *Write) {
	began := n.config.Clock.Now()
	err := n.disk.Write(job)
	n.Writes.Observe(n.config.Clock.Now().Sub(began), 1)
	n.run(func(clock.Instant) { n.core.Written(job, err) })
	if n.disk.NeedsMaintenance() {
		n.maintenance.Ring()
	}
}

func (n *Node) apply(job *Apply) {
	err := n.disk.Apply(job, n.config.App)
	n.run(func(clock.Instant) { n.core.Applied(job, err) })
}

func (n *Node) maintain(struct{}) {
	if err := n.disk.Maintain(); err != nil {
		n.config.Logger.Debug("could not prepare a log file", "err", err)
		_ = clock.Sleep(n.ctx, n.config.Clock, fullPause)
	}
}

// reportDamage follows a failed read of the disk.
func (n *Node) reportDamage() {
	if damage := n.disk.Damage(); len(damage) > 0 {
		n.run(func(clock.Instant) { n.core.Damaged(damage) })
	}
}

// await calls try, under the mutex, whenever the Core has run, until it is done or fails.
func (n *Node) await(ctx context.Context, try func() (done bool, err error)) error {
	for {
		var done bool
		var err error
		n.mu.Lock()
		running := n.runLocked(func(clock.Instant) { done, err = try() })
		advanced := n.advanced.Wait()
		n.unlockAndSend()
		if !running {
			return errStopped
		}
		if done || err != nil {
			return err
		}
		select {
		case <-advanced:
		case <-n.ctx.Done():
		case <-ctx.Done():
			return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "not finished yet, and may still happen: %v", context.Cause(ctx))
		}
	}
}

// refusalTimeout is how long a refusal must hold before it is given, so that a member's hiccup or
// restart does not fail an operator's command.
const refusalTimeout = 2 * time.Second

// awaitRetrying is like await, but tries on for a while if it is refused.
func (n *Node) awaitRetrying(ctx context.Context, try func() (done bool, err error)) error {
	began := never
	return n.await(ctx, func() (bool, error) {
		if began == never {
			began = n.core.time.age
		}
		done, err := try()
		if pb.CodeOf(err) == pb.Code_CODE_REFUSED && n.core.time.since(began) < refusalTimeout {
			return false, nil
		}
		return done, err
	})
}

// Wake has App.Propose called as soon as this server can propose, at best before it returns.
func (n *Node) Wake() { n.run(func(clock.Instant) { n.core.Wake() }) }

// ReadIndex returns an index that is at least that of every entry committed before the call. A
// read is linearizable once that entry is applied. It fails at once while the server is unsure or
// knows no leader.
func (n *Node) ReadIndex(ctx context.Context) (uint64, error) {
	var r *readRound
	if !n.run(func(clock.Instant) {
		if round := n.core.Read(); len(n.reads) == 0 || n.reads[len(n.reads)-1].Round != round {
			n.reads = append(n.reads, &readRound{ReadResult{Round: round}, make(chan struct{})})
		}
		r = n.reads[len(n.reads)-1]
	}) {
		return 0, errStopped
	}
	select {
	case <-r.done:
		return r.Index, r.Err
	case <-n.ctx.Done():
		return 0, errStopped
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// SaveSnapshot stores the state after an applied entry, so that the log before it may go. If a
// snapshot from a peer has overtaken it, what write writes is thrown away.
func (n *Node) SaveSnapshot(index uint64, write func(io.Writer) error) error {
	// A leader may have applied an entry that its own log lacks.
	if err := n.await(n.ctx, func() (bool, error) { return n.core.settled >= index, nil }); err != nil {
		return err
	}
	n.mu.Lock()
	if n.ctx.Err() != nil {
		n.mu.Unlock()
		return errStopped
	}
	snap, wanted := n.core.DescribeSnapshot(index)
	n.group.Add(1)
	n.mu.Unlock()
	defer n.group.Done()
	if !wanted {
		return write(io.Discard)
	}
	if err := n.disk.SaveSnapshot(snap, write); err != nil {
		return err
	}
	n.run(func(clock.Instant) { n.core.SnapshotSaved(index) })
	return nil
}

// Status describes the server.
func (n *Node) Status() Status {
	n.mu.Lock()
	defer n.mu.Unlock()
	s := n.core.Status()
	s.Problem = cmp.Or(n.config.Net.Problem(), s.Problem)
	return s
}

// AddMember returns once m is a member. It starts as a learner, and becomes a voter by itself when
// it has caught up. Only the leader can do this.
func (n *Node) AddMember(ctx context.Context, m *pb.Member) error {
	return n.await(ctx, func() (bool, error) { return n.core.AddMember(m) })
}

// RemoveMember returns once a server is no member, and the others can do without it through any
// crash. Only the leader can do this. If it removes itself, ask its successor again.
func (n *Node) RemoveMember(ctx context.Context, id uint64) error {
	return n.awaitRetrying(ctx, func() (bool, error) { return n.core.RemoveMember(id) })
}

// Transfer returns once a member leads. Only the leader can do this.
func (n *Node) Transfer(ctx context.Context, id uint64) error {
	for range handoverTries {
		if err := n.awaitRetrying(ctx, func() (bool, error) { return true, n.core.Transfer(id) }); err != nil {
			return err
		}
		var leader uint64
		if err := n.await(ctx, func() (ended bool, _ error) {
			leader, ended = n.core.TransferEnded()
			return ended, nil
		}); err != nil || leader == id {
			return err
		}
		if leader != n.config.ID {
			return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "server %d has not taken over yet: try again", id)
		}
	}
	return pb.Errorf(pb.Code_CODE_REFUSED, "server %d did not take over in %d tries, so server %d still leads: see `driftproof status`", id, handoverTries, n.config.ID)
}

// Vouch makes the server trust its disk on the operator's word. If the disk lacks entries that the
// server once acknowledged, they may be lost and their numbers used again, in a new epoch.
func (n *Node) Vouch(asked *pb.Recovery) error {
	return n.awaitRetrying(n.ctx, func() (bool, error) {
		switch c := n.core; {
		case c.sure() && c.Vouched() == nil || !c.writer.stuck(c) && !c.recovery.vouch.isLate(c):
			err := c.Vouch(asked)
			return c.sure(), err
		case c.trust.pending || c.Vouched() != nil:
			return false, cmp.Or(c.Vouch(asked), error(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the vouch takes effect later: %s", c.problem())))
		default:
			return false, pb.Errorf(pb.Code_CODE_REFUSED, "server %d cannot record a vouch: %s", c.id, c.problem())
		}
	})
}

// Vouched returns what a vouch that has yet to lead to an epoch asks of it, or nil.
func (n *Node) Vouched() *pb.Recovery {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.core.Vouched()
}

// Stop hands leadership over, ends the node's goroutines and closes its files. It waits for calls
// of the App to return. Call it after a failure too.
func (n *Node) Stop() error { return n.stop() }

func (n *Node) shutDown() error {
	var wait bool
	n.run(func(clock.Instant) { wait = n.core.Retire() })
	_ = n.await(n.ctx, func() (bool, error) {
		_, ended := n.core.TransferEnded()
		return ended || !wait, nil
	})
	n.mu.Lock()
	n.cancel()
	n.ticker.Stop()
	n.alarm.Close()
	n.mu.Unlock()
	n.group.Wait()
	n.offers.close()
	n.closeRecord()
	return n.disk.closeLog()
}

// Done is closed once the node has stopped or failed.
func (n *Node) Done() <-chan struct{} { return n.ctx.Done() }

// Err returns why the node failed, or nil.
func (n *Node) Err() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.err
}
