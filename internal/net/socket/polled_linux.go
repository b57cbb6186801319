package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/prefetch"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// A socket that has more than roundBytes to read goes on in a goroutine, so that it holds up no other.
const roundBytes, aloneBytes = 16 << 10, 256 << 10

// The bits of polled.state.
const (
	arrived   = 1 << iota // something has, since the last turn began
	claimed               // a goroutine takes its turns
	ending                // the end of the stream or an error awaits, for which no further event comes
	needsRoom             // a Write waits
	closed
)

// polled is a socket that a Poller has.
type polled struct {
	state      atomic.Uint32
	fd         int
	onReadable Reader
	footprint  *prefetch.Set // of a turn, or nil
	heardAt    clock.Instant // for the loop alone

	// These belong to whoever has claimed it.
	drained bool
	budget  int

	// open is held to read during each use of fd, and to write for closing it.
	open   sync.RWMutex
	poller *Poller
	room   wake.Bell
}

// moveTo takes the socket from the runtime's poller, which only closing the original does.
func (s *socket) moveTo(p *Poller, onReadable Reader) bool {
	s.out.mu.Lock()
	defer s.out.mu.Unlock()
	s.closing.Lock()
	defer s.closing.Unlock()
	moved := &polled{poller: p, onReadable: onReadable, room: wake.NewBell(), footprint: s.reading}
	if s.writing != nil {
		s.reading.Add(moved)
		s.writing.Add(moved)
	}
	moved.state.Store(claimed)
	var dupErr error
	err := s.raw.Control(func(fd uintptr) { moved.fd, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err != nil || dupErr != nil {
		return false
	}
	if p.add(moved) != nil {
		_ = unix.Close(moved.fd)
		return false
	}
	s.polled.Store(moved)
	_ = s.Conn.Close()
	go moved.readAlone()
	return true
}

// recall has the Reader called as if something had arrived. Before moveTo it does nothing, since that calls it anyway.
func (s *socket) recall() {
	if polled := s.polled.Load(); polled != nil && polled.notify(unix.EPOLLIN) {
		go polled.readAlone()
	}
}

// notify takes an event, and reports whether the caller has claimed the socket.
func (s *polled) notify(events uint32) bool {
	bits := uint32(0)
	if events&unix.EPOLLIN != 0 {
		bits = arrived | claimed
	}
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		bits = arrived | claimed | ending
	}
	before := s.state.Or(bits)
	if before&needsRoom != 0 {
		s.wakeWriter()
	}
	return bits&^before&claimed != 0
}

func (s *polled) wakeWriter() {
	s.room.Ring()
}

// turn lets the owner read for a while. If there is more to do it returns true, and the socket stays claimed.
func (s *polled) turn(inRound bool) (more bool) {
	if s.budget = aloneBytes; inRound {
		s.budget = roundBytes
	}
	for {
		s.state.And(^uint32(arrived))
		s.drained = false
		if s.onReadable(inRound) || s.budget <= 0 {
			return true
		}
		for state := s.state.Load(); state&arrived == 0; state = s.state.Load() {
			if s.state.CompareAndSwap(state, state&^claimed) {
				return false
			}
		}
	}
}

func (s *polled) readAlone() {
	for more := true; more; {
		more = s.turn(false)
		s.poller.config.AfterRound()
	}
}

// use calls f, which must not block, unless the socket is closed.
func (s *polled) use(f func(fd uintptr)) error {
	s.open.RLock()
	defer s.open.RUnlock()
	if s.state.Load()&closed != 0 {
		return net.ErrClosed
	}
	f(uintptr(s.fd))
	return nil
}

// transfer makes one system call, which does not block.
func (s *polled) transfer(call, flags uintptr, p []byte) (n int, err error) {
	var errno syscall.Errno
	if err = s.use(func(fd uintptr) { n, errno = rawTransfer(call, fd, flags, p) }); errno != 0 {
		return 0, errno
	}
	return n, err
}

func (s *polled) read(p []byte) (int, error) {
	if s.drained || s.budget <= 0 {
		return 0, ErrDrained
	}
	n, err := s.transfer(syscall.SYS_RECVFROM, 0, p)
	switch {
	case errors.Is(err, syscall.EAGAIN):
		s.drained = true
		return 0, ErrDrained
	case err != nil:
		return 0, os.NewSyscallError("read", err)
	case n == 0 && len(p) > 0:
		return 0, io.EOF
	}
	// A short read has emptied the socket, and whatever comes next brings an event.
	s.drained, s.budget = n < len(p) && s.state.Load()&ending == 0, s.budget-n
	return n, nil
}

func (s *polled) write(p []byte, wait bool) (int, error) {
	n, err := s.transfer(syscall.SYS_SENDTO, syscall.MSG_NOSIGNAL, p)
	for asked := false; wait && errors.Is(err, syscall.EAGAIN); asked = true {
		if asked {
			<-s.room
		} else {
			s.state.Or(needsRoom)
			defer s.state.And(^uint32(needsRoom))
		}
		n, err = s.transfer(syscall.SYS_SENDTO, syscall.MSG_NOSIGNAL, p)
	}
	return n, os.NewSyscallError("write", err)
}

func (s *polled) hungUp() bool {
	s.open.RLock()
	defer s.open.RUnlock()
	return s.state.Load()&closed != 0 || peerHungUp(uintptr(s.fd))
}

func (s *polled) close() error {
	s.open.Lock()
	defer s.open.Unlock()
	before := s.state.Or(closed | arrived | claimed)
	if before&closed != 0 {
		return net.ErrClosed
	}
	s.poller.remove(s)
	s.wakeWriter()
	if before&claimed == 0 {
		go s.readAlone()
	}
	return unix.Close(s.fd)
}
