package consensus

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

const (
	redialPause = 100 * time.Millisecond
	// Connections to a server that has answered nothing for this many ticks are dialled afresh.
	// After a long partition, TCP would take up to minutes to try again.
	silentTicks = int(3 * time.Second / TickEvery)
	// A sender drops what it cannot queue, and Raft sends that again.
	maxQueued      = 4 * maxInflight
	maxQueuedBytes = 2 * maxInflightBytes
	maxBatch       = 64
)

// remote holds the connections to and from another server. Each carries messages one way. All but
// the senders is guarded by Node.mu.
type remote struct {
	control, bulk *sender
	cancel        context.CancelFunc
	inbound       map[transport.Service]net.Conn
	unanswered    int // ticks since the first message that nothing has followed; zero if there is none
	watch         bulkWatch
	// arriving has the bytes and, in its lowest 8 bits, the Kind of a message of which a piece has come since the last tick.
	arriving atomic.Uint64
}

// endArrival keeps the Core from hearing of a message's pieces after the message itself.
func (r *remote) endArrival(m *Message) {
	if len(m.Entries) > 0 {
		r.arriving.Store(0)
	}
}

// remote needs n.mu.
func (n *Node) remote(id uint64) *remote {
	r := n.remotes[id]
	if r == nil {
		ctx, cancel := context.WithCancel(n.ctx)
		r = &remote{cancel: cancel, inbound: map[transport.Service]net.Conn{}}
		r.bulk = n.startSender(ctx, id, transport.RaftBulk, func() {})
		// Only the control connection has a limit on TCP's retransmissions, so its end stands for that of both.
		r.control = n.startSender(ctx, id, transport.Raft, r.bulk.hangUp)
		n.remotes[id] = r
	}
	return r
}

func (r *remote) send(m *Message) {
	r.unanswered = max(r.unanswered, 1)
	if r.watch.sent(m); m.Bulk() {
		r.bulk.send(m)
	} else {
		r.control.send(m)
	}
}

// updateRemotes keeps connections open to all members, so that an election need not wait for a dial,
// and lets go of other servers once they fall silent.
func (n *Node) updateRemotes() {
	members := n.core.knownMembers()
	for _, m := range members {
		if m.Id != n.config.ID {
			n.remote(m.Id)
		}
	}
	for id, r := range n.remotes {
		n.core.SetDistance(id, n.config.Net.Distance(id))
		n.noteArrival(id, r)
		r.redialStalledBulk()
		member := find(members, id) != nil
		if r.unanswered > 0 || !member && len(r.inbound) == 0 {
			r.unanswered++
		}
		if r.unanswered < silentTicks {
			continue
		}
		r.unanswered = 0
		r.control.hangUp()
		r.bulk.hangUp()
		if !member && len(r.inbound) == 0 {
			r.cancel()
			delete(n.remotes, id)
		}
	}
}

func (n *Node) noteArrival(from uint64, r *remote) {
	arriving := r.arriving.Swap(0)
	if arriving == 0 {
		return
	}
	r.watch.in.moved()
	n.core.Arriving(from, Kind(arriving), arriving>>8)
}

func (r *remote) redialStalledBulk() {
	out, in := r.watch.tick()
	if out {
		r.bulk.hangUp()
	}
	if conn := r.inbound[transport.RaftBulk]; in && conn != nil {
		go conn.Close() // closing TLS may block
	}
}

