package stormsim

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/driftproof/driftproof/internal/client/dial"
	"github.com/driftproof/driftproof/internal/client/driver"
	"github.com/driftproof/driftproof/internal/client/holder"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A model of driver.Driver, which joins the client's core to a clock and to sockets. A client's CPU is free, so its timers
// are never late. It leaves out side renewals, which are for a link that is slow.

const never = time.Duration(math.MaxInt64)

type goClient struct {
	*world
	owner  owner
	random *rand.Rand
	via    *thinLink // or nil
	dead   bool

	core    *holder.Core // nil until the first connection
	session *holder.Session
	shards  []string
	pool    string

	advancedAt, wakeAt, pausedTo time.Duration
	to                           *conn // for the staged frames
	staged                       []frame

	dialer
	sender
}

func (w *world) newGoClient(o owner, via *thinLink, hasUDP, warm bool) *goClient {
	c := &goClient{world: w, owner: o, via: via, random: rand.New(rand.NewPCG(w.rand.Uint64(), 0)), wakeAt: never}
	c.hasUDP, c.warm = hasUDP, warm
	c.beginDialing()
	return c
}

// start takes the first connection.
func (c *goClient) start(conn *dial.Conn) {
	c.core = holder.New(c, c.random)
	c.doors = driver.NewDoors(c.core, c.finder, c)
	c.do(func() { c.doors.Take(conn) })
	c.do(c.openSession)
}

func (c *goClient) openSession() {
	c.session = c.core.Open(wire.Secret(c.random.Uint64()|1), c.config.Lease, "", nil)
	for _, shard := range c.shards {
		c.session.Acquire(shard, true, nil)
	}
	if c.pool != "" {
		c.session.Join(c.pool, func(error) {})
	}
}

// do stands for the driver's Lock and Unlock.
func (c *goClient) do(input func()) {
	if c.dead {
		return
	} else if c.now < c.pausedTo {
		c.at(c.pausedTo, func() { c.do(input) })
		return
	}
	c.advancedAt = c.now
	c.core.Advance(c.Boot())
	input()
	c.doors.Mind()
	c.flush()
	c.flushPath()
	c.arm()
}

// arm plans no wake-up while an earlier one is planned. Most are for a watch that has ended by then.
func (c *goClient) arm() {
	due, set := c.core.Wake()
	at := due.Sub(instant(0))
	if !set || at >= c.wakeAt {
		return
	}
	c.wakeAt = at
	c.at(at, func() {
		if c.wakeAt != at {
			return
		}
		c.wakeAt = never
		if due, set := c.core.Wake(); set && due <= c.Boot() {
			c.do(func() {})
		} else {
			c.arm()
		}
	})
}

func (c *goClient) acquire(shard string) {
	if c.shards = append(c.shards, shard); c.session != nil {
		c.do(func() { c.session.Acquire(shard, true, nil) })
	}
}

func (c *goClient) join(pool string) { c.pool = pool }

func (c *goClient) kill() {
	c.dead = true
	c.CancelDials()
	for _, s := range c.sockets {
		s.conn.close()
	}
}

func (c *goClient) pause(d time.Duration) { c.pausedTo = c.now + d }

type goLease struct {
	holder.Lease
	client *goClient
	grant  *grant
}

func (l *goLease) append(tag uint64, events [][]byte) (taken bool) {
	if c := l.client; c.now >= c.pausedTo {
		c.do(func() { taken = l.Append(tag, nil, events) == nil })
	}
	return taken
}

func (l *goLease) held() bool {
	return l.Held() && l.Session().Remaining() > l.client.now-l.client.advancedAt
}

// NewLease implements holder.Host.
func (c *goClient) NewLease(*holder.Session) *holder.Lease {
	l := &goLease{client: c}
	l.Owner = l
	return &l.Lease
}

// Waiter implements holder.Host.
func (*goClient) Waiter(*holder.Lease) any { return nil }

