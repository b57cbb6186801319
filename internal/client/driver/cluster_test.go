package driver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof/internal/client/dial"
	"github.com/driftproof/driftproof/internal/client/holder"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/version"
)

const lease = 10 * time.Second

type condition int

const (
	well        condition = iota
	killed                // and no longer listed
	unreachable           // it takes no connection, and answers nothing
	paused                // it takes connections
	cutOff                // from the leader, which it learns as a real door does
	leaderless
	stuck // it claims a leader, and answers only probes
	foreign
)

type door struct {
	condition
	since time.Time
	trip  time.Duration // of the network
	lag   time.Duration // of answers, beyond that
	zone  string
	slow  bool
	// closed has new sessions wait.
	closed bool
	// full says that it takes no standbys, and saysFull that its Welcome tells so.
	full, saysFull bool
}

func (d door) missed(beats time.Duration) bool {
	return d.condition == cutOff && time.Since(d.since) >= beats*wire.Beat
}

func (d door) health() wire.Probed {
	return wire.Probed{HasLeader: d.condition != leaderless && !d.missed(5), LeaderIsLate: d.missed(3)}
}

// cluster plays doors in virtual time, for one client that shares nothing with any other.
type cluster struct {
	*testing.T
	gateways, servers []string
	config            dial.Config
	spread            time.Duration
	client            *Driver
	held              *holder.Lease
	longest           time.Duration // wait of the appends of a stream

	mu                sync.Mutex
	changed           *sync.Cond
	doors             map[string]*door
	conns             map[*wire.Outbox]string
	version           uint32 // of the cluster, or 0 for the newest
	dials, handshakes int
	standbys          int // of all handshakes so far, those that were for one
}

// repeat runs a test several times, since each client ranks the doors and draws its jitter at random.
func repeat(t *testing.T, times, gateways, servers int, test func(*cluster)) {
	t.Helper()
	for range times {
		synctest.Test(t, func(t *testing.T) {
			c := &cluster{T: t, doors: map[string]*door{}, conns: map[*wire.Outbox]string{}}
			c.changed = sync.NewCond(&c.mu)
			c.gateways, c.servers = c.add("g", gateways), c.add("s", servers)
			c.config = dial.Config{Addrs: c.servers[:1], Access: dial.Access{Dialer: c.dial}, Clock: clock.System{}}
			defer c.close()
			test(c)
		})
	}
}

func (c *cluster) add(prefix string, n int) (addrs []string) {
	for i := range n {
		addrs = append(addrs, fmt.Sprintf("%s%d:1", prefix, i))
		c.doors[addrs[i]] = &door{}
	}
	return addrs
}

func (c *cluster) all() []string { return slices.Concat(c.gateways, c.servers) }

func (c *cluster) close() {
	if c.client != nil {
		c.client.Lock()
		c.client.Abort(holder.ErrClosed)
		c.client.Unlock()
	}
	c.change(func(d *door) { d.condition = killed }, c.all()...)
	time.Sleep(time.Minute)
}

// change also has each door tell its clients how things stand.
func (c *cluster) change(how func(*door), addrs ...string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, addr := range addrs {
		how(c.doors[addr])
	}
	for out, addr := range c.conns {
		if is := c.doors[addr].condition; is == killed || is == foreign {
			out.Close()
		} else if is == well {
			out.SendMessage(wire.TypeWelcome, c.welcome(addr))
		}
	}
	c.changed.Broadcast()
}

func (c *cluster) set(to condition, addrs ...string) {
	c.change(func(d *door) { d.condition, d.since = to, time.Now() }, addrs...)
}

func (c *cluster) welcome(self string) *pb.Welcome {
	w := &pb.Welcome{Cluster: "c", Self: self, Servers: c.servers, SpreadMs: uint32(c.spread.Milliseconds()), Zones: map[string]string{},
		NoStandbys: c.doors[self].saysFull, Version: cmp.Or(c.version, version.Newest)}
	for _, addr := range c.gateways {
		if d := c.doors[addr]; d.condition != killed {
			w.Doors, w.Zones[addr] = append(w.Doors, addr), d.zone
			if d.slow {
				w.Slow = append(w.Slow, addr)
			}
		}
	}
	if len(w.Doors) == 0 {
		w.Doors = c.servers
	}
	return w
}