// receiver returns the handler of a service's incoming connections.
func (n *Node) receiver(service transport.Service) func(net.Conn, uint64) {
	return func(conn net.Conn, from uint64) {
		defer conn.Close()
		defer context.AfterFunc(n.ctx, func() { _ = conn.Close() })()
		var r *remote
		var old net.Conn
		if from == n.config.ID || !n.run(func(clock.Instant) {
			r = n.remote(from)
			old, r.inbound[service] = r.inbound[service], conn
		}) {
			return
		}
		if old != nil {
			go old.Close() // closing TLS may block
		}
		var source io.Reader = conn
		if service == transport.RaftBulk {
			source = notingReader{conn, &r.watch.arrived}
		}
		if err := n.receive(newDecoder(source), from, r); errors.Is(err, wire.ErrGarbled) || errors.Is(err, wire.ErrVersion) {
			n.config.Logger.Warn("dropped a connection", "from", from, "err", err)
		}
		n.run(func(clock.Instant) {
			if r.inbound[service] != conn {
				return
			}
			if delete(r.inbound, service); service == transport.Raft {
				n.core.Disconnected(from)
			}
		})
	}
}

// receive steps all messages that have arrived at once, so that they share a write.
func (n *Node) receive(d decoder, from uint64, r *remote) error {
	var batch []Message
	var roster Roster
	var history *pb.History
	arriving := func(kind Kind, bytes int) { r.arriving.Store(uint64(bytes)<<8 | uint64(kind)) }
	for {
		m, err := d.decode(arriving)
		r.endArrival(&m)
		if err != nil {
			return err
		}
		if m.Roster.Self != 0 {
			roster = m.Roster
		}
		history = cmp.Or(m.History, history)
		m.From, m.Roster, m.History = from, roster, history
		if batch = append(batch, m); len(batch) < maxBatch && d.ready() {
			continue
		}
		if !n.run(func(now clock.Instant) {
			r.unanswered = 0
			r.control.redialNow()
			r.bulk.redialNow()
			for i := range batch {
				r.watch.received(&batch[i])
				n.core.Step(batch[i], now)
			}
		}) {
			return nil
		}
		clear(batch)
		batch = batch[:0]
	}
}

// sender sends messages over one connection, which it keeps dialling.
type sender struct {
	node    *Node
	to      uint64
	service transport.Service
	bell    wake.Bell
	lost    func() // follows the end of each connection

	mu    sync.Mutex
	queue []Message
	bytes int
	down  bool               // between two dials; messages are dropped
	end   context.CancelFunc // ends the present dial or connection
}

func (n *Node) startSender(ctx context.Context, to uint64, service transport.Service, lost func()) *sender {
	s := &sender{node: n, to: to, service: service, bell: wake.NewBell(), lost: lost, end: func() {}}
	n.group.Go(func() { s.run(ctx) })
	return s
}

func (s *sender) send(m *Message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.down || len(s.queue) >= maxQueued || s.bytes >= maxQueuedBytes {
		return
	}
	s.queue = append(s.queue, *m)
	for _, e := range m.Entries {
		s.bytes += len(e.Data)
	}
	s.bell.Ring()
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
		s.down, s.queue, s.bytes = true, nil, 0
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
	self, to, hello := n.core.Member(n.config.ID), n.core.Member(s.to), n.core.charter().hello(s.to)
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
	n.group.Go(func() { // nothing comes back, so this only notices the end
		_, _ = conn.Read(make([]byte, 1))
		end()
	})

	e := newEncoder(conn)
	hello.Members = []*pb.Member{self}
	e.encode(&hello)
	var batch []Message
	var told Roster
	toldHistory := hello.History
	for {
		if err := e.Flush(); err != nil {
			return err
		}
		select {
		case <-s.bell:
		case <-ctx.Done():
			return nil
		}
		s.mu.Lock()
		batch, s.queue, s.bytes = s.queue, batch[:0], 0
		s.mu.Unlock()
		for i := range batch {
			if err := n.disk.Load(&batch[i]); err == nil {
				if roster := &batch[i].Roster; roster.equal(told) {
					*roster = Roster{}
				} else {
					told = *roster
				}
				if m := &batch[i]; m.History == toldHistory {
					m.History = nil
				} else {
					toldHistory, m.History = m.History, cmp.Or(m.History, new(pb.History))
				}
				e.encode(&batch[i])
			} else if !errors.Is(err, errReplaced) {
				n.reportDamage()
			}
			batch[i] = Message{}
		}
	}
}
