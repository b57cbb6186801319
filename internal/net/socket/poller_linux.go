package socket

import (
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/prefetch"
)

const (
	// roundSockets is how many sockets one system call asks for.
	roundSockets = 1024
	// readShare is how many sockets one goroutine reads in a round. Each takes some 5 µs.
	readShare = 64
)

// A Poller reads thousands of connections in rounds. A goroutine for each would cost every packet a wake-up, a
// cold stack and a read that finds nothing. See journal/packets.md.
type Poller struct {
	config PollerConfig
	start  func() error // called once, for the first connection

	// sockets is an epoll set that the runtime does not know, so that nothing wakes between two rounds.
	// The runtime watches gate, which holds only that set, and only while the loop waits for a packet.
	sockets int
	gate    *os.File
	timer   *clock.KernelTimer
	stopped chan struct{}
	quiet   atomic.Int32 // see NoteQuiet

	mu   sync.Mutex
	byFD []*polled
	// ports are the UDP sockets. While there is a crowd they are read in every round, and are out of the epoll
	// set, which would otherwise be told of each datagram that comes or goes.
	ports []*polled
}

// NewPoller returns a Poller, which uses nothing until it takes a connection.
func NewPoller(config PollerConfig) *Poller {
	p := &Poller{config: config}
	p.start = sync.OnceValue(p.open)
	return p
}

func (p *Poller) open() (err error) {
	var gate int
	if p.sockets, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	if gate, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return errors.Join(err, unix.Close(p.sockets))
	}
	err = errors.Join(unix.SetNonblock(gate, true), unix.EpollCtl(gate, unix.EPOLL_CTL_ADD, p.sockets, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	p.gate = os.NewFile(uintptr(gate), "poller")
	if err = errors.Join(err, p.gate.SetDeadline(time.Time{})); err == nil { // that fails unless the runtime watches it
		p.timer, err = clock.NewKernelTimer()
	}
	if err != nil {
		return errors.Join(err, p.gate.Close(), unix.Close(p.sockets))
	}
	p.stopped = make(chan struct{})
	go p.loop()
	return nil
}

// Take has the Poller read conn from now on, if that came from Wrap, or is a Holder of one that did. If it returns false, conn is as it was.
//
// onReadable is called soon, then whenever something has arrived, and after Close, one call at a time.
// Deadlines no longer work.
func (p *Poller) Take(conn net.Conn, onReadable Reader) bool {
	holder, held := conn.(Holder)
	if held {
		conn = holder.NetConn()
	}
	s, ok := conn.(*socket)
	if !ok || p.start() != nil || held && !holder.SetRecall(s.recall) {
		return false
	}
	taken := s.moveTo(p, onReadable)
	if held && !taken {
		holder.SetRecall(nil)
	}
	return taken
}

// NoteQuiet counts datagrams for which WasQuiet was true. The Poller cannot tell their senders apart by itself.
func (p *Poller) NoteQuiet(datagrams int) { p.quiet.Add(int32(datagrams)) }

// Close follows that of every connection that the Poller took.
func (p *Poller) Close() {
	if p.stopped != nil {
		_ = p.gate.Close()
		p.timer.Close()
		<-p.stopped
		_ = unix.Close(p.sockets)
	}
}

func (p *Poller) add(s *polled) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	err := p.watch(s, unix.EPOLL_CTL_ADD)
	if err == nil {
		p.byFD = append(p.byFD, make([]*polled, max(s.fd+1-len(p.byFD), 0))...)
		p.byFD[s.fd] = s
	}
	return err
}

func (p *Poller) watch(s *polled, change int) error {
	events := uint32(unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET)
	if !slices.Contains(p.ports, s) { // a port never waits for room, and would report some after each datagram
		events |= unix.EPOLLOUT
	}
	return unix.EpollCtl(p.sockets, change, s.fd, &unix.EpollEvent{Fd: int32(s.fd), Events: events})
}

// markPort says that a socket which the Poller has taken is for datagrams.
func (p *Poller) markPort(s *polled) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byFD[s.fd] == s {
		p.ports = append(p.ports, s)
		_ = p.watch(s, unix.EPOLL_CTL_MOD) // it only saves time
	}
}

// watchPorts reports whether the epoll set is now as it should be.
func (p *Poller) watchPorts(change int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !slices.ContainsFunc(p.ports, func(s *polled) bool {
		err := p.watch(s, change)
		return err != nil && !errors.Is(err, unix.EEXIST) && !errors.Is(err, unix.ENOENT)
	})
}

