package stormsim

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/driftproof/driftproof/internal/client/dial"
	"github.com/driftproof/driftproof/internal/client/driver"
)

// A model of one dial, as in dial.Finder.open, and of the rest of driver/dials.go.

const dialTimeout = 10 * time.Second

// The ways in which a dial fails.
var (
	errAbsent    = syscall.ECONNREFUSED
	errCancelled = errors.New("the connection is not needed")
)

type dialer struct {
	warm bool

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

// open dials a door, and calls done once. It goes on to the handshake if proceed is true. note may be nil.
func (c *goClient) open(addr string, why purpose, proceed func() bool, note func(dial.Progress), done func(*dial.Conn, error)) {
	c.add(Dials, 1)
	raw, began, over := &conn{door: c.doorAt[addr], purpose: why, note: note}, c.Now(), false
	if note == nil {
		raw.note = func(dial.Progress) {}
	}
	fail := func(err error) {
		if !over {
			over = true
			raw.close()
			c.after(0, func() { done(nil, err) })
		}
	}
	raw.ended = func() {
		if raw.door.dead {
			fail(errAbsent)
		} else {
			fail(dial.ErrCrowded)
		}
	}
	raw.take = func(frames []frame) {
		if over = true; c.via != nil {
			raw.up, raw.down = &tcpStream{link: c.via, window: firstWindow}, &tcpStream{link: c.via, window: firstWindow}
		}
		welcomed := c.finder.Simulated(addr, frames[len(frames)-1].welcome, began, 2*oneWay)
		c.sockets = append(c.sockets, socket{welcomed, raw})
		done(welcomed, nil)
	}
	raw.connect(func() {
		if proceed() {
			c.via.shakeHands()
			raw.shakeHands()
		} else {
			fail(dial.ErrSilent)
		}
	})
	c.dials = append(c.dials, func() { fail(errCancelled) })
	c.after(dialTimeout, func() { fail(dial.ErrSilent) })
}

// Dial implements driver.DoorHost.
func (c *goClient) Dial(step dial.Step) {
	try, why := c.finder.Begin(step), forUse
	if step.ForStandby() {
		why = forStandby
	}
	c.open(step.Dial, why, func() bool { return try.Connected(2*oneWay, false) }, nil, func(conn *dial.Conn, err error) {
		cancelled := errors.Is(err, errCancelled)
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
