// Package rpc carries calls between nodes. A call has a connection to itself, on which both sides may send
// frames until the callee ends it. Connections are reused, and one whose other side falls silent is closed.
// Silence is that no byte moves: a large frame may take any time on a slow link. A callee that is alive
// but stuck falls silent too: see Conn.FallSilentWhile.
package rpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	typeWorking = wire.TypePeer + iota // its sender is still at it
	typeDone                           // ends a call; the body is its result
	typeFailed                         // ends a call; pb.Error
	// TypeUser and the types above it belong to the services.
	TypeUser

	// A callee shows this often that it is alive, and a caller gives up after timeout with no sign of that.
	pulse   = 250 * time.Millisecond
	timeout = 8 * pulse
	// A caller that has another node to ask gives up sooner.
	shortTimeout = 2 * pulse
	// A callee that has asked its caller for something waits this long for a sign of life. A caller that takes
	// frames gives one once in each timeout, since it may be slow to get to the question.
	callerTimeout = 5 * timeout
	// maxIdle connections to one node are kept. One that has been idle for idleFor is not used again: its
	// other end may have lost power and come back, and finding that out would fail a call.
	maxIdle = 48
	idleFor = timeout
	// A larger request may not fit in the socket, so the caller listens for pulses while it is written.
	smallRequest = 16 << 10
)

// ErrUnreachable is wrapped when a call got no answer.
var ErrUnreachable = errors.New("no answer")

// ErrReset is such a failure, in which the callee had taken the connection. It shows nothing about any other connection.
var ErrReset = fmt.Errorf("%w", ErrUnreachable)

// Conn is one side of a call. Send may be called concurrently.
type Conn struct {
	conn   net.Conn
	frames *wire.Reader
	clock  clock.Clock   // only of a callee
	kept   clock.Instant // when a caller last put it aside

	// stuck is set during a callee's call, and quiet counts the pulses that it has left out since its last frame.
	stuck atomic.Pointer[func() bool]
	quiet atomic.Int32

	sending sync.Mutex
	buf     []byte
}

func newConn(conn net.Conn) *Conn { return &Conn{conn: conn, frames: wire.NewReader(conn)} }

// Send writes one frame, whose body is the parts one after another.
func (c *Conn) Send(t wire.Type, parts ...[]byte) error {
	c.sending.Lock()
	defer c.sending.Unlock()
	defer c.quiet.Store(0)
	return c.write(t, parts...)
}

// FallSilentWhile has a callee send no pulses for the present call while stuck says so. Only its frames then keep
// the caller waiting, and without any the call ends.
func (c *Conn) FallSilentWhile(stuck func() bool) { c.stuck.Store(&stuck) }

var errStuck = errors.New("the call makes no progress")

// sendPulse sends nothing while another frame is being written, which shows life as well.
func (c *Conn) sendPulse() error {
	if !c.sending.TryLock() {
		return nil
	}
	defer c.sending.Unlock()
	if stuck := c.stuck.Load(); stuck != nil && (*stuck)() {
		if time.Duration(c.quiet.Add(1))*pulse > timeout {
			return errStuck
		}
		return nil
	}
	c.quiet.Store(0)
	return c.write(typeWorking)
}

func (c *Conn) write(t wire.Type, parts ...[]byte) error {
	c.buf = wire.BeginFrame(c.buf[:0], t)
	for _, p := range parts {
		c.buf = append(c.buf, p...)
	}
	wire.EndFrame(c.buf)
	_, err := c.conn.Write(c.buf)
	return err
}

// ShowArrivals has sign called now and then while a frame is arriving, so that its sender can tell a slow link from a broken one.
func ShowArrivals(frames *wire.Reader, clk clock.Clock, sign func()) {
	last := clk.Now()
	frames.Partial = func() {
		if now := clk.Now(); now.Sub(last) >= pulse {
			last = now
			sign()
		}
	}
}