func (p *Poller) claimPorts(ready []*polled) []*polled {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.ports {
		if s.notify(unix.EPOLLIN) {
			ready = append(ready, s)
		}
	}
	return ready
}

func (p *Poller) remove(s *polled) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.byFD[s.fd], p.ports = nil, slices.DeleteFunc(p.ports, func(port *polled) bool { return port == s })
	_ = unix.EpollCtl(p.sockets, unix.EPOLL_CTL_DEL, s.fd, nil) // closing it does the same, unless a child has a copy
}

func (p *Poller) loop() {
	defer close(p.stopped)
	var (
		events    = make([]unix.EpollEvent, roundSockets)
		ready     []*polled
		crowd     crowd
		rest      time.Duration
		unwatched bool // the ports are
		waiting   = p.newWait()
	)
	// Either wait goes through the runtime's poller, so a busy loop cannot starve the process's other connections.
	for rest > 0 && p.timer.Wait() || rest <= 0 && waiting() {
		now := clock.System{}.Now()
		ready = ready[:0]
		for n := len(events); n == len(events); {
			n = epollNow(uintptr(p.sockets), events)
			ready = p.claim(ready, events[:n])
		}
		if unwatched {
			ready = p.claimPorts(ready)
		}
		for _, s := range ready {
			crowd.note(&s.heardAt, now)
		}
		p.read(ready)
		clear(ready)
		crowd.add(int(p.quiet.Swap(0)), now)
		if rest = 0; crowd.present(now) {
			rest = p.config.Period - clock.System{}.Now().Sub(now)
		}
		switch {
		case crowd.present(now) && !unwatched:
			unwatched = true
			p.watchPorts(unix.EPOLL_CTL_DEL)
		case !crowd.present(now) && unwatched:
			unwatched = !p.watchPorts(unix.EPOLL_CTL_ADD)
		}
		if unwatched {
			rest = max(rest, 1)
		}
		if rest > 0 {
			p.timer.Set(rest)
		}
	}
}

// newWait returns a function that waits for an event on any socket, and is false once the Poller is closed.
func (p *Poller) newWait() func() bool {
	raw, _ := p.gate.SyscallConn() // it fails only for a nil file
	armed, event := false, make([]unix.EpollEvent, 1)
	step := func(gate uintptr) bool {
		if armed {
			return epollNow(gate, event) > 0
		}
		armed, event[0] = true, unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
		_, _, _ = syscall.RawSyscall6(unix.SYS_EPOLL_CTL, gate, unix.EPOLL_CTL_MOD, uintptr(p.sockets), uintptr(unsafe.Pointer(&event[0])), 0, 0)
		return false
	}
	return func() bool {
		armed = false
		return raw.Read(step) == nil
	}
}

func epollNow(set uintptr, events []unix.EpollEvent) int {
	n, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, set, uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

// claim adds to ready the sockets that have something to read, unless a goroutine has them already.
func (p *Poller) claim(ready []*polled, events []unix.EpollEvent) []*polled {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range events {
		if s := p.byFD[e.Fd]; s != nil && s.notify(e.Events) {
			ready = append(ready, s)
		}
	}
	return ready
}

// read does not wait for the goroutines that help, so one that the kernel sets aside holds up only its share.
func (p *Poller) read(ready []*polled) {
	if len(ready) == 0 {
		return
	}
	if len(ready) <= readShare {
		takeTurns(ready)
		p.config.AfterRound()
		return
	}
	shares, unfinished := (len(ready)+readShare-1)/readShare, new(atomic.Int32)
	unfinished.Store(int32(shares))
	readOne := func(share []*polled) {
		if takeTurns(share); unfinished.Add(-1) == 0 {
			p.config.AfterRound()
		}
	}
	ready = slices.Clone(ready)
	for i := 1; i < shares; i++ {
		go readOne(ready[i*len(ready)/shares : (i+1)*len(ready)/shares])
	}
	readOne(ready[:len(ready)/shares])
}

func takeTurns(ready []*polled) {
	for _, s := range ready {
		prefetch.Of(s.footprint).Fetch()
	}
	for _, s := range ready {
		s.footprint.Fetch()
		if s.turn(true) {
			go s.readAlone()
		}
	}
}
