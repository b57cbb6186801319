package driftproof

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/client/dial"
	"github.com/driftproof/driftproof/internal/client/holder"
	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// This file joins the core to the clock and the network. Whoever has an input for the core takes
// the lock, which reads the clock, and on unlocking starts whatever the core now needs: a timer, a
// search for another door, or hooks. So an idle client has one goroutine, which reads.

const burst = 20 * time.Microsecond

// connection is the client's way to the cluster: the present door, or the search for another.
type connection struct {
	conn  *dial.Conn  // nil while there is none
	addr  string      // of the latest connection
	leave dial.Reason // what the door's latest Welcome amounts to
	// datagrams is nil until a door gives a pass, and if the client cannot send any.
	datagrams *datagram.Sender

	// These last until the lock is given up.
	mayWrite bool         // the caller can spare the time for a write
	staged   *wire.Outbox // to be flushed then, or nil

	search     dial.Reason // of the search that is under way, or ""
	stopSearch context.CancelFunc
}

func (c *Client) lock() {
	c.mu.Lock()
	c.core.Advance(c.clock.Boot())
}

// lockToAppend is lock, except that appends in a burst share one reading of the boot clock, which
// costs a system call. It only delays a suspension by less than a write to the socket can take
// anyway. Whether an append is stored depends on no clock, and Held never comes this way.
func (c *Client) lockToAppend() {
	c.mu.Lock()
	if now := c.clock.Now(); now.Sub(c.burstAt) >= burst {
		c.burstAt = now
		c.core.Advance(c.clock.Boot())
	}
}

// unlock leaves hooks to another goroutine, since the caller may hold a lock that they take.
func (c *Client) unlock() {
	if c.release() {
		go c.runHooks()
	}
}

// unlockAndRunHooks is for the client's own goroutines.
func (c *Client) unlockAndRunHooks() {
	if c.release() {
		c.runHooks()
	}
}

// release gives up the lock, and says whether the caller must have the hooks run.
func (c *Client) release() bool {
	watch, rest := c.core.Wakes()
	c.watchAlarm.follow(c.core, watch)
	c.alarm.follow(c.core, rest)
	if why := c.reasonToMove(); why != c.connection.search {
		c.search(why)
	}
	run, staged := c.hooks.claim(), c.connection.staged
	c.connection.mayWrite, c.connection.staged = false, nil
	c.mu.Unlock()
	if staged != nil {
		staged.Flush()
	}
	return run
}

type alarm struct {
	clock.Alarm // zero once the client has stopped
	due         holder.Due
}

func (a *alarm) follow(core *holder.Core, due holder.Due) {
	switch {
	case due == a.due || a.Alarm == clock.Alarm{}:
	case due.Set:
		a.Set(core.Until(due.At))
	default:
		a.Stop()
	}
	a.due = due
}

func (a *alarm) close() {
	if a.Alarm != (clock.Alarm{}) {
		a.Close()
		a.Alarm = clock.Alarm{}
	}
}

func (c *Client) wake(by *alarm) {
	c.mu.Lock()
	c.connection.mayWrite, by.due = true, holder.Due{}
	c.core.Advance(c.clock.Boot())
	c.unlockAndRunHooks()
}

func (c *Client) reasonToMove() dial.Reason {
	switch {
	case c.core.Err() != nil:
		return ""
	case c.connection.conn == nil:
		return dial.Dead
	case c.core.Door() == holder.DoorSilent:
		return dial.Silent
	case c.core.Door() == holder.DoorCutOff:
		return dial.CutOff
	}
	return c.connection.leave
}

// search replaces the search that is under way with one for this reason, or with none.
func (c *Client) search(why dial.Reason) {
	if c.connection.search != "" {
		c.connection.stopSearch()
	}
	if c.connection.search = why; why == "" {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	c.connection.stopSearch = cancel
	from := c.connection.addr
	go func() {
		conn, err := c.finder.Another(ctx, from, why)
		c.lock()
		stillWanted := ctx.Err() == nil && c.reasonToMove() == why
		switch {
		case stillWanted && err != nil:
			c.abort(err)
		case stillWanted:
			c.search("")
			c.adopt(conn)
		case conn != nil:
			conn.Close()
		}
		c.unlockAndRunHooks()
		if stillWanted && err == nil {
			c.config.Logger.Debug("driftproof: moved to another door", "from", from, "to", conn.Addr, "why", why)
		}
	}()
}

func (c *Client) adopt(conn *dial.Conn) {
	c.disconnect()
	c.connection.conn, c.connection.addr, c.connection.leave = conn, conn.Addr, c.finder.Adopt(conn)
	c.core.Place(conn.SlotSets())
	c.core.Connected()
	go c.receive(conn)
}

func (c *Client) disconnect() {
	if c.connection.conn != nil {
		c.connection.conn.Close()
		c.connection.conn = nil
		c.core.Disconnected()
	}
}

// abort stops the client for good.
func (c *Client) abort(cause error) {
	c.beginClosing()
	c.core.Abort(cause)
	if c.connection.datagrams != nil {
		c.connection.datagrams.Close()
	}
	c.watchAlarm.close()
	c.alarm.close()
	if conn := c.connection.conn; conn != nil {
		c.connection.conn = nil
		conn.Out.Close() // a session's close may still be queued
		c.clock.AfterFunc(closePatience, conn.Close)
	}
}

// noteCarrying tells the core of frames that are on their way, once in a beat at most.
func (c *Client) noteCarrying(conn *dial.Conn) {
	var told clock.Instant
	conn.OnPartial(func() {
		if now := c.clock.Now(); now.Sub(told) >= wire.Beat {
			told = now
			c.lock()
			if c.connection.conn == conn {
				c.core.Carrying()
			}
			c.unlockAndRunHooks()
		}
	})
}

func (c *Client) receive(conn *dial.Conn) {
	c.noteCarrying(conn)
	for current := true; current; {
		t, body, err := conn.Next()
		var id uint64
		var reply *pb.Response
		if err == nil && t == wire.TypeReply {
			id, reply, err = parseReply(body) // a page of events takes a while, so not under the lock
		}

		c.lock()
		switch current = c.connection.conn == conn; {
		case !current || err != nil:
		case reply != nil:
			c.takePass(reply.GetPass())
			c.core.Reply(id, reply)
		case t == wire.TypeWelcome:
			welcome := &pb.Welcome{}
			if err = wire.ParseMessage(body, welcome); err == nil {
				c.connection.leave = c.finder.Learn(welcome)
				c.core.Place(welcome.GetSlotSets())
			}
		default:
			err = c.core.Frame(t, body)
		}
		if current && err != nil {
			current = false
			c.disconnect()
		}
		c.unlockAndRunHooks()
	}
}

func parseReply(body []byte) (uint64, *pb.Response, error) {
	id, body, err := wire.SplitID(body)
	if err != nil {
		return 0, nil, err
	}
	reply := &pb.Response{}
	return id, reply, wire.ParseMessage(body, reply)
}
