package nodesim

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/net/socket"
)

// A port takes datagrams, which the network loses, repeats and reorders.
type port struct {
	net.Conn // nil: a client calls only the methods below
	process  *process
	// far is where a client's port sends to.
	far     netip.AddrPort
	queue   []datagram
	closed  bool
	changed sync.Cond
}

// A datagram is also the socket.Peer that sent it.
type datagram struct {
	data     []byte
	from, to *port
}

func (p *process) newPort() *port {
	u := &port{process: p}
	u.changed.L = &p.w.mu
	return u
}

// ListenDatagrams implements socket.Network.
func (p *process) ListenDatagrams(*net.TCPAddr) (socket.Receiver, error) {
	u := p.newPort()
	p.w.locked(func() { p.port = u })
	return u, nil
}

func (p *process) dialDatagrams(_ context.Context, addr string) (_ net.Conn, err error) {
	u := p.newPort()
	u.far, err = netip.ParseAddrPort(addr)
	return u, err
}

// send needs world.mu.
func (u *port) send(data []byte, to *port) {
	w, from := u.process.w, u.process.host
	if u.process.awake(); to == nil || w.net.blocked(from, to.process.host) {
		return
	}
	d := datagram{bytes.Clone(data), u, to}
	for range pick(from.dice, 0, 1, 1, 1, 1, 2) {
		w.after(w.latency(from, to.process.host)+from.dice.upTo(time.Microsecond, time.Microsecond, 3*time.Second), func() {
			to.queue = append(to.queue, d)
			to.changed.Broadcast()
		})
	}
}

func (d datagram) Send(reply []byte) { d.to.process.w.locked(func() { d.to.send(reply, d.from) }) }

func (u *port) Write(b []byte) (int, error) {
	w := u.process.w
	w.locked(func() {
		if far := w.net.route(u.process.host, u.far.Addr()); far != nil && far.process != nil {
			u.send(b, far.process.port)
		}
	})
	return len(b), nil
}

func (u *port) Receive(b []byte) (int, socket.Peer, error) {
	u.changed.L.Lock()
	defer u.changed.L.Unlock()
	for u.process.awake(); !u.closed; u.process.awake() {
		if len(u.queue) > 0 {
			d := u.queue[0]
			u.queue = u.queue[1:]
			return copy(b, d.data), d, nil
		}
		u.changed.Wait()
	}
	return 0, nil, net.ErrClosed
}

func (u *port) Read(b []byte) (int, error) {
	n, _, err := u.Receive(b)
	return n, err
}

func (u *port) Close() error {
	u.process.w.locked(func() {
		u.closed = true
		u.changed.Broadcast()
	})
	return nil
}
