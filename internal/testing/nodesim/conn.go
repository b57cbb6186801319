package nodesim

import (
	"bytes"
	"cmp"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// conn is one end of a connection.
type conn struct {
	process       *process
	peer          *conn
	local, remote net.Addr
	changed       sync.Cond
	writing       sync.Mutex // keeps each Write whole

	flying   []packet // to the peer
	unread   int      // bytes sent that the peer has not read
	received bytes.Buffer

	closed, hungUp, reset bool
	// silent says that its host lost power, or that the network drops all its packets.
	silent bool
	// interrupted says that the read deadline is in the past.
	interrupted bool
}

// A packet with no data ends the stream.
type packet struct {
	due  time.Duration
	data []byte
}

func newConn(p *process, local, remote net.Addr) *conn {
	c := &conn{process: p, local: local, remote: remote}
	c.changed.L, p.conns = &p.w.mu, append(p.conns, c)
	return c
}

func (c *conn) send(data []byte) {
	w := c.process.w
	delay := w.latency(c.process.host, c.peer.process.host)
	c.flying, c.unread = append(c.flying, packet{w.now() + delay, data}), c.unread+len(data)
	if len(c.flying) == 1 {
		w.after(delay, c.deliver)
	}
}

func (c *conn) deliver() {
	w, peer := c.process.w, c.peer
	if c.silent || c.reset || peer.silent {
		c.flying = nil
		return
	}
	if w.net.blocked(c.process.host, peer.process.host) {
		w.after(w.hold(retransmitAfter+c.process.dice.upTo(retransmitAfter, 10*retransmitAfter)), c.deliver)
		return
	}
arriving:
	for ; len(c.flying) > 0 && c.flying[0].due <= w.now(); c.flying = c.flying[1:] {
		switch data := c.flying[0].data; {
		case w.net.loses(c.process.host, peer.process.host, data):
			c.flying[0].due = w.now() + retransmitAfter
			break arriving
		case data == nil:
			peer.hungUp = true
		case peer.closed:
			w.after(w.latency(peer.process.host, c.process.host), c.abort)
		case c.process.host.starves(data), w.withholds(c.process.host, data):
			c.flying = nil
			c.abort()
			peer.abort()
			return
		default:
			peer.received.Write(data)
		}
	}
	peer.changed.Broadcast()
	if len(c.flying) > 0 {
		w.after(c.flying[0].due-w.now(), c.deliver)
	}
}

// abort is the arrival of a reset.
func (c *conn) abort() {
	c.reset = true
	c.changed.Broadcast()
}

func (c *conn) vanish() {
	c.silent = true
	c.process.w.after(c.process.dice.upTo(time.Second, keepAlive), c.peer.abort)
}

func (c *conn) close() {
	if c.closed {
		return
	}
	c.closed = true
	c.process.conns = slices.DeleteFunc(c.process.conns, func(o *conn) bool { return o == c })
	if w := c.process.w; c.peer.room() == 0 { // it cannot send, and so would never be refused
		w.after(w.latency(c.process.host, c.peer.process.host), c.peer.abort)
	}
	c.send(nil)
	c.changed.Broadcast()
}

func (c *conn) Read(b []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for ; ; c.changed.Wait() {
		switch c.process.awake(); {
		case c.closed:
			return 0, net.ErrClosed
		case c.interrupted:
			return 0, os.ErrDeadlineExceeded
		case c.received.Len() > 0:
			n, _ := c.received.Read(b)
			if c.peer.room() == 0 {
				c.peer.changed.Broadcast()
			}
			c.peer.unread -= n
			return n, nil
		case c.hungUp:
			return 0, io.EOF
		case c.reset:
			return 0, &net.OpError{Op: "read", Net: "tcp", Err: syscall.ECONNRESET}
		}
	}
}

func (c *conn) room() int {
	return max(cmp.Or(c.peer.process.host.window, c.process.w.setup.SocketBytes)-c.unread, 0)
}

// take sends as much as the socket's buffers have room for.
func (c *conn) take(b []byte) int {
	n := min(len(b), c.room())
	if n > 0 {
		c.send(bytes.Clone(b[:n]))
	}
	return n
}

func (c *conn) Write(b []byte) (n int, _ error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for ; ; c.changed.Wait() {
		if c.process.awake(); c.closed {
			return n, net.ErrClosed
		} else if c.reset {
			return n, &net.OpError{Op: "write", Net: "tcp", Err: syscall.EPIPE}
		}
		if n += c.take(b[n:]); n == len(b) {
			return n, nil
		}
	}
}

// WriteNow implements socket.NowWriter.
func (c *conn) WriteNow(b []byte) int {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	if c.process.awake(); c.closed || c.reset {
		return 0
	}
	return c.take(b)
}

// HungUp is for socket.HungUp.
func (c *conn) HungUp() bool {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	return c.closed || c.hungUp || c.reset
}

func (c *conn) Close() error {
	c.process.w.locked(func() {
		c.process.awake()
		c.close()
	})
	return nil
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }

// SetReadDeadline heeds only the distant past, with which net/http interrupts a read. Other deadlines are in real time.
func (c *conn) SetReadDeadline(t time.Time) error {
	c.process.w.locked(func() {
		c.interrupted = !t.IsZero() && t.Year() < 2000
		c.changed.Broadcast()
	})
	return nil
}

func (c *conn) SetDeadline(t time.Time) error    { return c.SetReadDeadline(t) }
func (c *conn) SetWriteDeadline(time.Time) error { return nil }
