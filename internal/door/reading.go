package door

import (
	"errors"
	"io"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A connection has a goroutine for its handshake, and for as long as it speaks HTTP. Otherwise the door's
// poller reads it, and lends it one only for frames that may take a while. One that is no plain socket keeps its goroutine.

// phase is how far reading a connection has come.
type phase uint8

const (
	serving phase = iota
	refused       // what else it sends is dropped
	ended
)

func (c *conn) serve() {
	if c.paced != nil {
		if first := c.paced.peek(); len(first) > 0 && isHTTP(first) {
			c.serveBulletin(first)
			_ = c.raw.Close()
			c.end()
			return
		}
	}
	first, err := c.frames.Peek()
	if c.paced != nil {
		c.paced.endTurn() // if the handshake failed without a word
	}
	if err == nil && isHTTP(first) {
		c.dropAt.Store(0)
		c.door.serveHTTP(c.asHTTP(first))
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
		c.reading.Add(c, "", "frames", "frames.buf")
		c.writing.Add(c.out)
		socket.Footprint(c.stream, &c.reading, &c.writing)
		if c.polled = true; c.door.poller.Take(c.raw, c.read) {
			return
		}
		c.polled = false
	}
	c.read(false)
}

// frame is valid until the next is read.
type frame struct {
	kind wire.Type
	body []byte
	err  error
}

// quickBytes of appends are handled in some tens of microseconds.
const quickBytes = 64 << 10

var renewField = (&pb.Request{}).ProtoReflect().Descriptor().Fields().ByName("renew").Number()

// isQuick is true of what a fleet sends all the time. Any other request, and a connection's end, may
// wait for a lock that a flood of readers keeps busy.
func (f frame) isQuick() bool {
	if f.kind == wire.TypeRequest {
		_, request, _ := wire.SplitID(f.body)
		field, _, size := protowire.ConsumeField(request)
		return size == len(request) && (field == renewField && size <= upstream.MaxRenewalBytes || field == publishField && size <= quickBytes)
	}
	return f.kind == wire.TypeProbe || f.kind == wire.TypeAppends && len(f.body) <= quickBytes
}

// read implements socket.Reader. Without the poller, it returns when the connection has ended.
func (c *conn) read(inRound bool) (leave bool) {
	for c.inRound = inRound; c.phase == serving; {
		var f frame
		if c.next != nil {
			f, c.next = *c.next, nil
		} else if f.kind, f.body, f.err = c.frames.Next(); errors.Is(f.err, socket.ErrDrained) {
			c.frames.Rest()
			return false
		} else if errors.Is(f.err, errMustLeave) {
			return true
		}
		if inRound && !f.isQuick() {
			c.next = new(f)
			return true
		}
		if f.err == nil {
			f.err = c.handleFrame(f.kind, f.body)
		}
		switch c.leaveRoom(); {
		case f.err == nil:
			c.dropAt.Store(0)
		case inRound:
			c.next = &frame{err: f.err}
			return true
		default:
			c.refuse(f.err)
		}
	}
	if c.phase == refused {
		if _, err := io.Copy(io.Discard, c.raw); !errors.Is(err, socket.ErrDrained) {
			c.out.Close()
			c.end()
		}
	}
	return false
}

// refuse tells the client why the door stops serving it, unless the connection just broke.
func (c *conn) refuse(cause error) {
	c.door.upstream.Queries.WithdrawAll(c.raw)
	refusal := refusalFor(cause)
	if refusal == nil {
		_ = c.raw.Close()
		c.end()
		return
	}
	c.phase = refused
	c.out.SendMessage(wire.TypeError, refusal)
	// Closing with bytes unread would reset the connection, and the client might never see why.
	c.door.cfg.Clock.AfterFunc(lingerAfterRefusal, func() { _ = c.raw.Close() })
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
