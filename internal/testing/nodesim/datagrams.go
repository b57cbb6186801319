package nodesim

import (
	"bytes"
	"context"
	"encoding/binary"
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
	// A door's port numbers its senders, and knows each by an address that is made of its number.
	senders []*port
	numbers map[*port]uint32
}

type datagram struct {
	data []byte
	from *port
}

func (p *process) newPort() *port {
	u := &port{process: p}
	u.changed.L = &p.w.mu
	return u
}

// ListenDatagrams implements socket.Network.
func (p *process) ListenDatagrams(*net.TCPAddr) (socket.Port, error) {
	u := p.newPort()
	u.numbers = map[*port]uint32{}
	p.w.locked(func() { p.port = u })
	return servingPort{u}, nil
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
	d := datagram{bytes.Clone(data), u}
	arrive := func() {
		to.queue = append(to.queue, d)
		to.changed.Broadcast()
	}
	ofPath := data[0]>>4 != 0
	if ofPath {
		w.pathDatagrams++
	}
	if ofPath && !from.dice.chance(w.setup.PathTrouble) {
		w.after(w.latency(from, to.process.host), arrive)
		return
	}
	for range pick(from.dice, 0, 1, 1, 1, 1, 2) {
		w.after(w.latency(from, to.process.host)+from.dice.upTo(time.Microsecond, time.Microsecond, 3*time.Second), arrive)
	}
}

// servingPort implements socket.Port.
type servingPort struct{ *port }

func (u servingPort) Serve(_ *socket.Poller, newReader func(bool) socket.PacketReader) {
	for read := newReader(false); ; {
		d, err := u.receive()
		if err != nil {
			return
		}
		var addr [4]byte
		u.process.w.locked(func() {
			if _, known := u.numbers[d.from]; !known {
				u.numbers[d.from], u.senders = uint32(len(u.senders)), append(u.senders, d.from)
			}
			binary.BigEndian.PutUint32(addr[:], u.numbers[d.from])
		})
		read([]socket.Packet{{Data: bytes.Clone(d.data), Peer: socket.Peer{Addr: netip.AddrPortFrom(netip.AddrFrom4(addr), 0)}}})
	}
}

func (u servingPort) Send(packets []socket.Packet) {
	u.process.w.locked(func() {
		for _, p := range packets {
			u.send(p.Data, u.senders[binary.BigEndian.Uint32(p.Peer.Addr.Addr().AsSlice())])
		}
	})
}

func (u servingPort) Close() { _ = u.port.Close() }

func (u *port) Write(b []byte) (int, error) {
	w := u.process.w
	w.locked(func() {
		if far := w.net.route(u.process.host, u.far.Addr()); far != nil && far.process != nil {
			u.send(b, far.process.port)
		}
	})
	return len(b), nil
}

func (u *port) receive() (datagram, error) {
	u.changed.L.Lock()
	defer u.changed.L.Unlock()
	for u.process.awake(); !u.closed; u.process.awake() {
		if len(u.queue) > 0 {
			d := u.queue[0]
			u.queue = u.queue[1:]
			return d, nil
		}
		u.changed.Wait()
	}
	return datagram{}, net.ErrClosed
}

func (u *port) Read(b []byte) (int, error) {
	d, err := u.receive()
	return copy(b, d.data), err
}

func (u *port) RemoteAddr() net.Addr { return net.UDPAddrFromAddrPort(u.far) }

func (u *port) Close() error {
	u.process.w.locked(func() {
		u.closed = true
		u.changed.Broadcast()
	})
	return nil
}
