// Package driftproof is the Go client of Driftproof: fenced leases on shards, and appends that are
// stored once and in order, even when a shard changes owner.
//
// [Dial] connects. [Client.Work] runs a handler for each shard that a pool deals to this worker,
// and [Client.Acquire] takes one shard by name. Either gives a [Lease], under which
// [Lease.Append] stores events and returns their number. [Client.Read] and [Client.Feed] read
// them back.
//
// The client renews, retries, resends and changes server by itself. An error from an append is
// final, and matches either [ErrNotStored] or [ErrOutcomeUnknown].
//
// A process with too many leases for a goroutine each uses [Client.NewSession] with [Hooks].
//
// Every type is safe for concurrent use.
package driftproof

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/client/dial"
	"github.com/driftproof/driftproof/internal/client/driver"
	"github.com/driftproof/driftproof/internal/client/holder"
	"github.com/driftproof/driftproof/internal/client/identity"
	"github.com/driftproof/driftproof/internal/client/turnstile"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/logqueue"
	"golang.org/x/sync/errgroup"
)

const (
	// maxCalls is how many reads and operator's calls are sent at a time. Long polls are counted apart,
	// so that any number of follows leaves room for other calls. Together they fit what a door takes.
	maxCalls, maxPolls = 16384, 98304
)

// Client is one connection to a cluster. It moves to another door by itself when that one fails,
// and its sessions, leases, appends and reads go on.
type Client struct {
	config Config
	clock  clock.Clock
	finder *dial.Finder
	// These hold a value for each call that is under way.
	calls, polls chan struct{}
	// lossListing is the Loss.Listing of the last FindLoss.
	lossListing atomic.Uint64

	// closing ends when Shutdown begins.
	closing      context.Context
	beginClosing context.CancelFunc
	workers      sync.WaitGroup // the calls of Work

	// The driver's lock guards the core, and the changing fields of this client and its sessions and leases.
	driver *driver.Driver
	core   *holder.Core
	hooks  hookQueue
	// session is the default one, or nil.
	session *Session
	// identity is nil unless Config.IdentityDir is in use.
	identity *identity.File
	// producers are those with unconfirmed events.
	producers map[*Producer]struct{}
	// sealed says that a close has stopped waiting for the handlers, so producers take no more events.
	sealed     bool
	unreported unreported

	turns      *turnstile.Turnstile
	side       *dial.Side   // for the payloads of large pages
	earlyPages atomic.Int32 // of all feeds; see maxEarlyPages
}

// Dial connects to a cluster. It tries each address once, so it fails at once if nothing listens
// there (ErrUnavailable), the key is wrong (ErrUnauthenticated), the key would leave this machine
// without TLS (ErrInvalid), or Config.Cluster names another cluster or the addresses leave it unclear
// which is meant (ErrWrongCluster). With TLS it waits for doors that are crowded, and to hear which
// certificates are revoked. The context bounds only the call.
func Dial(ctx context.Context, config Config) (*Client, error) {
	clk, err := clock.FromContext(ctx)
	if err != nil {
		return nil, err
	}
	config, err = config.withDefaults()
	if err != nil {
		return nil, err
	}
	config.Logger = logqueue.Logger(config.Logger, clk)
	access, err := config.access()
	if err != nil {
		return nil, err
	}
	c := &Client{config: config, clock: clk, calls: make(chan struct{}, maxCalls), polls: make(chan struct{}, maxPolls), finder: dial.NewFinder(dial.Config{
		Addrs: config.Addrs, Cluster: config.Cluster, Zone: config.Zone, Lease: config.Lease, Access: access,
		NoDiscovery: config.NoDiscovery, ServersOnly: config.LocalReads, Clock: clk, Logger: config.Logger,
	})}
	conn, err := c.finder.First(ctx)
	if err != nil {
		return nil, public(err)
	}
	c.side, c.producers, c.unreported.failures = dial.NewSide(c.finder), map[*Producer]struct{}{}, map[*report]error{}
	c.unreported.repeating = map[*report]string{}
	c.closing, c.beginClosing = context.WithCancel(context.Background())
	c.driver = driver.New(driver.Config{Clock: clk, Finder: c.finder, DialDatagrams: config.datagramDialer(), Logger: config.Logger}, host{c})
	c.core, c.turns = c.driver.Core, turnstile.New(&c.driver.Mu)
	c.driver.Start(conn)
	c.takeOver(ctx)
	return c, nil
}

