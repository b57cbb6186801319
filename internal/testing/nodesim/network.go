package nodesim

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

// A host is a machine with an address. It runs one process at a time.
type host struct {
	name      string
	ip        netip.Addr
	zone      int
	dice      dice
	process   *process
	wallError time.Duration
	// lag is the chance that something which it sends is held up for seconds.
	lag float64
	// delay is added to all that it sends, and noTCP leaves its dials unanswered.
	delay time.Duration
	noTCP bool
	// starved keeps it from copying the bundles of set 0.
	starved bool
	// window, if set, is how much may be on its way to the host on one connection.
	window int
	// leaving says that the operator has asked to take it out of its set, after which an erasure may empty its disk.
	leaving bool
	// learning says that it is an added server which has never been a voter, and dropped that a leader has taken it out of set 0.
	// emptying says that it has yet to give up the runs that it had then.
	learning, dropped, emptying bool
	// keeps is the runs folder of its own set, once that set's removal has been cancelled.
	keeps string
}

func (h *host) String() string { return h.name }

func (h *host) addr(port uint16) string { return netip.AddrPortFrom(h.ip, port).String() }

// network carries streams as TCP does: a lost packet is a delay, and what a cut held up arrives after it.
type network struct {
	hosts     []*host
	listeners map[string]*listener
	// cuts counts the faults that block each direction between two hosts.
	cuts map[[2]*host]int
	// largest has, for each direction that loses large packets, the most bytes that one write can get across.
	largest map[[2]*host]int
	// detours sends what is dialled at one host to another, as a stale DNS record or a reused address does.
	detours map[detour]*host
	loss    float64
	// heldUntil is when the last packet that a cut or a lag has held up is tried again or arrives.
	heldUntil time.Duration
}

// detour applies to dials from one host, or from all if that is nil.
type detour struct{ from, to *host }

const (
	retransmitAfter = 200 * time.Millisecond
	keepAlive       = 15 * time.Second
)

func (w *world) newHost(name string) *host {
	w.mu.Lock()
	defer w.mu.Unlock()
	h := &host{name: name, ip: netip.AddrFrom4([4]byte{127, 0, 1, byte(1 + len(w.net.hosts))}), dice: newDice(w.seed, name)}
	h.zone = len(w.net.hosts) % zones
	w.net.hosts = append(w.net.hosts, h)
	return h
}

func (n *network) blocked(from, to *host) bool { return n.cuts[[2]*host{from, to}] > 0 }

func (n *network) loses(from, to *host, data []byte) bool {
	largest, limited := n.largest[[2]*host{from, to}]
	return limited && len(data) > largest
}

func (w *world) latency(from, to *host) time.Duration {
	d := from.delay + w.distance(from, to) + w.setup.Latency/2 + from.dice.upTo(w.setup.Latency)
	if from.dice.chance(w.net.loss) {
		d += retransmitAfter
	}
	if from.dice.chance(from.lag) {
		d = w.hold(d + from.dice.upTo(2*time.Second, 8*time.Second))
	}
	return d
}

func (w *world) hold(d time.Duration) time.Duration {
	w.net.heldUntil = max(w.net.heldUntil, w.now()+d)
	return d
}

func (w *world) awaitHeldPackets() {
	var held time.Duration
	w.locked(func() { held = w.net.heldUntil - w.now() })
	w.sleep(held)
}

// route needs w.mu.
func (n *network) route(from *host, ip netip.Addr) *host {
	for _, h := range n.hosts {
		if h.ip != ip {
			continue
		}
		for _, d := range []detour{{from, h}, {nil, h}} {
			if other := n.detours[d]; other != nil {
				return other
			}
		}
		return h
	}
	return nil
}

// DialContext implements socket.Network.
func (p *process) DialContext(ctx context.Context, _, addr string) (net.Conn, error) {
	to, err := netip.ParseAddrPort(addr)
	if err != nil {
		return nil, err
	}
	w, answer := p.w, make(chan *conn, 1)
	var try func()
	try = func() {
		far := w.net.route(p.host, to.Addr())
		switch {
		case ctx.Err() != nil || p.dead:
		case far == nil || p.host.noTCP || w.net.blocked(p.host, far) || w.net.blocked(far, p.host):
			w.after(w.hold(time.Second), try)
		case w.net.listeners[far.addr(to.Port())] == nil:
			answer <- nil
		default:
			answer <- w.net.listeners[far.addr(to.Port())].connect(p, to)
		}
	}
	w.locked(func() {
		p.awake()
		w.after(2*w.latency(p.host, w.net.route(p.host, to.Addr())), try)
	})
	select {
	case c := <-answer:
		if w.locked(p.awake); c != nil {
			return c, nil
		}
		err = syscall.ECONNREFUSED
	case <-ctx.Done():
		err = ctx.Err()
	}
	return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: net.TCPAddrFromAddrPort(to), Err: err}
}

func (p *process) dial(ctx context.Context, addr string) (net.Conn, error) {
	return p.DialContext(ctx, "tcp", addr)
}

type listener struct {
	process *process
	addr    *net.TCPAddr
	backlog []*conn
	closed  bool
	changed sync.Cond
}

// Listen implements socket.Network.
func (p *process) Listen(addr *net.TCPAddr) (net.Listener, error) {
	p.w.mu.Lock()
	defer p.w.mu.Unlock()
	p.awake()
	if p.w.net.listeners[addr.String()] != nil {
		return nil, fmt.Errorf("listen on %v: %w", addr, syscall.EADDRINUSE)
	}
	l := &listener{process: p, addr: addr}
	l.changed.L, p.w.net.listeners[addr.String()] = &p.w.mu, l
	return l, nil
}

func (l *listener) connect(from *process, dialled netip.AddrPort) *conn {
	here, there := net.TCPAddrFromAddrPort(netip.AddrPortFrom(from.host.ip, 50000)), net.TCPAddrFromAddrPort(dialled)
	near, far := newConn(from, here, there), newConn(l.process, l.addr, here)
	near.peer, far.peer = far, near
	l.backlog = append(l.backlog, far)
	l.changed.Broadcast()
	return near
}

func (l *listener) Accept() (net.Conn, error) {
	l.process.w.mu.Lock()
	defer l.process.w.mu.Unlock()
	for l.process.awake(); !l.closed; l.process.awake() {
		if len(l.backlog) > 0 {
			c := l.backlog[0]
			l.backlog = l.backlog[1:]
			return c, nil
		}
		l.changed.Wait()
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	w := l.process.w
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.net.listeners[l.addr.String()] == l {
		delete(w.net.listeners, l.addr.String())
	}
	for _, c := range l.backlog {
		c.close()
	}
	l.closed, l.backlog = true, nil
	l.changed.Broadcast()
	return nil
}

func (l *listener) Addr() net.Addr { return l.addr }
