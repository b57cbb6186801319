package fault

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// UDP is the state of the path that a client's datagrams take, each way. The zero value is a sound one.
type UDP struct {
	// Loss is the share that is dropped, and Reorder the share that is held for ReorderBy, so that others pass it.
	Loss, Reorder float64
	// MTU, if set, is the largest IP packet that gets through. As behind most tunnels, nobody hears of a larger one.
	MTU int
	// RebindEvery, if set, is how long a socket keeps its address, as behind a NAT. What is sent to an old one is lost.
	RebindEvery time.Duration
}

// ReorderBy is more than an append takes in one zone.
const ReorderBy = 10 * time.Millisecond

// The headers of UDP and IP.
const ipv4Headers, ipv6Headers = 28, 48

// Datagrams opens a client's connected UDP socket with dial, which it calls again whenever the address is to change.
func (inj *Injector) Datagrams(dial func() (net.Conn, error), far Side) (net.Conn, error) {
	socket, err := dial()
	if inj == nil || err != nil {
		return socket, err
	}
	c := &datagrams{inj: inj, far: far, dial: dial, distance: inj.distanceTo(socket.RemoteAddr().String()), headers: ipv4Headers, socket: socket}
	if to, ok := socket.RemoteAddr().(*net.UDPAddr); ok && to.IP.To4() == nil {
		c.headers = ipv6Headers
	}
	if under, ok := socket.(notifier); ok {
		return notifying{c, under}, nil
	}
	return c, nil
}

// A notifier is a socket that hands over what arrives, one datagram at a time. Its address must not be made to change.
type notifier interface{ Notify(take func([]byte)) }

type notifying struct {
	*datagrams
	under notifier
}

func (c notifying) Notify(take func([]byte)) {
	var taking sync.Mutex
	inTurn := func(packet []byte) {
		taking.Lock()
		defer taking.Unlock()
		take(packet)
	}
	c.under.Notify(func(packet []byte) {
		if c.arrives(packet, inTurn) {
			inTurn(packet)
		}
	})
}

// arrives reports whether a datagram comes in at once. If it is held up, later gets a copy when that is due.
func (c *datagrams) arrives(packet []byte, later func([]byte)) bool {
	delay, passes := c.fate(len(packet), false)
	if passes && delay > 0 {
		kept := append([]byte{}, packet...)
		after(delay, func() { later(kept) })
	}
	return passes && delay == 0
}

type datagrams struct {
	inj      *Injector
	far      Side
	dial     func() (net.Conn, error)
	distance distance
	headers  int

	mu       sync.Mutex
	socket   net.Conn
	rebindAt clock.Instant // 0 while addresses last
	late     [][]byte      // received, held up, and now due
	deadline time.Time     // for reads
	closed   bool
}

// fate says whether a datagram of n bytes gets through, and how long it takes.
func (c *datagrams) fate(n int, out bool) (delay time.Duration, passes bool) {
	network, udp := c.inj.net(), c.inj.links.udp()
	cut := network.cutsIn(c.far, c.distance)
	if out {
		cut = network.cutsOut(c.far, c.distance)
	}
	if cut || udp.MTU > 0 && n+c.headers > udp.MTU || rand.Float64() < udp.Loss {
		return 0, false
	}
	c.distance.count(n)
	if delay = network.Delay + c.distance.oneWay; rand.Float64() < udp.Reorder {
		delay += ReorderBy
	}
	return delay, true
}

// Write reports no error of a datagram that is lost or held up, as a network does not.
func (c *datagrams) Write(p []byte) (int, error) {
	switch delay, passes := c.fate(len(p), true); {
	case !passes:
	case delay == 0:
		return c.bound().Write(p)
	default:
		packet := bytes.Clone(p)
		after(delay, func() { _, _ = c.bound().Write(packet) })
	}
	return len(p), nil
}

// WriteNow implements socket.NowWriter.
func (c *datagrams) WriteNow(p []byte) int {
	n, _ := c.Write(p)
	return n
}

// bound returns the socket to send from, which is a new one if the old one's time is up.
func (c *datagrams) bound() net.Conn {
	every := c.inj.links.udp().RebindEvery
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case every == 0 || c.closed:
		c.rebindAt = 0
	case c.rebindAt == 0: // so that a fleet's addresses do not all change at once
		c.rebindAt = trueClock.Now().Add(1 + rand.N(every))
	case trueClock.Now() >= c.rebindAt:
		if next, err := c.dial(); err == nil { // otherwise the next datagram tries again
			_ = c.socket.Close()
			c.socket, c.rebindAt = next, trueClock.Now().Add(every)
			_ = next.SetReadDeadline(c.deadline)
		}
	}
	return c.socket
}

func (c *datagrams) Read(p []byte) (int, error) {
	for {
		socket, late := c.next()
		if late != nil {
			return copy(p, late), nil
		}
		n, err := socket.Read(p)
		if err != nil {
			if c.wasInterrupted(socket, err) {
				continue
			}
			return n, err
		}
		if c.arrives(p[:n], c.deliver) {
			return n, nil
		}
	}
}

// deliver interrupts a Read that waits, for a datagram that was held up.
func (c *datagrams) deliver(packet []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.late = append(c.late, packet)
	_ = c.socket.SetReadDeadline(longAgo)
}

// next returns a datagram that was held up, or else the socket to read.
func (c *datagrams) next() (socket net.Conn, late []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.late) == 0 || c.closed {
		return c.socket, nil
	}
	if late, c.late = c.late[0], c.late[1:]; len(c.late) == 0 {
		_ = c.socket.SetReadDeadline(c.deadline)
	}
	return nil, late
}

// wasInterrupted reports whether a read failed only because of deliver or bound.
func (c *datagrams) wasInterrupted(socket net.Conn, err error) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return socket != c.socket || errors.Is(err, os.ErrDeadlineExceeded) && until(c.deadline) > 0
}

func (c *datagrams) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.deadline = t
	return c.socket.SetReadDeadline(t)
}

// A write does not wait, so only reads have a deadline.
func (c *datagrams) SetWriteDeadline(time.Time) error { return nil }
func (c *datagrams) SetDeadline(t time.Time) error    { return c.SetReadDeadline(t) }

func (c *datagrams) LocalAddr() net.Addr  { return c.current().LocalAddr() }
func (c *datagrams) RemoteAddr() net.Addr { return c.current().RemoteAddr() }

func (c *datagrams) current() net.Conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.socket
}

func (c *datagrams) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	return c.socket.Close()
}