// Next returns the caller's next frame to a callee. Its body, like the request's, is valid until the next.
// A caller that has been paused or cut off must not keep what the callee holds, so it may be silent only so long.
func (c *Conn) Next() (wire.Type, []byte, error) {
	timer := c.clock.AfterFunc(callerTimeout, func() { _ = c.conn.Close() })
	defer timer.Stop()
	for ; ; timer.Reset(callerTimeout) {
		if t, body, err := c.frames.Next(); err != nil || t != typeWorking {
			return t, body, err
		}
	}
}

// Handler answers one call. Its context ends if the caller is found to be gone.
type Handler func(ctx context.Context, c *Conn, t wire.Type, request []byte) (result []byte, _ error)

// Serve answers the calls on a connection until it or the context ends.
func Serve(ctx context.Context, clk clock.Clock, conn net.Conn, handle Handler) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	c := newConn(conn)
	c.clock = clk
	ShowArrivals(c.frames, clk, func() { _ = c.Send(typeWorking) }) // or else the next read fails too
	for {
		t, request, err := c.frames.Next()
		if err != nil || ctx.Err() != nil { // the connection closes a moment later, and a caller that has heard nothing dials again
			return
		}
		if t == typeWorking {
			continue // left over from the last call
		}
		c.stuck.Store(nil)
		c.quiet.Store(0)
		stop := c.showLife(clk, pulse, cancel)
		result, err := handle(ctx, c, t, request)
		if stop(); ctx.Err() != nil {
			return // the work was cut short, and with no answer the caller asks another node
		} else if err != nil {
			failure, coded := errors.AsType[*pb.Error](err)
			if !coded {
				failure = &pb.Error{Message: strings.ToValidUTF8(err.Error(), "?")}
			}
			err = c.Send(typeFailed, wire.AppendMessage(nil, failure))
		} else {
			err = c.Send(typeDone, result)
		}
		if err != nil {
			return
		}
	}
}

