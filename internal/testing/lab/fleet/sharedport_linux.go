package fleet

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/sys/fault"
)

// sharedPort is one UDP socket that stands in for those of all of a machine's workers, towards doors on loopback. Each
// worker's datagrams are its own in number, size, key and source address, but they take a system call for each pass and
// not for each datagram. Answers are read only in a pass, which adds to the measured wait. See journal/measuring.md.
type sharedPort struct {
	fd    int
	first uint32 // the address of the first stand-in
	in    socket.Batch
	due   []taker

	mu        sync.Mutex
	takers    []taker // by address
	free      []uint32
	gathering bool
	out       socket.Batch
	packets   []socket.Packet
	data      []byte
}

type taker struct {
	take func([]byte) // or nil
	conn *connection
}

// The stand-ins have addresses in 127.128.0.0/9, which no other process of the lab dials from.
const sharedNet, sharedBlocks, sharedBlock = 127<<24 | 128<<16, 32, 1 << 18

// openSharedPort returns nil if the system does not allow it.
func openSharedPort(machine int) *sharedPort {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	const room = 4 << 20
	err = errors.Join(unix.BindToDevice(fd, "lo"), unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_PKTINFO, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, room), unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE))
	if granted, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF); err != nil || granted < room || unix.Bind(fd, &unix.SockaddrInet4{}) != nil {
		_ = unix.Close(fd) // a small buffer would lose answers that separate sockets keep
		return nil
	}
	return &sharedPort{fd: fd, first: sharedNet + uint32(machine%sharedBlocks*sharedBlock)}
}

// dial leaves a door that is not on loopback to cfg.
func (p *sharedPort) dial(conn *connection, cfg *Config) dialFunc {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		to, err := netip.ParseAddrPort(addr)
		if err != nil || !to.Addr().Is4() || !to.Addr().IsLoopback() {
			return cfg.DialDatagrams(ctx, addr)
		}
		return cfg.Injector.Datagrams(func() (net.Conn, error) { return p.newStandIn(conn, to), nil }, fault.Servers)
	}
}

func (p *sharedPort) newStandIn(conn *connection, to netip.AddrPort) *standIn {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.free) == 0 {
		p.free, p.takers = append(p.free, uint32(len(p.takers))), append(p.takers, taker{})
	}
	s := &standIn{port: p, index: p.free[0]}
	p.free, p.takers[s.index].conn = p.free[1:], conn
	s.peer = socket.Peer{Addr: to, Asked: netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, p.first+s.index)))}
	return s
}

// receive hands over all that has arrived, and gathers what is written from now until send.
func (p *sharedPort) receive() {
	for more := true; more; {
		packets := p.in.Receive(uintptr(p.fd))
		p.mu.Lock()
		p.gathering, p.due, more = true, p.due[:0], len(packets) == socket.BatchSize
		for _, packet := range packets {
			var take taker
			to := packet.Peer.Asked.As4()
			if index := binary.BigEndian.Uint32(to[:]) - p.first; index < uint32(len(p.takers)) {
				take = p.takers[index]
			}
			p.due = append(p.due, take)
		}
		p.mu.Unlock()
		inTurn(len(p.due), func(i int) *connection { return p.due[i].conn }, func(i int) {
			if take := p.due[i].take; take != nil {
				take(packets[i].Data)
			}
		})
	}
}

func (p *sharedPort) send() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.gathering = false
	p.flush()
}

func (p *sharedPort) flush() {
	p.out.Send(uintptr(p.fd), p.packets)
	p.packets, p.data = p.packets[:0], p.data[:0]
}

// standIn is a worker's socket. It implements datagram.Notifier and socket.NowWriter.
type standIn struct {
	port  *sharedPort
	peer  socket.Peer
	index uint32

	net.Conn // nil: a client calls only the methods below
}

func (s *standIn) Notify(take func([]byte)) {
	s.port.mu.Lock()
	defer s.port.mu.Unlock()
	s.port.takers[s.index].take = take
}

func (s *standIn) WriteNow(packet []byte) int {
	p := s.port
	p.mu.Lock()
	defer p.mu.Unlock()
	p.data = append(p.data, packet...)
	if p.packets = append(p.packets, socket.Packet{Data: p.data[len(p.data)-len(packet):], Peer: s.peer}); !p.gathering || len(p.packets) == socket.BatchSize {
		p.flush()
	}
	return len(packet)
}

func (s *standIn) Write(packet []byte) (int, error) { return s.WriteNow(packet), nil }

func (s *standIn) RemoteAddr() net.Addr { return net.UDPAddrFromAddrPort(s.peer.Addr) }

func (s *standIn) Close() error {
	p := s.port
	p.mu.Lock()
	defer p.mu.Unlock()
	p.takers[s.index], p.free = taker{}, append(p.free, s.index)
	return nil
}
