package driftproof

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/client/holder"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// SessionConfig sets up a session.
type SessionConfig struct {
	// Lease and Worker are as in Config, and default to the client's.
	Lease  time.Duration
	Worker string
	Hooks  Hooks

	dealt func(*Lease) // Work's stand-in for Hooks.Granted, which hears only of what its pool deals
}

// Session is one worker in the service's eyes. The client renews it, and one renewal extends all
// of its leases. If renewals stop for long enough the service ends it, for good: open another.
type Session struct {
	client       *Client
	core         *holder.Session
	hooks        Hooks
	dealt        func(*Lease)
	lease        time.Duration
	opened, done chan struct{}

	writable wake.GuardedSignal
	watched  map[*Lease]struct{} // the leases whose State someone waits on
}

// NewSession opens a session on the client's connection, waiting out an outage until ctx ends.
func (c *Client) NewSession(ctx context.Context, config SessionConfig) (*Session, error) {
	config.Lease, config.Worker = cmp.Or(config.Lease, c.config.Lease), cmp.Or(config.Worker, c.config.Worker)
	if err := checkSession(config.Lease, config.Worker); err != nil {
		return nil, err
	}
	c.lock()
	if err := c.refusal(); err != nil {
		c.unlock()
		return nil, err
	}
	s := c.open(config)
	c.unlock()
	if err := s.awaitOpen(ctx); err != nil {
		s.abandon()
		return nil, err
	}
	return s, nil
}

// open starts a session. The lock is held.
func (c *Client) open(config SessionConfig) *Session {
	var secret wire.Secret
	for secret == 0 {
		var b [8]byte
		_, _ = rand.Read(b[:]) // it never fails
		secret = wire.Secret(binary.LittleEndian.Uint64(b[:]))
	}
	s := &Session{client: c, lease: config.Lease, hooks: config.Hooks, dealt: config.dealt, opened: make(chan struct{}), done: make(chan struct{})}
	s.core = c.core.Open(secret, config.Lease, config.Worker, s)
	return s
}

func (s *Session) awaitOpen(ctx context.Context) error {
	select {
	case <-s.opened:
		return nil
	case <-s.done:
		return s.Err()
	case <-ctx.Done():
		s.client.lock()
		defer s.client.unlock()
		if why := s.core.Postponed(); why != nil {
			return fmt.Errorf("%w: %w", context.Cause(ctx), public(why))
		}
		return s.client.withObstacles(fmt.Errorf("the cluster has not yet opened a session: %w", context.Cause(ctx)))
	}
}

// Acquire queues for a shard, first come first served, and returns once it is granted. If this
// session holds the shard already, that is after it is released. The context bounds only the wait.
//
// Each of a session's first 128 calls for a shard has its own place in the queue. Further ones join it as those are served.
func (s *Session) Acquire(ctx context.Context, shard string) (*Lease, error) {
	return only(s.AcquireAll(ctx, shard))
}

func only(leases []*Lease, err error) (*Lease, error) {
	if err != nil {
		return nil, err
	}
	return leases[0], nil
}

// TryAcquire takes a shard that is free, or returns ErrBusy.
func (s *Session) TryAcquire(ctx context.Context, shard string) (*Lease, error) {
	leases, err := s.TryAcquireAll(ctx, shard)
	if err != nil {
		return nil, err
	}
	if leases[0] == nil {
		return nil, fmt.Errorf("cannot acquire %q: %w", shard, ErrBusy)
	}
	return leases[0], nil
}

// AcquireAll queues for many shards in one request, and returns their leases, in the same order,
// once it has them all. On an error it keeps none. Each is granted by itself, so two workers that
// want the same shards can each end up waiting for the other: give ctx a deadline, or use a pool.
func (s *Session) AcquireAll(ctx context.Context, shards ...string) ([]*Lease, error) {
	return s.acquireAll(ctx, shards, true)
}

// TryAcquireAll takes those of the shards that are free. It returns their leases in the same
// order, with nil for each that is held. On an error it keeps none.
func (s *Session) TryAcquireAll(ctx context.Context, shards ...string) ([]*Lease, error) {
	return s.acquireAll(ctx, shards, false)
}

