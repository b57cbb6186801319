package driver

import (
	"context"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

// ports plays the doors' ends of paths, which store every append.
type ports struct {
	datagram.Issuer
	slow    atomic.Value // the address whose answers are late
	blocked atomic.Bool
	barred  atomic.Bool     // so that a notice answers all but the opening of a new pass
	ticket  datagram.Ticket // of the client's pass
	sockets atomic.Int32
	copies  atomic.Bool  // of renewals are answered
	loss    atomic.Int32 // per cent, each way
}

func (c *cluster) startWithDatagrams() *ports {
	p := c.startWithPass()
	c.until(c.client.Core.Doors().DatagramsPass)
	return p
}

func (c *cluster) startWithPass() *ports {
	p, given := new(ports), new(pb.Response)
	p.Learn(datagram.NewSecret(), true)
	coded, _ := p.Refresh(nil, 0, new(datagram.Permit), 0)
	c.want(wire.ParseMessage(coded, given) == nil, "no pass")
	p.ticket = datagram.Ticket(given.GetPass().GetTicket())
	c.acquire()
	c.client.Lock()
	c.client.cfg.DialDatagrams = func(_ context.Context, addr string) (net.Conn, error) {
		near, far := net.Pipe()
		p.sockets.Add(1)
		go p.serve(c, far, addr)
		return near, nil
	}
	c.client.takePass(given.GetPass())
	c.client.Unlock()
	return p
}

func (p *ports) serve(c *cluster, conn net.Conn, addr string) {
	defer p.sockets.Add(-1)
	var path datagram.Path
	var pieces *datagram.Pieces
	var held wire.WindowSlots
	for packet := make([]byte, datagram.MaxSize); ; {
		n, err := conn.Read(packet)
		if err != nil {
			return
		}
		d := c.await(context.Background(), addr, paused)
		if p.blocked.Load() || p.loses() || d.condition == killed || d.condition == unreachable {
			continue
		}
		var reply []byte
		if o, err := p.Opening(packet[:n]); err == nil && path == (datagram.Path{}) {
			if d.condition == leaderless || d.missed(3) {
				continue
			}
			path, reply, _ = o.Accept(datagram.NewKey(), 0)
		} else if p.barred.Load() && d.condition == well {
			reply = datagram.Notice(p.ticket, nil, 0)
		} else if copied, err := p.Open(packet[:n]); err == nil && (p.copies.Load() || copied.Renew.GetNumber() == 0) && d.condition == well {
			reply = copied.Reply(wire.AppendMessage(nil, respond(new(pb.Request))))
		} else if request, ok := path.OpenAppends(packet[:n]); ok {
			if request.IsPiece() {
				pieces = pieces.Join(&request)
			}
			reply = datagram.BeginReply(nil)
			calls, probes := request.Calls(nil)
			if probes {
				reply = datagram.AppendFrame(reply, wire.TypeProbed, d.health().AppendTo)
			}
			for _, call := range calls {
				if d.condition == well {
					reply = datagram.AppendFrame(reply, wire.TypeReply, func(b []byte) []byte { return wire.AppendMessage(wire.AppendID(b, call.ID), respond(call.Request)) })
				}
			}
			if d.condition == well {
				held = 0 // so that they come again
			} else {
				held |= request.Slots
			}
			for rest := request.Appends; len(rest) > 0 && held == 0; {
				var a wire.Append
				var tag uint32
				tag, _, rest, _ = wire.ParseTagged(rest, &a)
				reply = datagram.AppendFrame(reply, wire.TypeAcks, wire.Ack{Tag: tag, Shard: a.Shard, Token: a.Token, Seq: a.Seq, Status: wire.Stored}.AppendTo)
			}
			if reply = path.SealReply(reply, request.Number, held); d.condition != well && !probes {
				continue
			}
		}
		delay := d.lag
		if p.slow.Load() == addr {
			delay = 400 * time.Millisecond
		}
		if !p.loses() {
			time.AfterFunc(delay, func() { _, _ = conn.Write(reply) })
		}
	}
}

func (p *ports) loses() bool { return rand.Int32N(100) < p.loss.Load() }

// A door of 0.6.0 opens a path, and ignores the renewals on it.
func TestNoPathIsOpenedUntilEveryDoorTakesCallsOnIt(t *testing.T) {
	repeat(t, 1, 3, 1, func(c *cluster) {
		c.version = version.V6
		p := c.startWithPass()
		c.append()
		time.Sleep(time.Minute)
		c.want(p.sockets.Load() == 0, "%d sockets are open at version 6", p.sockets.Load())
		c.change(func(*door) { c.version = version.V7 }, c.door())
		c.until(c.client.Core.Doors().DatagramsPass)
	})
}

func TestAClientThatHasStoppedKeepsNoSocket(t *testing.T) {
	repeat(t, 1, 3, 1, func(c *cluster) {
		p := c.startWithDatagrams()
		c.close()
		c.want(p.sockets.Load() == 0, "%d sockets are open", p.sockets.Load())
	})
}

func TestDatagramsDoNotReturnToADoorThatOnlyTheyReachSlowly(t *testing.T) {
	repeat(t, 3, 3, 1, func(c *cluster) {
		p := c.startWithDatagrams()
		p.slow.Store(c.door())
		c.append()
		for range 20 {
			time.Sleep(500 * time.Millisecond)
			took := c.append()
			c.want(took < 100*time.Millisecond, "an append took %v", took)
		}
		p.slow.Store("")
		for range 30 {
			time.Sleep(time.Second)
			c.append()
		}
		c.want(c.until(func() bool { return c.client.paths.link != nil && c.client.paths.link.Addr == c.client.Door() }) == 0, "they stayed away once it was quick")
	})
}

func TestAnOverloadedCrowdLeavesADoorThatAnswersOnlyProbesThoughNoDatagramFindsAnother(t *testing.T) {
	for is, within := range map[condition]time.Duration{cutOff: 3 * time.Second, stuck: 6 * time.Second} {
		repeat(t, 3, 3, 1, func(c *cluster) {
			c.spread = 2 * wire.MinSpread
			c.startWithDatagrams().blocked.Store(true)
			c.change(func(d *door) { d.lag = 300 * time.Millisecond }, c.all()...)
			c.append()
			c.change(func(d *door) { d.lag = 0 }, c.all()...)
			c.set(is, c.door())
			took := c.append()
			c.want(took < within, "the append took %v", took)
		})
	}
}

func TestAPassFromAfterABarReplacesThePath(t *testing.T) {
	repeat(t, 1, 3, 1, func(c *cluster) {
		p, given := c.startWithDatagrams(), new(pb.Response)
		p.Learn(datagram.NewSecretOf(1), true)
		coded, _ := p.Refresh(nil, 0, new(datagram.Permit), 0)
		c.want(wire.ParseMessage(coded, given) == nil, "no pass")
		c.client.Lock()
		old := c.client.paths.link
		c.client.takePass(given.GetPass())
		c.client.Unlock()
		c.until(func() bool { return c.client.paths.link != nil && c.client.paths.link != old })
		c.append()
	})
}

// The client has no spare that it could exchange, as when the door that gave it is dead.
func TestACrowdWithNoConnectionDialsWhenItsPassIsOutdated(t *testing.T) {
	for _, isIdle := range []bool{false, true} {
		repeat(t, 3, 3, 1, func(c *cluster) {
			c.spread = 20 * time.Second
			p := c.startWithDatagrams()
			c.set(killed, c.door())
			c.append()
			p.Learn(datagram.NewSecretOf(1), true)
			if p.barred.Store(true); !isIdle {
				took := c.append()
				c.want(took < 3*time.Second, "the append took %v", took)
			}
			for range 300 {
				time.Sleep(100 * time.Millisecond)
				c.until(func() bool {
					c.want(c.client.Core.Sessions()[0].Remaining() > 0, "the session is suspended")
					return true
				})
			}
		})
	}
}

// All but the slowest stream outgrow their path while they wait.
func TestDatagramsOfACrowdLeaveAFailedDoorWithinHalfASecond(t *testing.T) {
	for name, fault := range faults {
		for _, every := range []time.Duration{100 * time.Millisecond, 8 * time.Millisecond, 3 * time.Millisecond} {
			repeat(t, 1, 3, 1, func(c *cluster) {
				c.spread = 20 * time.Second
				c.startWithDatagrams()
				c.change(fault, c.door())
				took := c.stream(every, 3*time.Second)
				c.want(took <= 500*time.Millisecond, "%s: one of the appends that are %v apart took %v", name, every, took)
			})
		}
	}
}

func TestAStallThatEndsWhileAnotherDoorIsAskedMovesNoPath(t *testing.T) {
	repeat(t, 1, 3, 1, func(c *cluster) {
		c.startWithDatagrams()
		home := c.door()
		c.change(func(d *door) { d.lag = 50 * time.Millisecond }, without(c.all(), home)...)
		c.set(paused, home)
		time.AfterFunc(300*time.Millisecond, func() { c.set(well, home) })
		link := c.client.paths.link
		c.stream(10*time.Millisecond, time.Second)
		c.want(c.client.paths.link == link, "it has opened another path")
	})
}

func TestTheEndOfALongPauseDoesNotDelayTheNextFailover(t *testing.T) {
	repeat(t, 3, 3, 1, func(c *cluster) {
		c.spread = time.Hour // so that it keeps its connection
		c.startWithDatagrams()
		home := c.door()
		c.set(paused, home)
		c.stream(100*time.Millisecond, 7*time.Second)
		c.set(well, home)
		c.stream(100*time.Millisecond, time.Second/2)
		c.set(paused, c.client.paths.link.Addr)
		took := c.append()
		c.want(took <= 500*time.Millisecond, "an append took %v", took)
	})
}

func TestAnIdleClientOfAnOverloadedCrowdKeepsItsLeaseWithoutDatagrams(t *testing.T) {
	repeat(t, 3, 3, 1, func(c *cluster) {
		c.spread = 2 * wire.MinSpread
		p := c.startWithDatagrams()
		for _, lag := range []time.Duration{100, 200, 300} {
			c.change(func(d *door) { d.lag = lag * time.Millisecond }, c.all()...)
			c.append()
		}
		c.change(heal, c.all()...)
		p.blocked.Store(true)
		home := c.door()
		c.set(cutOff, home)
		c.until(func() bool { return c.client.Door() != home || c.client.Core.Sessions()[0].Remaining() == 0 })
		c.want(c.door() != home, "the session is suspended")
	})
}

func TestDatagramsLeaveASecondFailedDoorBeforeTheClientHasDialled(t *testing.T) {
	for name, fault := range faults {
		repeat(t, 1, 3, 1, func(c *cluster) {
			c.spread = time.Hour
			c.startWithDatagrams()
			c.set(killed, c.door())
			c.append()
			c.change(fault, c.client.paths.link.Addr)
			took := c.append()
			c.want(took <= 500*time.Millisecond, "%s: an append took %v", name, took)
		})
	}
}

func TestAClientKeepsItsPathWhenItsConnectionFollows(t *testing.T) {
	repeat(t, 3, 3, 1, func(c *cluster) {
		c.startWithDatagrams()
		c.set(paused, c.door())
		c.append()
		link := c.client.paths.link
		c.untilAt(link.Addr)
		c.stream(100*time.Millisecond, time.Second)
		c.want(c.client.paths.link == link, "it has opened another path")
	})
}

func TestACrowdWhoseDatagramsAreBlockedTakesItsTimeOverStandbys(t *testing.T) {
	var latest time.Duration
	for tries := 0; latest < 15*time.Second; tries++ {
		repeat(t, 1, 3, 1, func(c *cluster) {
			c.want(tries < 40, "all had a standby within %v", latest)
			c.spread = 30 * time.Second
			c.startWithDatagrams().blocked.Store(true)
			c.append()
			latest = max(latest, c.until(func() bool { return c.client.doors.standby != nil }))
			c.want(latest < c.spread+2*time.Second, "one had none for %v", latest)
		})
	}
}
