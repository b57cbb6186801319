package stormsim

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/client/dial"
	realdoor "github.com/driftproof/driftproof/internal/door"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A model of how a door accepts connections, shakes hands and tells its clients of the other doors, as in door/handshakes.go
// and door/welcome.go. A resumed handshake costs as much as a full one, which is nearly true.

// clientHandshake is the time of each of a client's two steps.
const clientHandshake = 460 * time.Microsecond

// A stage is how far a connection has come at its door.
type stage uint8

const (
	unaccepted stage = iota
	awaitsHello
	awaitsTurn
	greeting
	serving
	ended
)

type admission struct {
	unaccepted, waiting fifo[*conn]
	accepting           bool
	turns               int // that are in use or rest
	pace                realdoor.HandshakeShare
	newcomers           realdoor.Newcomers

	conns []*conn // up to half may have ended
	gone  int
	inUse int

	listed, slow []string
	slowFor      time.Duration
	leaving      bool // its clients are told that it is slow
	toldSpread   time.Duration
	untold       []*conn
	toldInABeat  int
}

// arrive takes a connection that the kernel has made.
func (d *door) arrive(c *conn) {
	d.conns = append(d.conns, c)
	if d.unaccepted.push(c); !d.accepting {
		d.accepting = true
		d.spawn(d.accept)
	}
}

func (d *door) accept() {
	c := d.unaccepted.pop()
	c.stage = awaitsHello
	if d.countInUse(1); c.hungUp {
		d.end(c)
	} else {
		d.charge(d.costs.Accept)
		d.spawn(func() { d.readHello(c) })
	}
	yieldedAt := d.time()
	if !d.upstream.AcceptsLast() {
		d.acceptNext()
		return
	}
	d.spawn(func() {
		if rest := realdoor.AcceptRest(d.time()-yieldedAt, d.machine.cores); rest > 0 {
			d.wakeAfter(rest*time.Duration(d.config.Scale), func() {
				d.upstream.GaveWay(d.time() - yieldedAt)
				d.acceptNext()
			})
		} else {
			d.acceptNext()
		}
	})
}

func (d *door) acceptNext() {
	if d.accepting = d.unaccepted.len() > 0; d.accepting {
		d.resume(d.accept)
	}
}

// shakeHands is the client's first step.
func (c *conn) shakeHands() {
	d := c.door
	d.after(clientHandshake+oneWay, func() {
		if c.hasHello = true; c.stage == awaitsHello {
			d.spawn(func() { d.readHello(c) })
		}
	})
}

func (d *door) noteHangUp(c *conn) {
	switch c.hungUp = true; c.stage {
	case awaitsHello, greeting:
		d.spawn(func() { d.end(c) })
	case serving:
		d.noteReady(c)
	default: // its next step will notice
	}
}

func (d *door) readHello(c *conn) {
	switch {
	case c.stage != awaitsHello:
	case c.hasHello && c.purpose == forBulletin:
		d.charge(d.costs.Read + d.costs.Bulletin)
		c.stage, c.crowd = serving, d.newcomers.Add(clock.Instant(d.time()), d.config.Scale) // until the client hangs up
		if c.send(frame{kind: wire.TypeWelcome, welcome: d.firstWelcome()}); c.hungUp {
			d.noteReady(c)
		}
	case c.hasHello:
		d.charge(d.costs.Read)
		c.stage, c.cameAt = awaitsTurn, d.time()
		d.waiting.push(c)
		if d.giveTurns(); d.waiting.len() > 0 {
			d.charge(d.costs.Write)
			c.toClient(d.time(), func() { c.note(dial.Queued) })
		}
	case c.hungUp:
		d.end(c)
	}
}

func (d *door) giveTurns() {
	for d.pace.Cores = d.machine.cores; d.turns < d.pace.Turns() && d.waiting.len() > 0; d.turns++ {
		c := d.waiting.pop()
		d.resume(func() { d.handshake(c) })
	}
}

func (d *door) endTurn() {
	d.turns--
	d.giveTurns()
}

