package fault

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/net/socket"
)

// Side says who is at the far end of a connection.
type Side uint8

// The sides are bits, so that a partition can name both.
const (
	Servers Side = 1 << iota
	Clients      // clients and gateways

	// Anyone is both sides. A connection with Anyone is cut only when both are.
	Anyone = Servers | Clients
)

// Conn wraps a connection that was just dialled or accepted, below TLS.
//
// A partition looks as it does over TCP. Nothing crosses it, not even a close, and nothing reports
// an error. Writes fill a send buffer and then block. When it heals, all that was held arrives, in order.
func (inj *Injector) Conn(c net.Conn, far Side) net.Conn {
	if inj == nil {
		return c
	}
	w := &conn{Conn: c, inj: inj, distance: inj.distanceTo(c.RemoteAddr().String()), closed: make(chan struct{})}
	w.whenDue = func() { w.flush(false) }
	w.in.init(c.SetReadDeadline)
	w.out.init(c.SetWriteDeadline)
	w.far.Store(uint32(far))
	return w
}

// Identify says who is at the far end of what Conn returned, once a handshake has shown it.
func Identify(c net.Conn, far Side) {
	if w, ok := c.(*conn); ok {
		w.far.Store(uint32(far))
	}
}

// Dial opens and wraps a TCP connection. Across a partition it hangs, where a plain dial would
// learn whether anyone is listening.
func (inj *Injector) Dial(ctx context.Context, d socket.Dialer, addr string, far Side) (net.Conn, error) {
	for inj != nil {
		n, way := inj.net(), inj.distanceTo(addr)
		if !n.cutsOut(far, way) && !n.cutsIn(far, way) {
			break
		}
		select {
		case <-inj.change(n):
		case <-ctx.Done():
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
		}
	}
	if _, plain := d.(socket.TCP); plain && inj != nil && inj.zone != nil {
		d = &net.Dialer{LocalAddr: &net.TCPAddr{IP: inj.zone.Source.AsSlice()}}
	}
	c, err := d.DialContext(ctx, "tcp", addr)
	if err != nil || inj == nil {
		return c, err
	}
	sleep(2 * inj.distanceTo(addr).oneWay)    // TCP's handshake
	return inj.Conn(socket.Wrap(c), far), nil // the caller cannot wrap it through the injector
}

func (s Side) covers(far Side) bool { return s&far == far }

// conn passes calls straight through while its network is calm and nothing is queued.
type conn struct {
	net.Conn
	inj      *Injector
	far      atomic.Uint32
	distance distance
	in, out  flow
	closed   chan struct{} // closed with both flows locked
	whenDue  func()        // flush, bound once

	recall    func() // set while a socket.Poller reads; guarded by in.mu
	recalling atomic.Bool
}

// NetConn returns the connection beneath, for questions about its socket.
func (c *conn) NetConn() net.Conn { return c.Conn }

// path returns the network, and whether it cuts one of this connection's flows.
func (c *conn) path(f *flow) (n Network, cut bool) {
	n, far := c.inj.net(), Side(c.far.Load())
	if f == &c.in {
		return n, n.cutsIn(far, c.distance)
	}
	return n, n.cutsOut(far, c.distance)
}

func (c *conn) calm(f *flow) bool {
	n, cut := c.path(f)
	return !cut && n.Delay == 0 && (f == &c.in || c.distance.oneWay == 0)
}

func (c *conn) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}

// usable returns the error that a call on the flow must fail with now, if any.
func (c *conn) usable(f *flow) error {
	switch {
	case c.isClosed():
		return net.ErrClosed
	case !f.deadline.IsZero() && !trueClock.Wall().Before(f.deadline):
		return os.ErrDeadlineExceeded
	}
	return f.broken
}

// arrived reports whether the first packet that has come in may be handed over. If not, it waits until that
// may have changed, or one of the ends comes.
func (c *conn) arrived() bool {
	var healed <-chan struct{}
	f := &c.in
	timeout := until(f.deadline)
	if n, cut := c.path(f); cut {
		healed = c.inj.change(n)
	} else if len(f.queue) > 0 {
		early := f.queue[0].due.Sub(trueClock.Now())
		if early <= 0 {
			return true
		}
		timeout = min(timeout, early)
	} else if !f.pumping {
		return false // it healed just now, and nothing would end the wait
	}
	f.wait(f.added, timeout, healed, c.closed)
	return false
}

func (c *conn) Read(p []byte) (int, error) {
	f := &c.in
	f.turn.Lock()
	defer f.turn.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	if c.recall != nil {
		return c.readPolled(p)
	}
	for {
		if err := c.usable(f); err != nil {
			return 0, err
		}
		network, cut := c.path(f)
		switch {
		case f.pumping:
		case network.Delay > 0 && !f.ended():
			f.setPumping(true)
			go c.readAhead(max(len(p), 1<<10))
		case len(f.queue) == 0 && !cut:
			f.mu.Unlock()
			n, err := c.Conn.Read(p)
			f.mu.Lock()
			if err != nil && c.isClosed() {
				return n, net.ErrClosed
			}
			if c.calm(f) || errors.Is(err, os.ErrDeadlineExceeded) {
				return n, err
			}
			f.put(bytes.Clone(p[:n]), err, c.inj.net().Delay)
			continue
		}
		if c.arrived() {
			data, err := f.take(len(p))
			return copy(p, data), err
		}
	}
}

