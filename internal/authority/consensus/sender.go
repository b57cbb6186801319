package consensus

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

const (
	redialPause = 100 * time.Millisecond
	pingTicks   = int(500 * time.Millisecond / TickEvery)
	// A sender drops what it cannot queue, and Raft sends that again.
	maxQueued      = 4 * maxInflight
	maxQueuedBytes = 2 * maxInflightBytes
	// With more bytes of entries than this, the followers' copies are encrypted and written side by side.
	sendAtOnce = 128 << 10
)

// sender sends messages over one connection, which it keeps dialling.
type sender struct {
	node    *Node
	to      uint64
	service transport.Service
	bell    wake.Bell
	lost    func()                // follows the end of each connection
	pings   atomic.Pointer[pings] // nil while there is no connection

	mu     sync.Mutex
	queue  []Message
	bytes  int
	onDisk bool               // some of the queue's entries must be loaded
	idle   *outgoing          // the connection, unless somebody is writing to it
	down   bool               // between two dials; messages are dropped
	end    context.CancelFunc // ends the present dial or connection
}

func (n *Node) startSender(ctx context.Context, to uint64, service transport.Service, lost func()) *sender {
	s := &sender{node: n, to: to, service: service, bell: wake.NewBell(), lost: lost, end: func() {}}
	n.group.Go(func() { s.run(ctx) })
	return s
}

func (s *sender) add(m *Message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.down || len(s.queue) >= maxQueued || s.bytes >= maxQueuedBytes {
		return
	}
	s.queue = append(s.queue, *m)
	for _, e := range m.Entries {
		s.bytes, s.onDisk = s.bytes+len(e.Data), s.onDisk || isPlaceholder(e)
	}
}

// flush sets the queue going, and never blocks. The caller writes what it can itself, since waking a thread
// takes longer than that. The sender's goroutine does the rest.
func (s *sender) flush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	out := s.idle
	if out == nil || len(s.queue) == 0 {
		return // whoever has the connection looks at the queue before letting go
	}
	if len(out.rest) == 0 && !s.onDisk && s.bytes <= sendAtOnce {
		s.take(out)
		s.mu.Unlock()
		out.writeNow()
		s.mu.Lock()
		if !out.closed {
			s.idle = out
		}
	}
	if s.idle == out && len(out.rest)+len(s.queue) > 0 {
		s.bell.Ring()
	}
}

// take claims the connection, and moves the queue to it. It needs s.mu.
func (s *sender) take(out *outgoing) {
	out.batch, s.queue, s.bytes, s.onDisk, s.idle = s.queue, out.batch[:0], 0, false, nil
}

// redialNow cuts a pause between dials short. The other server is evidently up, and this one's clock
// may never end the pause.
func (s *sender) redialNow() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.down {
		s.down = false
		s.bell.Ring()
	}
}

func (s *sender) hangUp() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.end()
}

// ping must be called at each tick, and reports whether there is something to flush. It ends a connection that leaves a
// ping unanswered. Messages go one way, so those that arrive from the other server say nothing of this connection.
func (s *sender) ping() bool {
	p := s.pings.Load()
	if p == nil {
		return false
	}
	switch p.ticks++; {
	case p.ticks >= pingTicks && !p.unanswered.Swap(true):
		p.ticks = 0
		s.add(&Message{Kind: KindPing, To: s.to})
		return true
	case p.ticks >= silentTicks:
		s.hangUp()
	}
	return false
}

// pings are those of one connection.
type pings struct {
	ticks      int // since the last
	unanswered atomic.Bool
}

func (s *sender) run(ctx context.Context) {
	var refused string
	for ctx.Err() == nil {
		attempt, end := context.WithCancel(ctx)
		s.mu.Lock()
		s.down, s.end = false, end
		s.mu.Unlock()
		err := s.connect(attempt, end)
		end()
		if refusal, ok := errors.AsType[*pb.Error](err); ok && refusal.Code != pb.Code_CODE_UNAVAILABLE && refusal.Message != refused {
			refused = refusal.Message
			s.node.config.Logger.Warn("cannot connect to a server", "server", s.to, "err", err)
		}

		s.mu.Lock()
		s.down, s.queue, s.bytes, s.onDisk = true, nil, 0, false
		select {
		case <-s.bell:
		default:
		}
		s.mu.Unlock()
		pause := s.node.config.Clock.AfterFunc(redialPause, s.redialNow)
		select {
		case <-s.bell:
		case <-ctx.Done():
		}
		pause.Stop()
	}
}

