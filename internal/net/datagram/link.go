package datagram

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// linkBacklog bounds the packets that wait for a socket whose writes may block.
	linkBacklog = 64
	mostRepeats = 3
)

// LinkOwner is told what arrives on a Link, one call at a time.
type LinkOwner interface {
	// PathOpened says that the door has answered, and that the link's Path is the owner's to use from now on.
	PathOpened(*Link)
	// PathPacket takes each later packet, which is not yet authenticated, and is valid during the call.
	PathPacket(*Link, []byte)
	// PathRefused says that the network has reported a datagram as undeliverable.
	PathRefused(*Link)
}

// Link is a client's socket for one path to one door.
type Link struct {
	Path
	owner  LinkOwner
	quick  socket.NowWriter // nil if a write may block
	opened bool             // for the reader alone

	sender  *Sender
	Addr    string
	AskedAt clock.Instant // for the owner to set
	offer   offer
	repeats int
	backlog chan []byte
	opening atomic.Pointer[[]byte] // set once the socket is there
	stop    context.CancelFunc
}

// Open asks a door for a path, without blocking. It returns nil if the client has no permit.
func (s *Sender) Open(addr string, owner LinkOwner) *Link {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.permitted == nil {
		return nil
	}
	s.openings++
	ctx, stop := context.WithCancel(context.Background())
	l, permitted, number := &Link{owner: owner, sender: s, Addr: addr, stop: stop}, s.permitted, s.openings
	go func() {
		conn, err := s.config.Dial(ctx, addr)
		if err != nil {
			return // like a door that does not answer
		}
		l.offer = newOffer(permitted, s.key(), number)
		l.run(ctx, socket.Wrap(conn))
	}()
	return l
}

func (l *Link) run(ctx context.Context, conn net.Conn) {
	if l.quick, _ = conn.(socket.NowWriter); l.quick == nil {
		l.backlog = make(chan []byte, linkBacklog)
		go l.writeBacklog(ctx, conn)
	}
	receive(ctx, conn, l.take, func() { l.owner.PathRefused(l) })
	l.opening.Store(new(l.offer.packet()))
	l.ask()
}

func (l *Link) writeBacklog(ctx context.Context, conn net.Conn) {
	for {
		select {
		case <-ctx.Done():
			return
		case packet := <-l.backlog:
			_, _ = conn.Write(packet) // any datagram may be lost
		}
	}
}

func (l *Link) take(packet []byte) {
	if forSender(packet) {
		if !l.sender.takeAboutPass(l.Addr, packet) {
			l.sender.receive(nil, packet)
		}
	} else if l.opened {
		l.owner.PathPacket(l, packet)
	} else if path, err := l.offer.finish(packet); err == nil {
		l.Path, l.opened = path, true
		l.opening.Store(nil)
		l.owner.PathOpened(l)
	}
}

// AskAgain repeats the request for a path. It returns false once that has been done so often that a new Link
// would do better, since the client's pass or the door's address may have changed. Calls must not overlap.
func (l *Link) AskAgain() bool {
	if l.repeats++; l.repeats > mostRepeats {
		return false
	}
	l.ask()
	return true
}

func (l *Link) ask() {
	if packet := l.opening.Load(); packet != nil {
		l.Write(*packet)
	}
}

// Write sends a packet or loses it, without blocking.
func (l *Link) Write(packet []byte) {
	if l.quick != nil {
		l.quick.WriteNow(packet)
		return
	}
	select {
	case l.backlog <- bytes.Clone(packet):
	default:
	}
}

// Close closes the socket. The owner may still be called.
func (l *Link) Close() { l.stop() }