// Unreachable implements holder.Host. A door's kernel always acknowledges.
func (*goClient) Unreachable() bool { return false }

// Answered implements holder.Host.
func (c *goClient) Answered(a holder.Answer) {
	if a.Outcome != holder.Unknown {
		c.owner.answered(a.Lease.Owner.(*goLease).grant, a.Tag, a.Seq, a.Outcome == holder.Stored)
	}
}

// Happened implements holder.Host.
func (c *goClient) Happened(e holder.Event) {
	switch e.Kind {
	case holder.Granted:
		l := e.Lease.Owner.(*goLease)
		l.grant = c.owner.granted(l.Shard, l.ID, l.Token, l)
	case holder.Recalled:
		c.after(0, func() { c.do(e.Lease.Release) })
	case holder.Released:
		c.owner.released()
	case holder.Lost:
		c.owner.lost(e.Lease.Owner.(*goLease).grant)
	case holder.Suspended:
		c.owner.suspended()
	case holder.Resumed:
		c.owner.resumed()
	case holder.Ended:
		c.after(0, func() { c.do(c.openSession) })
	}
}

// SendAppend implements holder.Host.
func (c *goClient) SendAppend(item []byte) {
	c.add(Appends, 1)
	to := c.socketOf(c.doors.Active())
	if n := len(c.staged); n == 0 || c.to != to || c.staged[n-1].kind != wire.TypeAppends {
		c.stage(to, frame{kind: wire.TypeAppends})
	}
	last := &c.staged[len(c.staged)-1]
	last.body = append(last.body, item...)
}

// SendRequest implements holder.Host.
func (c *goClient) SendRequest(id uint64, r *pb.Request) {
	if r.GetRenew() != nil {
		c.add(Renewals, 1)
	}
	c.stage(c.socketOf(c.doors.Active()), frame{kind: wire.TypeRequest, id: id, request: r})
}

// SendProbe implements holder.Host.
func (c *goClient) SendProbe() { c.Probe(c.doors.Active()) }

// Probe implements driver.DoorHost.
func (c *goClient) Probe(to *dial.Conn) {
	c.add(Probes, 1)
	c.stage(c.socketOf(to), frame{kind: wire.TypeProbe})
}

func (c *goClient) stage(to *conn, f frame) {
	if c.to != to {
		c.flush()
	}
	c.to, c.staged = to, append(c.staged, f)
}

func (c *goClient) flush() {
	if c.to != nil && !c.to.closed {
		c.to.write(c.staged)
	}
	c.to, c.staged = nil, nil
}

// Listen implements driver.DoorHost.
func (c *goClient) Listen(from *dial.Conn) {
	socket := c.socketOf(from)
	socket.take = func(frames []frame) {
		for i := 0; i < len(frames) && !socket.closed; i++ {
			c.do(func() { c.takeFrame(from, &frames[i]) })
		}
	}
	socket.ended = func() { c.do(func() { c.doors.Lose(from) }) }
}

func (c *goClient) takeFrame(from *dial.Conn, f *frame) {
	switch {
	case !c.doors.Keeps(from):
	case f.kind == wire.TypeWelcome:
		c.doors.Welcomed(from, f.welcome)
	case from != c.doors.Active():
		if f.kind == wire.TypeProbed {
			c.core.Doors().StandbyProbed(wire.ParseProbed(f.body))
		}
	case f.kind == wire.TypeReply:
		if f.pass {
			c.takePass()
		}
		c.core.Reply(f.id, c.parse(f.body))
	default:
		c.must(c.core.Frame(f.kind, f.body))
	}
}

func (c *goClient) parse(coded []byte) *pb.Response {
	response := new(pb.Response)
	c.must(wire.ParseMessage(coded, response))
	return response
}

func (c *goClient) must(err error) {
	if err != nil {
		c.violate("a client cannot read what its door sent: %v", err)
	}
}