// showLife sends pulses until stop is called. One that comes late is passed over by the next call.
func (c *Conn) showLife(clk clock.Clock, every time.Duration, gone func()) (stop func()) {
	var mu sync.Mutex
	var timer clock.Timer
	stopped := false
	mu.Lock()
	defer mu.Unlock()
	timer = clk.AfterFunc(every, func() {
		if c.sendPulse() != nil {
			gone()
			return
		}
		mu.Lock()
		defer mu.Unlock()
		if !stopped {
			timer.Reset(every)
		}
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		stopped = true
		timer.Stop()
	}
}

// Client makes calls to one service. It is safe for concurrent use.
type Client struct {
	Net     *transport.Network
	Clock   clock.Clock
	Service transport.Service

	mu     sync.Mutex
	idle   map[address][]*Conn
	closed bool
}

type address struct {
	id   uint64
	addr string
}

// Call is one call. The bodies that its functions get are valid only until they return.
type Call struct {
	Type    wire.Type
	Request []byte
	// Impatient gives up on a silent callee sooner. One that is at work may still take any time.
	Impatient bool
	// Frame, if set, takes the frames that precede the result. An error ends the call.
	Frame func(c *Conn, t wire.Type, body []byte) error
	// Result, if set, takes the result.
	Result func(body []byte) error
}

func (c *Call) timeout() time.Duration {
	if c.Impatient {
		return shortTimeout
	}
	return timeout
}

// Do makes a call. It returns the callee's error with its code, or that of one of the call's functions.
// The callee may get the request twice.
func (c *Client) Do(ctx context.Context, to *pb.Member, call Call) error {
	key := address{to.GetId(), to.GetPeerAddr()}
	// Only the first try takes an idle connection. Other calls keep bringing those, and the callee may hang up on each.
	for conn, reused := c.take(key); ; reused = false {
		if !reused {
			dialing, cancel := clock.WithTimeout(ctx, c.Clock, call.timeout()+3*c.Net.Distance(to.GetId())) // for TCP, TLS and the hello
			raw, err := c.Net.Dial(dialing, to, c.Service)
			if cancel(); err != nil {
				return unreachable(ctx, to, err)
			}
			conn = newConn(raw)
		}
		x := exchange{Conn: conn, Call: call}
		err := x.run(ctx, c.Clock)
		if x.ended {
			c.keep(key, conn)
			return err
		}
		_ = conn.conn.Close()
		if x.broken == nil {
			return err
		}
		// An idle connection may have been closed long ago, by a node that has since come back.
		if !reused || x.heard || x.silent || ctx.Err() != nil {
			return unreachable(ctx, to, x.broken)
		}
	}
}

func unreachable(ctx context.Context, to *pb.Member, cause error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	kind := ErrUnreachable
	if errors.Is(cause, syscall.ECONNRESET) || errors.Is(cause, syscall.EPIPE) {
		kind = ErrReset
	}
	return fmt.Errorf("%w from node %d: %v", kind, to.GetId(), cause) //nolint:errorlint // its code is not the callee's
}

// exchange is one attempt at a call.
type exchange struct {
	*Conn
	Call
	heard, silent bool
	ended         bool  // the connection can carry another call
	broken        error // why the connection failed
}

func (x *exchange) run(ctx context.Context, clk clock.Clock) error {
	timeout, hangUp := x.timeout(), func() { _ = x.conn.Close() }
	timer, unwatch := clk.AfterFunc(timeout, hangUp), context.AfterFunc(ctx, hangUp)
	defer func() { x.ended = unwatch() && x.ended && !x.silent }()
	x.frames.Partial = func() { timer.Reset(timeout) }
	if x.Frame != nil {
		defer x.showLife(clk, timeout, func() {})() // what has arrived can still be read
	}
	var err error
	if len(x.Request) <= smallRequest {
		err = x.Send(x.Type, x.Request)
	} else {
		var writing sync.WaitGroup
		writing.Go(func() { _ = x.Send(x.Type, x.Request) }) // or else no answer comes
		defer func() {
			if !x.ended {
				hangUp()
			}
			writing.Wait()
		}()
	}
	for {
		var t wire.Type
		var body []byte
		if err == nil {
			t, body, err = x.frames.Next()
		}
		// The time that the call's own functions take is not the callee's.
		if x.silent = !timer.Stop(); err != nil {
			if x.broken = err; x.silent {
				x.broken = fmt.Errorf("it was silent for %v", timeout)
			}
			return x.broken
		}
		x.heard = x.heard || t != typeWorking
		switch {
		case t == typeFailed:
			failure := new(pb.Error)
			if err := wire.ParseMessage(body, failure); err != nil {
				return err
			}
			x.ended = true
			return failure
		case t == typeDone:
			if x.ended = true; x.Result == nil {
				return nil
			}
			return x.Result(body)
		case t != typeWorking && x.Frame != nil:
			if err := x.Frame(x.Conn, t, body); err != nil {
				return err
			}
		}
		timer.Reset(timeout)
	}
}

func (c *Client) take(key address) (*Conn, bool) {
	now := c.Clock.Now()
	c.mu.Lock()
	conns := c.idle[key]
	if last := len(conns) - 1; last >= 0 && now.Sub(conns[last].kept) < idleFor {
		defer c.mu.Unlock()
		c.idle[key] = conns[:last]
		return conns[last], true
	}
	delete(c.idle, key)
	c.mu.Unlock()
	for _, old := range conns {
		_ = old.conn.Close()
	}
	return nil, false
}

func (c *Client) keep(key address, conn *Conn) {
	conn.kept = c.Clock.Now()
	c.mu.Lock()
	room := !c.closed && len(c.idle[key]) < maxIdle
	if room {
		if c.idle == nil {
			c.idle = map[address][]*Conn{}
		}
		c.idle[key] = append(c.idle[key], conn)
	}
	c.mu.Unlock()
	if !room {
		_ = conn.conn.Close()
	}
}

// Close closes the idle connections, and the others as their calls end.
func (c *Client) Close() {
	c.mu.Lock()
	idle := c.idle
	c.idle, c.closed = nil, true
	c.mu.Unlock()
	for _, conns := range idle {
		for _, conn := range conns {
			_ = conn.conn.Close()
		}
	}
}