func (d *door) handshake(c *conn) {
	began := d.time()
	if c.hungUp || began-c.cameAt > wire.LongestHandshakeWait {
		d.end(c)
		d.endTurn()
		return
	}
	d.add(Handshakes, 1)
	d.charge(d.costs.Handshake)
	c.stage = greeting
	c.toClient(d.time(), func() {
		c.note(dial.Answered)
		d.spawnAfter(clientHandshake+oneWay, func() { d.greet(c) })
	})
	if rest := d.pace.Rest(d.time()-began, clock.Instant(d.time())); rest > 0 {
		d.wakeAfter(rest, d.endTurn)
	} else {
		d.spawn(d.endTurn)
	}
}

func (d *door) greet(c *conn) {
	if c.stage != greeting {
		return
	}
	if d.charge(d.costs.Greeting); c.purpose == forStandby {
		d.countInUse(-1)
	}
	if d.toldSpread = min(d.toldSpread, d.spread()); d.spread() >= 2*d.toldSpread {
		d.tellAll()
	}
	c.stage = serving
	if c.send(frame{kind: wire.TypeWelcome, welcome: d.firstWelcome()}); c.hungUp {
		d.noteReady(c)
	}
}

func (d *door) firstWelcome() *pb.Welcome {
	w := d.welcome()
	if d.leader != nil {
		w.Spared = d.serverAddrs[d.leader.server.id-1]
	}
	return w
}

func (d *door) end(c *conn) {
	if c.stage == ended {
		return
	}
	if d.charge(d.costs.Close); c.stage != serving || c.purpose != forStandby {
		d.countInUse(-1)
	}
	c.stage = ended
	c.toClient(d.time(), func() { c.ended() })
	if d.gone++; 2*d.gone > len(d.conns) {
		d.conns, d.gone = slices.DeleteFunc(d.conns, func(c *conn) bool { return c.stage == ended }), 0
	}
}

func (d *door) kill() {
	d.process.kill()
	for _, c := range d.conns {
		if c.stage != ended {
			c.toClient(d.now, func() { c.ended() })
		}
	}
}

func (d *door) countInUse(more int) {
	d.inUse += more * d.config.Scale
	d.bundler.SetConnections(max(d.inUse, len(d.paths)*d.config.Scale))
}

func (d *door) spread() time.Duration { return realdoor.Spread(d.inUse) }

func (d *door) welcome() *pb.Welcome {
	slow := slices.DeleteFunc(slices.Clone(d.slow), func(addr string) bool { return addr == d.addr && !d.leaving })
	return &pb.Welcome{Self: d.addr, Doors: d.listed, Servers: d.serverAddrs, Slow: slow, SpreadMs: uint32(d.spread().Milliseconds()),
		FirstCredit: d.bundler.FirstCredit()}
}

func (d *door) announce(t *pb.Topology) {
	was := d.listed
	if d.listed, d.slow = t.GetGateways(), t.GetSlowDoors(); len(d.listed) == 0 {
		d.listed = d.serverAddrs
	}
	if changed := d.followSlowness(0); changed || !slices.Equal(was, d.listed) {
		if d.tellAll(); !changed && realdoor.OnlyLoses(was, d.listed) {
			d.toldInABeat = realdoor.ToldOfALossInABeat
		}
	}
}

func (d *door) followSlowness(passed time.Duration) (changed bool) {
	was, called := d.leaving, slices.Contains(d.slow, d.addr)
	if d.slowFor += passed; !called {
		d.slowFor = 0
	}
	d.leaving = called && (was || d.slowFor >= (d.spread()-wire.MinSpread)/4)
	return d.leaving != was
}

func (d *door) tellAll() {
	d.toldSpread, d.untold = d.spread(), slices.DeleteFunc(slices.Clone(d.conns), func(c *conn) bool { return c.stage != serving })
	d.toldInABeat = realdoor.ToldInABeat
	d.tellSome()
}

func (d *door) tellMore() {
	if d.followSlowness(beat) {
		d.tellAll()
	} else {
		d.tellSome()
	}
}

func (d *door) tellSome() {
	n, w := min(d.scaled(d.toldInABeat), len(d.untold)), d.welcome()
	for _, c := range d.untold[:n] {
		c.send(frame{kind: wire.TypeWelcome, welcome: w})
	}
	d.untold = d.untold[n:]
}