// readAhead notes when bytes really arrive, so that they are delayed side by side and not one after another.
func (c *conn) readAhead(size int) {
	f, buf := &c.in, make([]byte, size)
	f.mu.Lock()
	defer f.mu.Unlock()
	for !c.isClosed() && !f.ended() && c.inj.net().Delay > 0 {
		if f.full() {
			f.wait(f.taken, forever, nil, c.closed)
			continue
		}
		f.mu.Unlock()
		n, err := c.Conn.Read(buf)
		f.mu.Lock()
		f.put(bytes.Clone(buf[:n]), err, c.inj.net().Delay)
		if n == len(buf) && n < 256<<10 {
			buf = make([]byte, 2*n)
		}
	}
	f.setPumping(false)
	f.added.Ring()
}

// WriteNow implements socket.NowWriter, so that a calm network costs about what it does with no injector.
func (c *conn) WriteNow(p []byte) int {
	f := &c.out
	f.mu.Lock()
	defer f.mu.Unlock()
	if c.usable(f) != nil || f.full() {
		return 0
	}
	if f.pumping || !c.calm(f) {
		c.send(bytes.Clone(p), nil)
		return len(p)
	}
	n := socket.WriteNow(c.Conn, p)
	c.distance.count(n)
	return n
}

func (c *conn) Write(p []byte) (int, error) {
	f := &c.out
	f.turn.Lock()
	defer f.turn.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	for {
		if err := c.usable(f); err != nil {
			return 0, err
		}
		if !f.pumping && c.calm(f) {
			f.mu.Unlock()
			defer f.mu.Lock()
			n, err := c.Conn.Write(p)
			c.distance.count(n)
			return n, err
		}
		if !f.full() {
			break
		}
		f.wait(f.taken, until(f.deadline), nil, c.closed)
	}
	c.send(bytes.Clone(p), nil)
	return len(p), nil
}

// send queues bytes, or the end of the stream. It needs c.out.mu.
func (c *conn) send(data []byte, end error) {
	f := &c.out
	c.distance.count(len(data))
	if f.put(data, end, c.inj.net().Delay+c.distance.oneWay); !f.pumping && len(f.queue) > 0 {
		f.setPumping(true)
		at(f.queue[0].due, c.whenDue)
	}
}

// flush sends what is due, and has itself called again for the rest. It takes a goroutine only if it must wait.
// A write that fails is dropped, as the kernel would drop it: the connection is broken, and the next call says so.
func (c *conn) flush(mayWait bool) {
	f := &c.out
	f.mu.Lock()
	defer f.mu.Unlock()
	for len(f.queue) > 0 {
		first := f.queue[0]
		switch network, cut := c.path(f); {
		case first.due > trueClock.Now():
			at(first.due, c.whenDue)
			return
		case !mayWait:
			if !cut && first.end == nil {
				n := socket.WriteNow(c.Conn, first.data)
				if _, _ = f.take(n); n == len(first.data) {
					continue
				}
			}
			go c.flush(true)
			return
		case cut:
			f.wait(f.added, forever, c.inj.change(network), nil)
		case first.end != nil:
			_ = c.Conn.Close()
			return
		default:
			data, _ := f.take(window)
			f.mu.Unlock()
			_, err := c.Conn.Write(data)
			if f.mu.Lock(); err != nil {
				f.broken = err
			}
		}
	}
	f.setPumping(false)
}

// Close ends the calls in progress at once. The far end learns of it after all that was written.
func (c *conn) Close() error {
	for _, f := range []*flow{&c.in, &c.out} {
		f.mu.Lock()
		defer f.mu.Unlock()
	}
	if c.isClosed() {
		return net.ErrClosed
	}
	close(c.closed)
	f := &c.out
	if !f.pumping && c.calm(f) {
		return c.Conn.Close()
	}
	if c.recall != nil {
		c.recall()
	} else if f.pumping {
		_ = c.Conn.SetReadDeadline(longAgo) // fails only on a closed socket
	} else {
		defer func() { _ = c.Conn.SetDeadline(longAgo) }() // for a direct write too, and after send has cleared its deadline
	}
	c.send(nil, net.ErrClosed)
	return nil
}

func (c *conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *conn) SetReadDeadline(t time.Time) error  { return c.setDeadline(&c.in, t) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.setDeadline(&c.out, t) }

func (c *conn) setDeadline(f *flow, t time.Time) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if c.isClosed() {
		return net.ErrClosed
	}
	f.deadline = t
	f.added.Ring()
	f.taken.Ring()
	if f.pumping {
		return nil
	}
	return f.setSocketDeadline(t)
}
