package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Loop reads many connections from one goroutine, in rounds. A round reads each connection that has
// bytes once. After a crowded round the loop naps, so that the next packets need wake nobody.
type Loop struct {
	epoll      int
	nap        time.Duration
	afterRound func()

	mu      sync.Mutex
	members []*member // by file descriptor
}

const crowdedRound = 4

// member is a socket that has left the runtime's poller, where each packet would still wake a thread.
type member struct {
	loop     *Loop
	fd       int
	file     *os.File
	readable bool // it has not been read in this round; belongs to the loop
	ready    func() error
	done     func(error)
	writable chan struct{}
	left     atomic.Bool
}

// NewLoop starts a loop that runs as long as the process.
func NewLoop(nap time.Duration, afterRound func()) (*Loop, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	l := &Loop{epoll: epoll, nap: nap, afterRound: afterRound}
	go l.run()
	return l, nil
}

// Adopt takes over a connection from Wrap, if it can. From then on only ready may read it, and must
// do so until it gets ErrDrained. Any other error that ready returns ends the connection, and goes to done.
func (l *Loop) Adopt(conn net.Conn, ready func() error, done func(error)) bool {
	s, ok := conn.(*socket)
	if !ok {
		return false
	}
	s.out.mu.Lock()
	defer s.out.mu.Unlock()
	fd := -1
	_ = s.raw.Control(func(old uintptr) { fd, _ = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) })
	if fd < 0 {
		return false
	}
	_ = unix.SetNonblock(fd, false) // so that the runtime does not poll it
	m := &member{loop: l, fd: fd, file: os.NewFile(uintptr(fd), "client"), ready: ready, done: done, writable: make(chan struct{}, 1)}
	_ = unix.SetNonblock(fd, true)
	s.raw, _ = m.file.SyscallConn()
	s.member.Store(m)
	_ = s.Conn.Close()
	l.mu.Lock()
	for len(l.members) <= fd {
		l.members = append(l.members, nil)
	}
	l.members[fd] = m
	l.mu.Unlock()
	if err := m.watch(unix.EPOLL_CTL_ADD, unix.EPOLLIN); err != nil {
		m.leave(err)
	}
	return true
}

func (l *Loop) run() {
	events := make([]unix.EpollEvent, 256)
	for {
		n, _ := unix.EpollWait(l.epoll, events, -1) // fails only if interrupted
		start := time.Now()                         //nolint:forbidigo // it only bounds the nap
		for _, e := range events[:max(n, 0)] {
			l.mu.Lock()
			m := l.members[e.Fd]
			l.mu.Unlock()
			m.handle(e.Events)
		}
		l.afterRound()
		if rest := l.nap - time.Since(start); n >= crowdedRound && n < len(events) && rest > 0 { //nolint:forbidigo // likewise
			nap := unix.NsecToTimespec(int64(rest))
			_ = unix.Nanosleep(&nap, nil)
		}
	}
}

func (m *member) watch(op int, events uint32) error {
	return unix.EpollCtl(m.loop.epoll, op, m.fd, &unix.EpollEvent{Events: events, Fd: int32(m.fd)})
}

func (m *member) handle(events uint32) {
	if events&unix.EPOLLOUT != 0 {
		_ = m.watch(unix.EPOLL_CTL_MOD, unix.EPOLLIN)
		m.wakeWriter()
	}
	m.readable = true
	if err := m.ready(); !errors.Is(err, ErrDrained) {
		m.leave(err)
	}
}

func (m *member) leave(err error) {
	_ = m.watch(unix.EPOLL_CTL_DEL, 0)
	m.left.Store(true)
	m.wakeWriter()
	m.done(err)
}

func (m *member) wakeWriter() {
	select {
	case m.writable <- struct{}{}:
	default:
	}
}

func (m *member) read(s *socket, p []byte) (int, error) {
	if !m.readable {
		return 0, ErrDrained
	}
	m.readable = false
	n, err := s.in.run(s.raw.Read, p, false, "read")
	switch {
	case n > 0 || err != nil:
		return n, err
	case s.in.errno == syscall.EAGAIN:
		return 0, ErrDrained
	}
	return 0, io.EOF
}

func (m *member) write(s *socket, p []byte) (int, error) {
	n, err := s.out.run(s.raw.Write, p, false, "write")
	if err != nil || s.out.errno == 0 {
		return n, err
	}
	if err = s.out.errno; s.out.errno == syscall.EAGAIN {
		if closed := s.raw.Control(func(uintptr) { err = m.watch(unix.EPOLL_CTL_MOD, unix.EPOLLIN|unix.EPOLLOUT) }); closed != nil {
			return 0, closed
		}
	}
	if err == nil {
		<-m.writable
	}
	return 0, err
}

// close has the loop find the connection's end, unless it has already.
func (m *member) close(s *socket) error {
	if m.left.Load() {
		return m.file.Close()
	}
	return s.raw.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_RDWR) })
}

func (s *socket) Close() error {
	if m := s.member.Load(); m != nil {
		return m.close(s)
	}
	return s.Conn.Close()
}
