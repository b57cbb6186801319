package dial

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// A client has at most maxSide side connections. Each is closed after it has been idle for sideIdle.
	maxSide, sideIdle = 8, 5 * time.Second
	// A call on one fails after this long with no byte of its answer.
	sideTimeout = 2500 * time.Millisecond
)

// Side makes calls with large answers, each on a connection of its own. On the client's main connection, such
// an answer would hold up renewals, appends and the next request of the same feed. It is safe for concurrent use.
type Side struct {
	finder *Finder
	slots  chan struct{}

	mu     sync.Mutex
	idle   []*idleConn
	closed bool
}

type idleConn struct {
	*Conn
	expiry clock.Timer
}

// NewSide connects as needed.
func NewSide(f *Finder) *Side { return &Side{finder: f, slots: make(chan struct{}, maxSide)} }

// Call sends a request to a door, once. The answer may hold an error.
func (s *Side) Call(ctx context.Context, addr string, r *pb.Request) (*pb.Response, error) {
	select {
	case s.slots <- struct{}{}:
		defer func() { <-s.slots }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := s.finder.config.Clock.AfterFunc(sideTimeout, cancel)
	defer silence.Stop()
	conn, err := s.take(ctx, addr)
	if err != nil {
		return nil, err
	}
	conn.OnPartial(func() { silence.Reset(sideTimeout) })
	stop := context.AfterFunc(ctx, conn.Close)
	reply, err := conn.call(r)
	if stop() && err == nil {
		s.keep(conn)
	} else {
		conn.Close()
	}
	return reply, err
}

func (c *Conn) call(r *pb.Request) (*pb.Response, error) {
	c.Out.SendCall(wire.TypeRequest, 1, r)
	for {
		t, body, err := c.Next()
		if err != nil {
			return nil, err
		}
		if t == wire.TypeReply {
			_, reply, err := ParseReply(body)
			return reply, err
		}
	}
}

// take returns the connection to the address that was used last, or a new one.
func (s *Side) take(ctx context.Context, addr string) (*Conn, error) {
	s.mu.Lock()
	for len(s.idle) > 0 {
		last := s.idle[len(s.idle)-1]
		last.expiry.Stop()
		if s.idle = s.idle[:len(s.idle)-1]; last.Addr == addr {
			s.mu.Unlock()
			return last.Conn, nil
		}
		last.Close()
	}
	s.mu.Unlock()
	return s.finder.openNow(ctx, addr)
}

func (s *Side) keep(conn *Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		conn.Close()
		return
	}
	c := &idleConn{Conn: conn}
	c.expiry = s.finder.config.Clock.AfterFunc(sideIdle, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if i := slices.Index(s.idle, c); i >= 0 {
			s.idle = slices.Delete(s.idle, i, i+1)
			c.Close()
		}
	})
	s.idle = append(s.idle, c)
}

// Close closes the idle connections, and the others as their calls end.
func (s *Side) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.idle {
		c.expiry.Stop()
		c.Close()
	}
	s.idle, s.closed = nil, true
}
