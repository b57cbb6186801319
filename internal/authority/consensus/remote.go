package consensus

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// Connections to a server that has answered nothing for this many ticks are dialled afresh.
	// After a long partition, TCP would take up to minutes to try again.
	silentTicks = int(3 * time.Second / TickEvery)
	maxBatch    = 64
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
		// Only the control connection is pinged, so its end stands for that of both.
		r.control = n.startSender(ctx, id, transport.Raft, r.bulk.hangUp)
		n.remotes[id] = r
	}
	return r
}

// queue returns the sender that has the message, and is yet to be flushed.
func (r *remote) queue(m *Message) *sender {
	r.unanswered = max(r.unanswered, 1)
	s := r.control
	if r.watch.sent(m); m.Bulk() {
		s = r.bulk
	}
	s.add(m)
	return s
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
		if r.control.ping() && !slices.Contains(n.unsent, r.control) {
			n.unsent = append(n.unsent, r.control)
		}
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
		if err := n.receive(newDecoder(source), conn, from, r); errors.Is(err, wire.ErrGarbled) || errors.Is(err, wire.ErrVersion) {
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
func (n *Node) receive(d decoder, back io.Writer, from uint64, r *remote) error {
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
		if m.Kind != KindPing {
			batch = append(batch, m)
		} else if _, err := back.Write([]byte{0}); err != nil {
			return err
		}
		if len(batch) == 0 || len(batch) < maxBatch && d.ready() {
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
