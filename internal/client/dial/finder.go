// Package dial chooses a client's doors and connects to them.
//
// A client has an active connection, and may keep a standby to another door, so that it can fail over with no handshake. rank.go
// orders the doors, and plan.go says which to dial and when. Package holder judges whether a door has failed.
// See journal/standby-connections.md.
package dial

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/version"
)

// dialTimeout bounds connecting and the handshake together.
const dialTimeout = 10 * time.Second

// Config says where to look.
type Config struct {
	Addrs   []string
	Cluster string
	// Zone is as zone.Parse returns it.
	Zone string
	// Lease is the client's lease time, or 0 if it takes no leases.
	Lease time.Duration
	Access
	// NoDiscovery keeps to Addrs, and ServersOnly keeps away from gateways.
	NoDiscovery, ServersOnly bool
	Clock                    clock.Clock
	// Logger hears of doors that a running client cannot use. It may be nil.
	Logger *slog.Logger
	// Rand gives the order of the doors and all jitter, and is then the Finder's. It may be nil.
	Rand *rand.Rand
}

// Finder remembers a cluster's doors. It is safe for concurrent use.
type Finder struct {
	config        Config
	version       atomic.Uint32          // the highest that a door has told
	recoveryFloor atomic.Pointer[uint64] // the same, or nil
	ranAt         atomic.Int64           // a clock.Instant, or 0

	mu       sync.Mutex
	cluster  string
	founding uint64 // of the cluster, once a door has told it
	plan     planner

	// A network that drops only full packets passes a greeting and a renewal, so a client that stores nothing could keep its leases
	// by going from door to door. If a door falls silent soon after the last, greetings include a large probe until one passes.
	silenceAt clock.Instant // when the client last left a silent door, or 0
	doubtsMTU bool

	// These cover the dials since the last that succeeded.
	failed  failures
	foreign strangers

	// cutNotices has when each door last sent a notice that may not name all who are revoked.
	cutNotices map[string]clock.Instant
	// These are of the latest bulletin that the running client has asked for.
	bulletinAt   clock.Instant
	bulletinFrom string
	wokeAt       clock.Instant // from the latest pause, or 0

	obstacles failures
	warnedAt  map[string]clock.Instant // when each address's obstacle was logged
}

// NewFinder returns a Finder that knows only the configured addresses.
func NewFinder(config Config) *Finder {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.sessions, config.revoked = tls.NewLRUClientSessionCache(keptSessions), new(revocations)
	f := &Finder{config: config, cluster: config.Cluster, failed: failures{}, foreign: strangers{}, obstacles: failures{}, warnedAt: map[string]clock.Instant{}}
	f.cutNotices = map[string]clock.Instant{}
	random := cmp.Or(config.Rand, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	f.plan = planner{rand: random, dialing: map[string]int{}, greeting: map[string]int{}, nextDial: config.Clock.Now()}
	f.plan.directory = directory{given: config.Addrs, zone: config.Zone, discover: !config.NoDiscovery, serversOnly: config.ServersOnly,
		seed: random.Uint64(), history: map[string]history{}}
	return f
}

// locked runs work under the lock, and gives it the time.
func (f *Finder) locked(work func(now clock.Instant)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	work(f.config.Clock.Now())
}

// Cluster returns the cluster's id, once it is known.
func (f *Finder) Cluster() string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.cluster
}

// Version returns the cluster's version, as far as it is known.
func (f *Finder) Version() uint8 { return wire.ClusterVersion(f.version.Load()) }

// RecoveryFloor names the latest recovery that a door has told of. It is 0 if there was none, and nil if no door has said.
func (f *Finder) RecoveryFloor() *uint64 { return f.recoveryFloor.Load() }

func (f *Finder) hello(standby bool) *pb.Hello {
	f.mu.Lock()
	defer f.mu.Unlock()
	return &pb.Hello{Cluster: f.cluster, Founding: f.founding, Key: f.config.Key, Standby: standby, Version: version.Newest}
}

// Learn takes a later Welcome of a connection. Only the active door is believed about where the others are.
func (f *Finder) Learn(c *Conn, w *pb.Welcome, active bool) {
	f.config.revoked.learn(w.GetRevocations())
	f.locked(func(now clock.Instant) {
		if c.welcome = w; active {
			f.learn(w, now)
		} else {
			f.plan.ejectIfSlow(c, now)
		}
	})
}

func (f *Finder) learn(w *pb.Welcome, now clock.Instant) {
	f.cluster, f.founding = cmp.Or(f.cluster, w.Cluster), cmp.Or(w.Founding, f.founding)
	f.version.Store(max(f.version.Load(), w.Version))
	if known := f.RecoveryFloor(); known == nil || *known < w.GetRecoveryFloor() {
		f.recoveryFloor.Store(w.RecoveryFloor)
	}
	f.plan.learn(w, now)
	if slices.Contains(f.plan.listed, w.Self) { // any other does not know yet how many have fled to it
		f.plan.spread = 0
	}
	f.plan.spread = max(f.plan.spread, time.Duration(w.SpreadMs)*time.Millisecond, wire.MinSpread)
	if f.config.Dialer == nil { // a dial that loses its time to a slow name server may cost a lease
		for _, addr := range f.plan.serversOrGiven() {
			socket.Prepare(addr)
		}
	}
}

