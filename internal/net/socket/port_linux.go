package socket

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// A port is several sockets, among which the kernel deals the senders. They can be read by several cores, and
// their buffers add up: Linux long granted one socket only 208 KiB, which a busy door fills in 3 ms.
const (
	fewestSockets, mostSockets = 4, 48
	// portRoom is what the buffers should add up to. A small datagram takes about 1 KiB of it.
	portRoom = 16 << 20
)

type port struct {
	sockets []*socket
	turn    atomic.Uint32 // of sending
}

// ListenDatagrams opens the UDP port that has the number of a TCP port.
func ListenDatagrams(beside *net.TCPAddr) (Port, error) {
	p, addr := new(port), udpBeside(beside)
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		_ = raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
		return err
	}}
	for room := 0; len(p.sockets) < fewestSockets || room < portRoom && len(p.sockets) < mostSockets; {
		opened, err := config.ListenPacket(context.Background(), "udp", addr.String())
		if err != nil {
			p.Close()
			return nil, err
		}
		conn := opened.(*net.UDPConn)
		tune(conn, beside.IP.IsUnspecified())
		_ = control(conn, func(fd uintptr) {
			granted, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF)
			room += granted
			// No reply is large enough to be split, and one that may not be needs no number from a counter that all cores share.
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
		})
		p.sockets, addr.Port = append(p.sockets, Wrap(conn).(*socket)), conn.LocalAddr().(*net.UDPAddr).Port
	}
	return p, nil
}

func (p *port) Close() {
	for _, s := range p.sockets {
		_ = s.Close()
	}
}

func (p *port) Serve(poller *Poller, newReader func(inRounds bool) PacketReader) {
	var readers sync.WaitGroup
	for _, s := range p.sockets {
		readers.Add(1)
		if done := sync.OnceFunc(readers.Done); poller.Take(s, s.readBatches(newReader(true), done)) {
			poller.markPort(s.polled.Load())
		} else {
			go func() {
				defer done()
				readEach(s.Conn.(*net.UDPConn), newReader(false))
			}()
		}
	}
	readers.Wait()
}

var batches = sync.Pool{New: func() any { return new(Batch) }}

func (s *socket) readBatches(read PacketReader, done func()) Reader {
	return func(bool) (more bool) {
		b := batches.Get().(*Batch)
		defer batches.Put(b)
		var packets []Packet
		if s.polled.Load().use(func(fd uintptr) { packets = b.Receive(fd) }) != nil {
			done()
		} else if len(packets) > 0 {
			read(packets)
		}
		return len(packets) == BatchSize
	}
}

// Send goes on with the next socket if one's buffer is full.
func (p *port) Send(packets []Packet) {
	b := batches.Get().(*Batch)
	defer batches.Put(b)
	send := func(fd uintptr) { packets = b.Send(fd, packets) }
	for i, first := 0, int(p.turn.Add(1)%uint32(len(p.sockets))); i < len(p.sockets) && len(packets) > 0; i++ {
		s := p.sockets[(first+i)%len(p.sockets)]
		if polled := s.polled.Load(); polled == nil {
			_ = s.raw.Control(send)
		} else if errors.Is(polled.use(send), net.ErrClosed) {
			return
		}
	}
}
