package stormsim

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/client/dial"
	"github.com/driftproof/driftproof/internal/client/driver"
)

// A model of the blocking parts of package dial: one dial, the question about revocations, and the race for the first
// connection. The constants are that package's.
const (
	dialTimeout, firstGap = 10 * time.Second, 200 * time.Millisecond
	askGap, askLimit      = 100 * time.Millisecond, 2 * time.Second
	mostAnswers           = 3
	// A worker whose first dials have all failed begins anew after about this long.
	startAgainAfter = 150 * time.Millisecond
)

var errDial = errors.New("the dial has failed")

type dialer struct {
	warm    bool
	finder  *dial.Finder
	doors   driver.Doors
	sockets []socket
	dials   []func() // each cancels one
	plan    *timer
}

type socket struct {
	welcomed *dial.Conn
	conn     *conn
}

func (c *goClient) socketOf(welcomed *dial.Conn) *conn {
	return c.sockets[slices.IndexFunc(c.sockets, func(s socket) bool { return s.welcomed == welcomed })].conn
}

// open dials a door, and calls done once. It gives nil if the dial has failed or was cancelled, or if proceed was false.
func (c *goClient) open(addr string, why purpose, proceed func() bool, done func(_ *dial.Conn, cancelled bool)) {
	c.add(Dials, 1)
	raw, began, over := &conn{door: c.doorAt[addr], purpose: why}, c.Now(), false
	fail := func(cancelled bool) {
		if !over {
			over = true
			raw.close()
			c.after(0, func() { done(nil, cancelled) })
		}
	}
	raw.ended = func() { fail(false) }
	raw.take = func(frames []frame) {
		over = true
		welcomed := c.finder.Simulated(addr, frames[len(frames)-1].welcome, began, 2*oneWay)
		c.sockets = append(c.sockets, socket{welcomed, raw})
		done(welcomed, false)
	}
	raw.connect(func() {
		if proceed() {
			raw.shakeHands()
		} else {
			fail(false)
		}
	})
	c.dials = append(c.dials, func() { fail(true) })
	c.after(dialTimeout, func() { fail(false) })
}

// Dial implements driver.DoorHost.
func (c *goClient) Dial(step dial.Step) {
	try, why := c.finder.Begin(step), forUse
	if step.ForStandby() {
		why = forStandby
	}
	c.open(step.Dial, why, func() bool { return try.Connected(2*oneWay, false) }, func(conn *dial.Conn, cancelled bool) {
		var err error
		if conn == nil {
			err = errDial
		}
		_ = try.End(conn, err, cancelled) // no door refuses a key
		c.do(func() { c.doors.Dialed(step, conn, cancelled) })
	})
}

// CancelDials implements driver.DoorHost.
func (c *goClient) CancelDials() {
	for _, cancel := range c.dials {
		cancel()
	}
	c.dials = nil
}

// WakeIn implements driver.DoorHost.
func (c *goClient) WakeIn(wait time.Duration) {
	if c.plan == nil {
		c.plan = &timer{plan: c.after, fire: func() { c.do(func() { c.doors.Wake(true) }) }}
	}
	if c.plan.Stop(); wait > 0 {
		c.plan.Reset(wait)
	}
}

// HangUp implements driver.DoorHost.
func (c *goClient) HangUp(welcomed *dial.Conn) {
	c.socketOf(welcomed).close()
	c.sockets = slices.DeleteFunc(c.sockets, func(s socket) bool { return s.welcomed == welcomed })
}

// HasUnwritten implements driver.DoorHost.
func (c *goClient) HasUnwritten(welcomed *dial.Conn) bool {
	return c.socketOf(welcomed).unreadBytes > connRoom
}

// Moved implements driver.DoorHost.
func (c *goClient) Moved(_, _, _ string) { c.add(Moves, 1) }

// beginDialing stands for Finder.First. A warm client is given the gateways, and any other the servers.
func (c *goClient) beginDialing() {
	given := c.serverAddrs
	if c.warm && len(c.gatewayAddrs) > 0 {
		given = c.gatewayAddrs
	}
	// With a Dialer of its own, a Finder looks up no names.
	c.finder = dial.NewFinder(dial.Config{Addrs: given, Clock: &c.loop, Rand: c.random,
		Access: dial.Access{Dialer: func(context.Context, string) (net.Conn, error) { return nil, errDial }}})
	connect := func() { c.race(c.moveToBest) }
	if c.warm {
		connect()
	} else {
		c.askRevoked(slices.Clone(given), connect)
	}
}

func (c *goClient) ranked() []string {
	servers, others := c.finder.Known()
	return append(others, servers...)
}

func (c *goClient) moveToBest(conn *dial.Conn) {
	if c.finder.Adopt(conn); c.ranked()[0] == conn.Addr {
		c.start(conn)
		return
	}
	c.HangUp(conn)
	c.race(c.start)
}

func (c *goClient) race(won func(*dial.Conn)) {
	addrs, started, failed, backoff := c.ranked(), 0, 0, firstGap
	due := &timer{plan: c.after}
	due.fire = func() {
		if started == len(addrs) || c.dead {
			return
		}
		place := started
		started++
		due.Reset(firstGap)
		c.open(addrs[place], forUse, func() bool {
			backoff = min(3*backoff, dialTimeout)
			due.Reset(backoff)
			return true
		}, func(conn *dial.Conn, cancelled bool) {
			if conn != nil {
				started = len(addrs)
				c.CancelDials()
				for _, passedOver := range addrs[:place] {
					c.finder.Eject(&dial.Conn{Addr: passedOver}, dial.Ended)
				}
				won(conn)
			} else if failed++; failed == len(addrs) && !cancelled {
				c.after(startAgainAfter, c.beginDialing)
			} else {
				due.fire()
			}
		})
	}
	due.fire()
}

func (c *goClient) askRevoked(addrs []string, then func()) {
	c.random.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	enough, asked, answered, failed, over := min(len(addrs)/2+1, mostAnswers), 0, 0, 0, false
	finish := func() {
		if !over && !c.dead {
			over = true
			c.CancelDials()
			then()
		}
	}
	gap := &timer{plan: c.after}
	gap.fire = func() {
		if asked == len(addrs) || over || c.dead {
			return
		}
		asked++
		gap.Reset(askGap)
		c.open(addrs[asked-1], forRevocations, func() bool { return true }, func(conn *dial.Conn, _ bool) {
			if conn != nil {
				answered++
				c.HangUp(conn)
			} else {
				failed++
				gap.fire()
			}
			if answered == enough || answered+failed == len(addrs) {
				finish()
			}
		})
	}
	for range enough {
		gap.fire()
	}
	c.after(askLimit, finish)
}