// await returns a door's state once it is in none of these conditions, or ctx has ended.
func (c *cluster) await(ctx context.Context, addr string, notIn ...condition) door {
	defer context.AfterFunc(ctx, func() { c.mu.Lock(); defer c.mu.Unlock(); c.changed.Broadcast() })()
	c.mu.Lock()
	defer c.mu.Unlock()
	for slices.Contains(notIn, c.doors[addr].condition) && ctx.Err() == nil {
		c.changed.Wait()
	}
	return *c.doors[addr]
}

func (c *cluster) dial(ctx context.Context, addr string) (net.Conn, error) {
	c.mu.Lock()
	c.dials++
	c.mu.Unlock()
	d := c.await(ctx, addr, unreachable)
	if time.Sleep(d.trip); d.condition == killed || ctx.Err() != nil {
		return nil, errors.New("no connection")
	}
	near, far := net.Pipe()
	go c.serve(far, addr)
	return near, nil
}

type frame struct {
	kind wire.Type
	body []byte
	came time.Time
}

func (c *cluster) serve(conn net.Conn, addr string) {
	frames, out := make(chan frame, 1024), wire.NewOutbox(conn, 1<<20)
	ctx, hangUp := context.WithCancel(context.Background())
	defer hangUp()
	defer close(frames)
	go func() {
		for f := range frames {
			d := c.await(ctx, addr, unreachable, paused)
			time.Sleep(time.Until(f.came.Add(d.trip + d.lag)))
			c.answer(out, addr, d, f)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.conns, out)
	}()
	for in := wire.NewReader(conn); ; {
		kind, body, err := in.Next()
		if err != nil {
			return
		}
		if hello := new(pb.Hello); kind == wire.TypeHello && wire.ParseMessage(body, hello) == nil {
			c.mu.Lock()
			if c.handshakes++; hello.GetStandby() {
				c.standbys++
			}
			c.mu.Unlock()
		}
		frames <- frame{kind, slices.Clone(body), time.Now()}
	}
}

func (c *cluster) answer(out *wire.Outbox, addr string, d door, f frame) {
	switch hello := new(pb.Hello); {
	case f.kind == wire.TypeHello && d.full && wire.ParseMessage(f.body, hello) == nil && hello.GetStandby():
		out.SendMessage(wire.TypeError, pb.DoorFull(addr, 1))
	case d.condition == foreign:
		out.SendMessage(wire.TypeError, pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "this is another cluster"))
	case f.kind == wire.TypeHello:
		c.mu.Lock()
		defer c.mu.Unlock()
		c.conns[out] = addr
		out.SendMessage(wire.TypeWelcome, c.welcome(addr))
	case f.kind == wire.TypeProbe:
		out.Send(wire.TypeProbed, d.health().AppendTo)
	case d.condition != well: // it passes them on once it can
		go func() {
			if d := c.await(context.Background(), addr, cutOff, leaderless, stuck, paused, unreachable); d.condition == well {
				c.answer(out, addr, d, f)
			}
		}()
	case f.kind == wire.TypeAppends:
		for len(f.body) > 0 {
			var a wire.Append
			tag, _, rest, _ := wire.ParseTagged(f.body, &a)
			out.Send(wire.TypeAcks, wire.Ack{Tag: tag, Shard: a.Shard, Token: a.Token, Seq: a.Seq, Status: wire.Stored}.AppendTo)
			f.body = rest
		}
	default:
		id, body, _ := wire.SplitID(f.body)
		request := new(pb.Request)
		_ = wire.ParseMessage(body, request)
		response := respond(request)
		if d.closed && request.GetOpenSession() != nil {
			response = pb.Failure(&pb.Error{Code: pb.Code_CODE_UNAVAILABLE, RetryAfterMs: 2000})
		}
		out.SendCall(wire.TypeReply, id, response)
	}
}