func (c *Client) lock()   { c.driver.Lock() }
func (c *Client) unlock() { c.driver.Unlock() }

// Cluster returns the cluster's id.
func (c *Client) Cluster() string { return c.finder.Cluster() }

// Door returns the address that the client is connected to, or "" while it has no connection.
func (c *Client) Door() string {
	c.lock()
	defer c.unlock()
	return c.driver.Door()
}

// Session returns the default session. It opens one if there is none yet, or the last has ended.
func (c *Client) Session(ctx context.Context) (*Session, error) {
	c.lock()
	s, err := c.session, c.refusal()
	if err == nil && (s == nil || s.core.Refusal() != nil) {
		s = c.open(SessionConfig{Lease: c.config.Lease, Worker: c.config.Worker})
		c.session = s
	}
	c.unlock()
	if err == nil {
		err = s.awaitOpen(ctx)
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

// refusal says why the client starts nothing new. The lock is held.
func (c *Client) refusal() error {
	if err := c.core.Err(); err != nil {
		return public(err)
	}
	if c.closing.Err() != nil {
		return ErrClosed
	}
	return nil
}

// call sends a request, which the server may hold for waitMs, until it has a reply or ctx ends.
func (c *Client) call(ctx context.Context, r *pb.Request, waitMs uint32) (*pb.Response, error) {
	return c.callFor(ctx, r, waitMs, nil)
}

// callFor is call for a request that may begin a push, which takes the replies after the first.
func (c *Client) callFor(ctx context.Context, r *pb.Request, waitMs uint32, p *push) (*pb.Response, error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	places := c.calls
	if waitMs > 0 {
		places = c.polls
	}
	select {
	case places <- struct{}{}:
		defer func() { <-places }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	r.Local = c.config.LocalReads && (r.GetRead() != nil || r.GetFeed() != nil || r.GetConfirmPage() != 0 || r.GetDescribe() != nil || r.GetListShards() != nil)
	var reply *pb.Response
	var err error
	done := make(chan struct{})
	c.lock()
	call := c.core.Call(r, millis(waitMs), func(r *pb.Response, e error) {
		if reply.GetPushed() > 0 {
			p.add(r, c.clock.Now())
			return
		}
		reply, err = r, e
		close(done)
	})
	if p != nil {
		p.call = call
	}
	c.unlock()
	if await(ctx, done) == nil {
		return reply, public(err)
	}

	c.lock()
	defer c.unlock()
	c.core.Withdraw(call)
	switch {
	case call.LastRefusal() != nil:
		return nil, fmt.Errorf("%w: %w", context.Cause(ctx), public(call.LastRefusal()))
	case c.driver.Searching() != "":
		return nil, c.withObstacles(fmt.Errorf("%w: %w: %s", context.Cause(ctx), ErrUnavailable, c.driver.Searching()))
	}
	return nil, context.Cause(ctx)
}

// withObstacles adds to the error of a wait what keeps the client from the other doors, such as a
// certificate that fails its check. The lock is held.
func (c *Client) withObstacles(err error) error {
	if err == nil || c.driver.Searching() == "" {
		return err
	}
	if obstacles := c.finder.Obstacles(); obstacles != "" {
		return fmt.Errorf("%w (%s)", err, obstacles)
	}
	return err
}

// await waits for done, which wins if the context has ended too.
func await(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
	case <-ctx.Done():
		if !isClosed(done) {
			return context.Cause(ctx)
		}
	}
	return nil
}

func isClosed(ch <-chan struct{}) bool {
	select {
	case <-ch:
		return true
	default:
		return false
	}
}

const (
	// Dial waits this long for the service to hear of a takeover, so that no acquire after it finds the shards busy.
	takeoverWait = 2 * time.Second
	// The pause between two looks at a predecessor that may still be dying is this, or a quarter of the time so far.
	leastLookPause = 100 * time.Millisecond
)

// IdentityFile returns the client's locked file in Config.IdentityDir, or nil if it has none. Do not close it or write to it.
// Give it to a child program that acts on the client's leases, in exec.Cmd.ExtraFiles. They are then not taken over while that child lives.
func (c *Client) IdentityFile() *os.File { return c.identity.Locked() }

// takeOver gives a new client its identity, and ends the sessions of those that have died.
func (c *Client) takeOver(ctx context.Context) {
	if c.config.IdentityDir == "" {
		return
	}
	own, err := identity.Create(c.config.IdentityDir, c.Cluster())
	if err != nil {
		c.config.Logger.Warn("driftproof: the identity folder cannot be used, so a crash will cost a lease time", "folder", c.config.IdentityDir, "error", err)
		return
	}
	c.lock()
	c.identity = own
	c.unlock()
	waiting, looked := clock.WithTimeout(ctx, c.clock, takeoverWait)
	go func() {
		watch, began := own.Watch(), c.clock.Now()
		c.endDead(watch)
		looked()
		for !watch.Over() && clock.Sleep(c.closing, c.clock, max(c.clock.Now().Sub(began)/4, leastLookPause)) == nil {
			c.endDead(watch)
		}
	}()
	<-waiting.Done()
}

// endDead ends all the sessions together, so that none is dealt the shards of another.
func (c *Client) endDead(watch *identity.Watch) {
	var files errgroup.Group
	for _, dead := range watch.Look(c.clock.Wall()) {
		var closes errgroup.Group
		for _, r := range dead.Closes {
			closes.Go(func() error {
				_, err := c.call(c.closing, &pb.Request{Body: &pb.Request_CloseSession{CloseSession: r}}, 0)
				return err
			})
		}
		files.Go(func() error {
			err := closes.Wait()
			if errors.Is(err, ErrDenied) || c.closing.Err() != nil { // a client with the right key may follow
				return nil
			}
			_ = os.Remove(dead.Path) // another client may have done so
			return err
		})
	}
	if err := files.Wait(); err != nil {
		c.config.Logger.Warn("driftproof: a dead worker's session was not ended, so its shards wait for its lease to run out", "error", err)
	}
}

// Shutdown hands every shard on and disconnects. It drains each call of Work and waits for its handlers. From then on
// leases and producers refuse events, and it flushes those that they have taken and closes every session. If ctx has a deadline,
// the handlers do not get the last tenth of the time, or the last second if that is less. If ctx ends first it disconnects at once,
// and events that were unanswered fail with ErrOutcomeUnknown. Do not call it from a handler.
//
// It fails unless every event that was still on its way is stored. It also returns any earlier failure of a producer,
// or of appends under a lease that was acquired by name, if no call or hook has reported it. And it returns ErrConflict
// if a producer has stopped among its repeats, which the inbox then cannot compare.
func (c *Client) Shutdown(ctx context.Context) error {
	var limit time.Duration
	if deadline, ok := ctx.Deadline(); ok {
		limit = deadline.Sub(clock.Steady(c.clock).Wall())
	}
	return c.shutdown(ctx, limit)
}

// Close is Shutdown with 4.5 s for the handlers. It waits for as long as events are being stored, and gives up once none has been for 5 s.
func (c *Client) Close() error {
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	go c.giveUpIfStalled(ctx, cancel)
	return c.shutdown(ctx, driver.CloseTimeout)
}

func (c *Client) giveUpIfStalled(ctx context.Context, cancel context.CancelCauseFunc) {
	storingAt := func() clock.Instant {
		c.lock()
		defer c.unlock()
		return c.core.StoringAt()
	}
	limit, before := c.clock.AfterFunc(driver.CloseTimeout, func() { cancel(context.DeadlineExceeded) }), storingAt()
	defer limit.Stop()
	clock.Every(ctx, c.clock, driver.CloseTimeout/50, func() {
		if at := storingAt(); at != before {
			before = at
			limit.Reset(driver.CloseTimeout)
		}
	})
}

// shutdown keeps a part of the limit, unless that is 0, for closing the sessions. A slow handler thus costs no other lease its release.
func (c *Client) shutdown(ctx context.Context, limit time.Duration) error {
	draining := ctx
	if limit > 0 {
		var cancel context.CancelFunc
		draining, cancel = clock.WithTimeout(ctx, c.clock, limit-min(limit/10, time.Second))
		defer cancel()
	}
	c.lock()
	c.beginClosing()
	c.unreported.closing = true
	c.unreported.closers++
	c.unlock()
	drained := make(chan struct{})
	go func() {
		c.workers.Wait()
		close(drained)
	}()
	err := await(draining, drained)

	c.lock()
	c.sealed = true
	sessions, producers := c.core.Sessions(), slices.Collect(maps.Keys(c.producers))
	for _, s := range sessions {
		s.Close()
	}
	c.unlock()
	for _, s := range sessions {
		err = cmp.Or(err, s.Owner.(*Session).Close(ctx))
	}
	if err == nil {
		err = c.awaitSettled(ctx)
	}
	if err != nil {
		err = fmt.Errorf("closed before every shard was handed on: %w", err)
	}
	for _, p := range producers {
		if _, failed := p.Flush(ctx); failed != nil {
			c.lock()
			c.unreported.note(&p.report, failed) // which says why the wait has ended
			c.unlock()
		}
	}

	defer c.identity.Close()
	c.lock()
	defer c.unlock()
	c.driver.Abort(ErrClosed)
	return errors.Join(err, c.unreported.take())
}

// awaitSettled waits for the outcomes of appends under leases that were lost.
func (c *Client) awaitSettled(ctx context.Context) error {
	c.lock()
	settling := c.core.Settling()
	c.unlock()
	for _, l := range settling {
		if _, err := l.Owner.(*Lease).Flush(ctx); err != nil && ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}

// unreported keeps, for a close to return, the failures of events that leases and producers had taken. The client's lock guards it.
type unreported struct {
	closing  bool // from then on it keeps even those that a call returns too
	closers  int  // that are waiting
	failures map[*report]error
	// repeating has the ids of the producers that have sent repeats which the inbox has yet to compare.
	repeating map[*report]string
}

// A report belongs to one lease or producer.
type report struct{ made bool }

func (u *unreported) note(of *report, failure error) {
	if (u.closing || !of.made) && u.failures[of] == nil {
		u.failures[of] = failure
	}
}

// told notes that the program has heard that the lease or producer has failed.
func (u *unreported) told(of *report) {
	if of.made = true; !u.closing {
		delete(u.failures, of)
	}
}

func (u *unreported) noteRepeats(of *report, producer string, uncompared bool) {
	if delete(u.repeating, of); uncompared {
		u.repeating[of] = producer
	}
}

// take returns one of the failures to a closer. It forgets them all once no other is waiting.
func (u *unreported) take() error {
	if u.closers--; u.closers == 0 {
		defer clear(u.failures)
		defer clear(u.repeating)
	}
	for _, failure := range u.failures {
		if others := len(u.failures) - 1; others > 0 {
			return fmt.Errorf("%w (other leases and producers whose events have failed too: %d)", failure, others)
		}
		return failure
	}
	for _, producer := range u.repeating {
		return uncompared(producer)
	}
	return nil
}