// connect dials, and sends until the connection or the context ends.
func (s *sender) connect(ctx context.Context, end context.CancelFunc) error {
	n := s.node
	n.mu.Lock()
	self, to, hello := n.core.Member(n.config.ID), n.core.Member(s.to), n.core.foundingInfo().hello(s.to)
	hello.History = n.core.history.History
	n.mu.Unlock()
	dial := n.config.Net.Dial
	if s.service == transport.RaftBulk { // to catch up, a follower needs much more than the rate of appends
		dial = n.config.Net.DialStriped
	}
	conn, err := dial(ctx, to, s.service)
	if err != nil {
		return err
	}
	defer s.lost()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	pings := new(pings)
	s.pings.Store(pings)
	defer s.pings.Store(nil)
	n.group.Go(func() {
		for answer, err := make([]byte, 1), error(nil); err == nil; pings.unanswered.Store(false) {
			_, err = conn.Read(answer)
		}
		end()
	})

	hello.Members = []*pb.Member{self}
	return s.serve(ctx, newOutgoing(conn, hello))
}

// serve writes all that flush leaves.
func (s *sender) serve(ctx context.Context, out *outgoing) error {
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.idle, out.closed = nil, true
	}()
	for mine := true; ; {
		if mine {
			if err := out.write(s.load); err != nil {
				return err
			}
		} else if !s.bell.Wait(ctx) {
			return nil
		}
		s.mu.Lock()
		if mine {
			s.idle = out
		}
		if mine = s.idle != nil && len(out.rest)+len(s.queue) > 0; mine {
			s.take(out)
		}
		s.mu.Unlock()
	}
}

// load reports whether a message has all its entries.
func (s *sender) load(m *Message) bool {
	err := s.node.disk.Load(m)
	if err != nil && !errors.Is(err, errReplaced) {
		s.node.reportDamage()
	}
	return err == nil
}

// outgoing is a sender's connection. One goroutine at a time has it.
type outgoing struct {
	conn    net.Conn
	encoder *encoder // writes to this
	batch   []Message
	// While hurried is set, writes do not wait, and leave in rest what the connection does not take.
	hurried bool
	rest    []byte
	closed  bool // guarded by the sender's mutex

	// What the other server has been told.
	roster  Roster
	history *pb.History
}

func newOutgoing(conn net.Conn, hello Message) *outgoing {
	out := &outgoing{conn: conn, history: hello.History}
	out.encoder = newEncoder(out)
	out.encoder.encode(&hello)
	return out
}

func (o *outgoing) Write(p []byte) (int, error) {
	if !o.hurried {
		return o.conn.Write(p)
	}
	taken := 0
	if len(o.rest) == 0 {
		taken = socket.WriteNow(o.conn, p)
	}
	o.rest = append(o.rest, p[taken:]...)
	return len(p), nil
}

// writeNow is write for a batch that needs no loading. It never blocks.
func (o *outgoing) writeNow() {
	o.hurried = true
	_ = o.write(func(*Message) bool { return true }) // a failure leaves a rest, and writing that reports it
	o.hurried = false
}

// write sends the rest, and then those of the batch that can be loaded.
func (o *outgoing) write(load func(*Message) bool) error {
	if len(o.rest) > 0 {
		if _, err := o.conn.Write(o.rest); err != nil {
			return err
		}
		o.rest = o.rest[:0]
	}
	for i := range o.batch {
		if m := &o.batch[i]; load(m) {
			o.leaveOutKnown(m)
			o.encoder.encode(m)
		}
		o.batch[i] = Message{}
	}
	return o.encoder.Flush()
}

func (o *outgoing) leaveOutKnown(m *Message) {
	if m.Kind == KindPing {
		return
	}
	if m.Roster.equal(o.roster) {
		m.Roster = Roster{}
	} else {
		o.roster = m.Roster
	}
	if m.History == o.history {
		m.History = nil
	} else {
		o.history, m.History = m.History, cmp.Or(m.History, new(pb.History))
	}
}
