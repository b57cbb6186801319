package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof/internal/sys/prefetch"
)

const pollHangUp = unix.POLLRDHUP

// Wrap returns a faster conn if it is a TCP or UDP socket, and otherwise conn itself.
func Wrap(conn net.Conn) net.Conn {
	switch conn.(type) {
	case *net.TCPConn, *net.UDPConn:
	default:
		return conn
	}
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return conn
	}
	s := &socket{Conn: conn, raw: raw, in: transfer{call: syscall.SYS_RECVFROM}, out: transfer{call: syscall.SYS_SENDTO, flags: syscall.MSG_NOSIGNAL}}
	s.in.try, s.out.try = s.in.attempt, s.out.attempt
	return s
}

// Unacknowledged returns how many bytes the kernel has taken and the other end has not yet confirmed,
// or 0 if it cannot tell. It looks through wrappers that have a NetConn method, as TLS has.
func Unacknowledged(conn net.Conn) (n int) {
	switch c := conn.(type) {
	case interface{ NetConn() net.Conn }:
		return Unacknowledged(c.NetConn())
	case syscall.Conn:
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { n, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
		}
	}
	return n
}

// LimitRetransmission makes a connection fail once bytes have been unacknowledged for so long. It does nothing to one that is not TCP's.
func LimitRetransmission(conn net.Conn, limit time.Duration) {
	_ = control(conn, func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
	})
}

type socket struct {
	net.Conn
	raw     syscall.RawConn
	in, out transfer

	// polled is set once a Poller has the socket. Conn is closed then, and only knows the addresses.
	polled  atomic.Pointer[polled]
	closing sync.Mutex // keeps Close apart from that change

	reading, writing *prefetch.Set // from Footprint, or nil
}

func (s *socket) keepFootprint(reading, writing *prefetch.Set) {
	s.reading, s.writing = reading, writing
}

// transfer holds the arguments and results of one direction's system call, so that a call allocates nothing.
type transfer struct {
	// call is recvfrom or sendto. Read and write would pass through the file layer, whose
	// memory is cold when there are thousands of connections.
	call, flags uintptr
	try         func(fd uintptr) (done bool) // attempt, bound once

	mu    sync.Mutex
	data  []byte
	wait  bool
	n     int
	errno syscall.Errno
}

func (t *transfer) attempt(fd uintptr) bool {
	t.n, t.errno = rawTransfer(t.call, fd, t.flags, t.data)
	return t.errno != syscall.EAGAIN || !t.wait
}

func rawTransfer(call, fd, flags uintptr, p []byte) (int, syscall.Errno) {
	for {
		n, _, errno := syscall.RawSyscall6(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags, 0, 0)
		if errno != syscall.EINTR {
			return max(int(n), 0), errno
		}
	}
}

// run needs t.mu.
func (t *transfer) run(poll func(func(uintptr) bool) error, p []byte, wait bool, name string) (int, error) {
	t.data, t.wait, t.n = p, wait, 0
	err := poll(t.try)
	t.data = nil
	if err == nil && t.errno != 0 && wait {
		err = os.NewSyscallError(name, t.errno)
	}
	return t.n, err
}

func (s *socket) NetConn() net.Conn { return s.Conn }

// HungUp is for the function of that name.
func (s *socket) HungUp() bool {
	s.closing.Lock()
	defer s.closing.Unlock()
	if polled := s.polled.Load(); polled != nil {
		return polled.hungUp()
	}
	return HungUp(s.Conn)
}

func (s *socket) Close() error {
	s.closing.Lock()
	defer s.closing.Unlock()
	if polled := s.polled.Load(); polled != nil {
		return polled.close()
	}
	return s.Conn.Close()
}

func (s *socket) Read(p []byte) (int, error) {
	if polled := s.polled.Load(); polled != nil {
		return polled.read(p)
	}
	s.in.mu.Lock()
	defer s.in.mu.Unlock()
	n, err := s.in.run(s.raw.Read, p, true, "read")
	if n == 0 && err == nil && len(p) > 0 {
		err = io.EOF
	}
	return n, err
}

func (s *socket) Write(p []byte) (written int, err error) {
	s.out.mu.Lock()
	defer s.out.mu.Unlock()
	for written < len(p) && err == nil {
		var n int
		n, err = s.write(p[written:], true)
		written += n
	}
	return written, err
}

func (s *socket) WriteNow(p []byte) int {
	s.out.mu.Lock()
	defer s.out.mu.Unlock()
	n, _ := s.write(p, false)
	return n
}

// write needs s.out.mu.
func (s *socket) write(p []byte, wait bool) (int, error) {
	if polled := s.polled.Load(); polled != nil {
		return polled.write(p, wait)
	}
	return s.out.run(s.raw.Write, p, wait, "write")
}

// unacknowledgedMs is twice TCP's least time before it sends again.
const unacknowledgedMs = 400

func peerUnreachable(fd uintptr) bool {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.Retransmits > 0 && info.Last_ack_recv >= unacknowledgedMs
}

// RoundTrip returns the least round trip that TCP has measured, or 0 if it cannot tell.
func RoundTrip(conn net.Conn) (trip time.Duration) {
	_ = control(conn, func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			trip = time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond
		}
	})
	return trip
}