// acquisition gathers the answers to one call of acquireAll.
type acquisition struct {
	leases  []*Lease
	missing int
	err     error
	done    chan struct{} // closed at the last answer or the first error
}

// wanted is one shard of an acquisition.
type wanted struct {
	*acquisition
	index int
}

func (w wanted) answer(l *Lease, err error) {
	w.leases[w.index] = l
	if w.missing--; w.err != nil {
		return
	}
	if !errors.Is(err, ErrBusy) {
		w.err = err
	}
	if w.missing == 0 || w.err != nil {
		close(w.done)
	}
}

func (s *Session) acquireAll(ctx context.Context, shards []string, wait bool) ([]*Lease, error) {
	if err := checkShards(shards); err != nil || len(shards) == 0 {
		return nil, err
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	a := &acquisition{leases: make([]*Lease, len(shards)), missing: len(shards), done: make(chan struct{})}
	wants := make([]*holder.Want, len(shards))
	s.client.lock()
	for i, shard := range shards {
		wants[i] = s.core.Acquire(shard, wait, wanted{a, i})
	}
	s.client.unlock()

	err := await(ctx, a.done)
	s.client.lock()
	defer s.client.unlock()
	if err = cmp.Or(public(a.err), s.client.withObstacles(err)); err == nil {
		return a.leases, nil
	}
	for i, l := range a.leases {
		if l != nil {
			l.core.Release()
		} else {
			wants[i].Cancel()
		}
	}
	return nil, err
}

func checkShards(shards []string) error {
	seen := make(map[string]bool, len(shards))
	for _, shard := range shards {
		if seen[shard] {
			return invalid(fmt.Errorf("the shard %q is named twice", shard))
		}
		seen[shard] = true
	}
	return checkNames(shards...)
}

var errWorkersSession = invalid(errors.New("the session of Work has no hook that could take these leases: use Acquire, or call Work for the other pool too"))

// Queue queues for shards and returns at once. Each ends in Hooks.Granted or Hooks.Refused.
func (s *Session) Queue(shards ...string) error {
	if s.dealt != nil {
		return errWorkersSession
	}
	if err := checkShards(shards); err != nil {
		return err
	}
	s.client.lock()
	defer s.client.unlock()
	if err := s.core.Refusal(); err != nil {
		return public(err)
	}
	for _, shard := range shards {
		s.core.Acquire(shard, true, nil)
	}
	return nil
}

// Join asks a pool for a share of its shards. They arrive through Hooks.Granted, perhaps before
// Join returns. If ctx ends first, the session may still join.
func (s *Session) Join(ctx context.Context, pool string) error {
	if s.dealt != nil {
		return errWorkersSession
	} else if s.hooks.Granted == nil {
		return invalid(errors.New("a session needs Hooks.Granted to join a pool; Client.Work needs no hooks"))
	}
	return s.changePool(ctx, pool, (*holder.Session).Join)
}

// Leave stops a pool from dealing to the session. The shards that it holds stay until they are released.
func (s *Session) Leave(ctx context.Context, pool string) error {
	return s.changePool(ctx, pool, (*holder.Session).Leave)
}

func (s *Session) changePool(ctx context.Context, pool string, change joinFunc) error {
	if err := checkNames(pool); err != nil {
		return err
	}
	var refusal error
	done := make(chan struct{})
	s.client.lock()
	change(s.core, pool, func(err error) {
		refusal = err
		s.client.hooks.add(func() { close(done) }) // after the hooks of the grants that came before
	})
	s.client.unlock()
	if err := await(ctx, done); err != nil {
		return err
	}
	return public(refusal)
}

// Close flushes and releases every lease, and ends the session, so that its shards are handed on
// at once. If ctx ends first, the session is ended without waiting for the flush. The outcomes of
// those appends are still reported.
func (s *Session) Close(ctx context.Context) error {
	s.client.lock()
	s.core.Close()
	s.client.unlock()
	err := await(ctx, s.done)
	if err != nil {
		s.abandon()
	}
	return err
}

func (s *Session) abandon() {
	s.client.lock()
	defer s.client.unlock()
	s.core.Abandon()
}

// Remaining returns how much longer, on this process's clock, the session's leases are held
// without another renewal. It is 0 while the session is suspended.
func (s *Session) Remaining() time.Duration {
	s.client.lock()
	defer s.client.unlock()
	return s.core.Remaining()
}

// Done is closed once the session has ended.
func (s *Session) Done() <-chan struct{} { return s.done }

// Err returns why the session ended, such as ErrClosed or ErrSessionEnded, or nil if it has not.
func (s *Session) Err() error {
	s.client.lock()
	defer s.client.unlock()
	return public(s.core.Err())
}

func (s *Session) leasesChanged() {
	for l := range s.watched {
		l.waits.changed.Fire()
	}
	s.watched = nil
}

// Hooks are told what happens in a session, so that its leases need no goroutine each. Any may be nil.
//
// The hooks of one Client run one at a time, in order, and never inside a call that the
// application makes. They hold up the connection, so they must not block. They may call TrySend,
// StartRelease, Queue, and the methods that only report.
type Hooks struct {
	// Granted is called once for each lease, before any other hook about it.
	Granted func(*Lease)
	// Recalled says that the pool wants the shard back. Finish up and call StartRelease, which
	// flushes first. If the hook is nil, watch Draining.
	Recalled func(*Lease)
	// Released says that the service has confirmed a release.
	Released func(*Lease)
	// Lost says that the service has ended the lease; its Err says why. The results of the
	// appends that were still unanswered follow.
	Lost func(*Lease)
	// Refused says that a shard given to Queue will not be granted. It gets a pool's name if that has been retired: then call Leave.
	Refused func(shard string, err error)
	// Appended is called once for each append that was given a number, in the order of its lease.
	Appended func(Result)
	// Writable says that TrySend is worth trying again, after ErrWindowFull or ErrSuspended.
	Writable func()
	// Suspended says that no renewal was confirmed in time, so no lease of the session is held.
	// Resumed says that they are held again, with the same tokens.
	Suspended, Resumed func()
	// Ended is called after Lost or Released for every lease. The error is Session.Err.
	Ended func(error)
}

// Result is the final outcome of an append.
type Result struct {
	Lease *Lease
	// Tag is what was given to TrySend, or else 0.
	Tag uint64
	// Seq is the number that the first of the Count events has, if they were stored.
	Seq   Seq
	Count int
	// Err is nil if the events were stored, or else an *AppendError.
	Err error
}

// host is the client as its driver sees it. It implements driver.Owner: it wakes those who wait, and queues hooks.
type host struct{ *Client }

func (h host) Stopping() {
	h.beginClosing()
	h.side.Close()
}

func (h host) NewLease(s *holder.Session) *holder.Lease {
	l := &Lease{session: s.Owner.(*Session)}
	l.core.Owner = l
	return &l.core
}

func (h host) Waiter(l *holder.Lease) any {
	switch w := l.Owner.(*Lease).waits; {
	case w != nil && len(w.flushes) > 0:
		return w.flushes[0]
	case w != nil && len(w.blocked) > 0:
		return w.blocked[0]
	}
	return nil
}

func (h host) Answered(a holder.Answer) {
	l := a.Lease.Owner.(*Lease)
	err := l.answered(a)
	if err == nil && h.config.OnWait != nil {
		h.noteWait(l.Shard(), int(a.Events), a.MadeAt)
	}
	if l.session.hooks.Appended != nil {
		h.hooks.queue = append(h.hooks.queue, hookCall{result: Result{Lease: l, Tag: a.Tag, Seq: Seq(a.Seq), Count: int(a.Count), Err: err}})
	}
}

func (h host) Happened(e holder.Event) {
	s := e.Session.Owner.(*Session)
	switch e.Kind {
	case holder.Opened:
		h.identity.Note(e.Session.ID(), 0)
		close(s.opened)
	case holder.Renewing:
		h.identity.Note(e.Session.ID(), e.Session.LastRenewal())
	case holder.Postponed:
		h.hooks.add(func() { h.config.Logger.Warn("driftproof: waiting for a session", "reason", e.Err) })
	case holder.Suspended:
		s.leasesChanged()
		h.hooks.add(s.hooks.Suspended)
	case holder.Resumed:
		s.leasesChanged()
		h.hooks.add(s.hooks.Resumed)
	case holder.Writable:
		s.writable.Fire()
		h.hooks.add(s.hooks.Writable)
	case holder.Ended:
		h.identity.Forget(e.Session.ID())
		h.hooks.add(func() {
			if s.hooks.Ended != nil {
				s.hooks.Ended(public(e.Err))
			}
			close(s.done)
		})
	case holder.Granted:
		l := e.Lease.Owner.(*Lease)
		if e.Want != nil && e.Want.Owner != nil {
			e.Want.Owner.(wanted).answer(l, nil)
		}
		if h.hooks.addFor(l, s.hooks.Granted); e.Want == nil {
			h.hooks.addFor(l, s.dealt)
		}
	case holder.Refused:
		if w, waited := e.Want.Owner.(wanted); waited {
			w.answer(nil, e.Err)
		} else if refused := s.hooks.Refused; refused != nil {
			h.hooks.add(func() { refused(e.Want.Shard, public(e.Err)) })
		}
	default:
		h.leaseEvent(e.Kind, e.Lease.Owner.(*Lease))
	}
}

func (h host) leaseEvent(kind holder.Kind, l *Lease) {
	hooks := &l.session.hooks
	if kind == holder.Recalled {
		l.drain(ErrRecalled)
		h.hooks.addFor(l, hooks.Recalled)
		return
	}
	l.phaseChanged()
	switch kind {
	case holder.Released:
		h.hooks.addFor(l, hooks.Released)
	case holder.Lost:
		h.hooks.addFor(l, hooks.Lost)
	}
}

// hookCall is one of three things, so that neither a grant nor an append costs a closure.
type hookCall struct {
	plain    func()
	forLease func(*Lease)
	result   Result
}

// hookQueue holds the hooks that are due. The goroutine that reads runs them before it reads on,
// so a slow hook pushes back on the connection.
type hookQueue struct {
	queue, spare []hookCall
	running      bool
}

func (q *hookQueue) add(hook func()) {
	if hook != nil {
		q.queue = append(q.queue, hookCall{plain: hook})
	}
}

func (q *hookQueue) addFor(l *Lease, hook func(*Lease)) {
	if hook != nil {
		q.queue = append(q.queue, hookCall{forLease: hook, result: Result{Lease: l}})
	}
}

func (h host) ClaimHooks() bool {
	q := &h.hooks
	if q.running || len(q.queue) == 0 {
		return false
	}
	q.running = true
	return true
}

func (h host) RunHooks() {
	q, mu := &h.hooks, &h.driver.Mu
	var left []hookCall // the one that runs, and those after it
	defer func() {
		if len(left) > 0 {
			go h.hookEndedGoroutine(left[1:]) // a panic must not wait for the lock, which it may hold
		}
	}()
	mu.Lock()
	for len(q.queue) > 0 {
		due := q.queue
		q.queue, q.spare = q.spare, nil
		mu.Unlock()
		for left = due; len(left) > 0; left = left[1:] {
			switch call := &left[0]; {
			case call.plain != nil:
				call.plain()
			case call.forLease != nil:
				call.forLease(call.result.Lease)
			default:
				call.result.Lease.session.hooks.Appended(call.result)
			}
		}
		clear(due)
		mu.Lock()
		q.spare = due[:0]
	}
	q.running = false
	mu.Unlock()
}

// hookEndedGoroutine fails the client after runtime.Goexit, since the goroutine may have been the one that reads from the door.
func (h host) hookEndedGoroutine(due []hookCall) {
	h.lock()
	defer h.unlock()
	h.hooks.queue, h.hooks.running = slices.Concat(due, h.hooks.queue), false
	h.core.Abort(errors.New("the client has failed, since a hook ended its goroutine"))
}
