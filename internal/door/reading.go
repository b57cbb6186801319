package door

import (
	"errors"
	"io"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/socket"
	"github.com/driftproof/driftproof/internal/wire"
)

// A connection has a goroutine for its handshake, and for as long as it speaks HTTP. Otherwise the door's
// poller reads it, so handling a frame must never block. One that is no plain socket keeps its goroutine.

// roundPeriod is how often a door reads while thousands of connections send a packet now and then.
// Bundles are this far apart anyway, so it adds little to an append's wait.
const roundPeriod = 750 * time.Microsecond

// phase is how far reading a connection has come.
type phase uint8

const (
	serving phase = iota
	refused       // what else it sends is dropped
	ended
)

func (c *conn) serve() {
	first, err := c.frames.Peek()
	if c.paced != nil {
		c.paced.endTurn() // if the handshake failed without a word
	}
	if err == nil && isHTTP(first) {
		c.dropAt.Store(0)
		c.door.serveHTTP(&httpConn{Conn: c.stream, read: first, full: c.full})
		_ = c.raw.Close()
		c.end()
		return
	}
	if c.door.cfg.OnlyHTTP {
		c.refuse(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "this address is a storage node's: clients use a server or a gateway"))
	} else if err := c.handshake(); err != nil {
		c.refuse(err)
	} else {
		c.dropAt.Store(0)
		if c.senders.inRounds = true; c.door.poller.Take(c.raw, c.read) {
			return
		}
		c.senders.inRounds = false
	}
	c.read()
}

// read handles what arrives, until the connection ends or the poller's socket has no more.
func (c *conn) read() {
	for c.phase == serving {
		switch err := c.handleFrame(); {
		case err == nil:
			c.dropAt.Store(0)
		case errors.Is(err, socket.ErrDrained):
			return
		default:
			c.refuse(err)
		}
	}
	if c.phase == refused {
		if _, err := io.Copy(io.Discard, c.raw); !errors.Is(err, socket.ErrDrained) {
			c.out.Close()
			c.end()
		}
	}
}

// refuse tells the client why the door stops serving it, unless the connection just broke.
func (c *conn) refuse(cause error) {
	c.door.queries.withdrawAll(c.raw)
	refusal := refusalFor(cause)
	if refusal == nil {
		_ = c.raw.Close()
		c.end()
		return
	}
	c.phase = refused
	c.out.SendMessage(wire.TypeError, refusal)
	// Closing with bytes unread would reset the connection, and the client might never see why.
	c.door.cfg.Clock.AfterFunc(farewell, func() { _ = c.raw.Close() })
}

// end undoes Door.accept.
func (c *conn) end() {
	d := c.door
	defer d.tasks.Done()
	c.phase = ended
	d.sessions.drop(c)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.forget(c)
}