// Adopt says that a connection has become the active one.
func (f *Finder) Adopt(c *Conn) {
	f.locked(func(now clock.Instant) {
		f.learn(c.welcome, now)
		f.plan.moved(c, now)
	})
}

// Failure is a way in which a door fails.
type Failure uint8

// The failures.
const (
	Ended Failure = iota // or beaten by the standby before it was judged
	Silent
	// Stuck is a failure that no probe may show, so that only time can excuse it.
	Stuck
)

// Eject says that a connection's door has failed.
func (f *Finder) Eject(c *Conn, how Failure) {
	f.locked(func(now clock.Instant) {
		addr := f.plan.addrOf(c)
		switch f.plan.eject(addr, now); how {
		case Ended:
		case Silent:
			f.silenceAt = now
		case Stuck:
			f.plan.update(addr, func(h *history) { h.ejection, h.ejectedTo = longestEjection, now.Add(longestEjection) })
		}
	})
}

// Plan says what a client should do about its connections. A step that names an address must be given to Dial.
func (f *Finder) Plan(s State) (step Step) {
	f.locked(func(now clock.Instant) {
		step = f.plan.next(s, now)
		f.doubtsMTU = f.doubtsMTU || step.Urgent && s.ActiveSilent && f.silenceAt != 0 && now.Sub(f.silenceAt) < longestEjection
	})
	return step
}

// Dial returns a connection, or nil if this try has failed. An error means that no try can succeed, since the cluster refuses the
// key or has been replaced.
func (f *Finder) Dial(ctx context.Context, step Step) (conn *Conn, refusal error) {
	try := f.Begin(step)
	conn, err := f.open(ctx, step.Dial, step.standby, nil, func(trip time.Duration) bool { return try.Connected(trip, ctx.Err() != nil) })
	return conn, try.End(conn, err, ctx.Err() != nil)
}

var errNoAnswer, errAbandoned = fmt.Errorf("no answer within %v", dialTimeout), errors.New("the connection is not needed")

// open connects to one door and greets it, unless proceed says otherwise when it is told the round trip. note may be nil.
func (f *Finder) open(ctx context.Context, addr string, standby bool, note func(Progress), proceed func(trip time.Duration) bool) (c *Conn, err error) {
	clk := f.config.Clock
	patient, cancel := clock.WithTimeout(ctx, clk, dialTimeout)
	defer cancel()
	began := clk.Now()
	raw, stream, err := f.config.connect(patient, addr, note)
	if err == nil {
		// The kernel's measure leaves out a name's lookup, and any wait for this process to run.
		if !proceed(cmp.Or(socket.RoundTrip(raw), max(clk.Now().Sub(began), 1))) {
			_ = raw.Close()
			return nil, errAbandoned
		}
		waited := clk.Now()
		if err = f.askAgain(patient, addr); err != nil {
			_ = raw.Close()
		} else {
			began = began.Add(clk.Now().Sub(waited)) // that was no part of the handshake
			c, err = f.shakeHands(patient, addr, raw, stream, standby)
		}
	}
	switch {
	case err == nil:
		f.noteWelcome(c, began)
	case errors.Is(err, errNarrow):
		err = fmt.Errorf("%w: %w", errNoAnswer, err)
	case patient.Err() != nil && ctx.Err() == nil:
		err = errNoAnswer
	}
	return c, err
}

// openNow is open for a connection that is needed whatever its round trip.
func (f *Finder) openNow(ctx context.Context, addr string) (*Conn, error) {
	return f.open(ctx, addr, false, nil, func(trip time.Duration) bool {
		f.noteTrip(addr, trip)
		return true
	})
}

func (f *Finder) noteTrip(addr string, trip time.Duration) {
	f.locked(func(clock.Instant) { f.plan.timed(addr, trip) })
}

// ranked returns every address that the client may use, best first.
func (f *Finder) ranked() (addrs []string) {
	f.locked(func(now clock.Instant) { addrs = f.plan.inOrder(f.plan.rank(nil, nil, now)) })
	return addrs
}

// Known returns every address that the client may use, with the best first in each group.
func (f *Finder) Known() (servers, others []string) {
	addrs := f.ranked()
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, addr := range addrs {
		if f.plan.discover && slices.Contains(f.plan.servers, addr) {
			servers = append(servers, addr)
		} else {
			others = append(others, addr)
		}
	}
	return servers, others
}

// Next returns the best door apart from the one at this address, or that one if there is no other.
func (f *Finder) Next(addr string) string {
	for _, other := range f.ranked() {
		if other != addr {
			return other
		}
	}
	return addr
}
