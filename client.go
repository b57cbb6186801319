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
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/client/dial"
	"github.com/driftproof/driftproof/internal/client/driver"
	"github.com/driftproof/driftproof/internal/client/holder"
	"github.com/driftproof/driftproof/internal/client/identity"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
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

	side       *dial.Side   // for the payloads of large pages
	earlyPages atomic.Int32 // of all feeds; see maxEarlyPages
}

// Dial connects to a cluster. It tries each address once, so it fails at once if nothing listens
// there (ErrUnavailable), the key is wrong (ErrUnauthenticated), the key would leave this machine
// without TLS (ErrInvalid), or Config.Cluster names another cluster or the addresses leave it unclear
// which is meant (ErrWrongCluster). The context bounds only the call.
func Dial(ctx context.Context, config Config) (*Client, error) {
	clk, err := clock.FromContext(ctx)
	if err != nil {
		return nil, err
	}
	config, err = config.withDefaults()
	if err != nil {
		return nil, err
	}
	config.Logger = queued(config.Logger, clk)
	access, err := config.access()
	if err != nil {
		return nil, err
	}
	c := &Client{config: config, clock: clk, calls: make(chan struct{}, maxCalls), polls: make(chan struct{}, maxPolls), finder: dial.NewFinder(dial.Config{
		Addrs: config.Addrs, Cluster: config.Cluster, Zone: config.Zone, Access: access,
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
	c.core = c.driver.Core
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