func respond(r *pb.Request) *pb.Response {
	update := &pb.SessionUpdate{Session: &pb.Session{Secret: 7, Opened: 1}, HoldMs: uint32(lease.Milliseconds()) * 9 / 10}
	if r.GetAcquire() != nil {
		update.Version, update.Changes = 1, []*pb.Change{{Version: 1, Kind: pb.Change_KIND_GRANTED, Shard: "a", ShardId: 1, Token: 1, Next: 1}}
	}
	return &pb.Response{Body: &pb.Response_Update{Update: update}}
}

// virtualClock has a boot clock that follows the test's time.
type virtualClock struct{ clock.Clock }

func (v virtualClock) Boot() clock.Instant { return v.Now() }

// connect starts the client, with no session.
func (c *cluster) connect() {
	c.Helper()
	finder := dial.NewFinder(c.config)
	conn, err := finder.First(c.Context())
	c.want(err == nil, "it cannot connect: %v", err)
	c.client = New(Config{Clock: virtualClock{clock.System{}}, Finder: finder, Logger: slog.New(slog.DiscardHandler)}, owner{c})
	c.client.Start(conn)
}

// acquire starts the client, and has it hold a shard.
func (c *cluster) acquire() {
	c.connect()
	c.client.Lock()
	c.client.Core.Open(7, lease, "worker", nil).Acquire("a", true, nil)
	c.client.Unlock()
	c.until(func() bool { return c.held != nil })
	c.count()
}

// start also lets the client make its standby, and returns its door.
func (c *cluster) start() string {
	c.acquire()
	time.Sleep(2*time.Second + c.spread)
	c.count()
	return c.door()
}

// until returns how long it takes for something to hold, which it asks under the client's lock.
func (c *cluster) until(holds func() bool) time.Duration {
	c.Helper()
	for began := time.Now(); ; time.Sleep(max(time.Since(began)/100, 5*time.Millisecond)) {
		synctest.Wait()
		c.client.Mu.Lock()
		done := holds()
		c.client.Mu.Unlock()
		if c.want(time.Since(began) < 10*time.Minute, "it never happened"); done {
			return time.Since(began)
		}
	}
}

// append returns how long one takes.
func (c *cluster) append() time.Duration {
	c.Helper()
	c.client.Lock()
	err := c.held.Append(0, nil, [][]byte{[]byte("event")})
	c.client.Unlock()
	c.want(err == nil, "it cannot append: %v", err)
	return c.until(func() bool { return !c.held.Pending() })
}

// stream appends at a steady pace, and returns the longest wait.
func (c *cluster) stream(every, lasts time.Duration) (longest time.Duration) {
	c.Helper()
	for range lasts / every {
		c.client.Lock()
		err := c.held.Append(uint64(time.Now().UnixNano()), nil, [][]byte{make([]byte, 200)})
		c.client.Unlock()
		c.want(err == nil, "it cannot append: %v", err)
		time.Sleep(every)
	}
	c.until(func() bool { return !c.held.Pending() })
	longest, c.longest = c.longest, 0
	return longest
}

func (c *cluster) door() string {
	synctest.Wait()
	c.client.Mu.Lock()
	defer c.client.Mu.Unlock()
	return c.client.Door()
}

// count returns the dials and handshakes since it was last called.
func (c *cluster) count() (dials, handshakes int) {
	synctest.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	dials, handshakes, c.dials, c.handshakes = c.dials, c.handshakes, 0, 0
	return dials, handshakes
}

func (c *cluster) want(ok bool, format string, args ...any) {
	c.Helper()
	if !ok {
		c.Fatalf(format, args...)
	}
}

type owner struct{ *cluster }

func (owner) NewLease(*holder.Session) *holder.Lease { return new(holder.Lease) }
func (owner) Waiter(*holder.Lease) any               { return nil }
func (owner) ClaimHooks() bool                       { return false }
func (owner) RunHooks()                              {}
func (owner) Stopping()                              {}

func (o owner) Answered(a holder.Answer) {
	if a.Tag != 0 {
		o.longest = max(o.longest, time.Since(time.Unix(0, int64(a.Tag))))
	}
}

func (o owner) Happened(e holder.Event) {
	if e.Kind == holder.Granted {
		o.held = e.Lease
	}
}
