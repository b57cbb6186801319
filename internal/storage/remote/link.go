// Package remote is a door's side of storage nodes in other processes: a Link has bundles stored, and Claims fetches
// the payloads of feed pages. Servers also use its check for a connection that has fallen silent.
package remote

import (
	"context"
	"errors"
	"math"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Frames of the Bundles service.
const (
	TypeStore    = wire.TypePeer + iota // set u64, the bundle's name, its body
	TypeReceipts                        // repeated: a bundle's name, incarnation u64
	TypeRefusal                         // a bundle's name, text
	TypeArriving                        // empty: part of a frame has come. The Ledger service has it too
)

const (
	// LinkBacklog bytes may wait for one node. A slower one gets its bundles from its peers.
	LinkBacklog = 16 << 20
	// LinkTimeout is the time between two looks at a connection. It is given up when it has owed an answer, and shown no progress, at both.
	LinkTimeout = 2 * time.Second

	// A link is probed once nothing has arrived for idleBeats, or for lateBeats while a receipt is owed.
	idleBeats, lateBeats = 10, 2
	// If nothing arrives for silentBeats after that, the link does not count. After deadBeats it is made again.
	silentBeats, deadBeats = 8, 30
	// A probe is an empty bundle for a set that cannot exist. A node of any release refuses that at once, and uses no disk for it.
	probeSet = math.MaxUint32

	firstRedial, lastRedial = 10 * time.Millisecond, 250 * time.Millisecond
)

// LinkEvents are called from a Link's own goroutine, one at a time. Refused and Up may be nil.
type LinkEvents struct {
	Receipt func(wire.BundleName, wire.Receipt)
	// Refused says that the node could not store a bundle.
	Refused func(wire.BundleName, error)
	// Up says that a connection is new. What was sent before and has had no answer will get none.
	Up func()
}

// Link is a door's connection to one storage node, which it makes again whenever it is lost.
type Link struct {
	stop     context.CancelFunc
	done     sync.WaitGroup
	out      atomic.Pointer[wire.Outbox] // nil while there is no connection
	conn     atomic.Pointer[net.Conn]
	progress Progress
	used     atomic.Bool   // the node has answered a bundle since the last Recheck
	probed   atomic.Uint64 // counts the answers to probes

	// These belong to the caller of OnBeat.
	watched *wire.Outbox
	signs   uint64 // of life, so far
	quiet   int    // beats since the last sign, or since the probe that followed it
	probing bool
}

// NewLink starts to connect.
func NewLink(network *transport.Network, clk clock.Clock, to *pb.SetMember, events LinkEvents) *Link {
	ctx, stop := context.WithCancel(context.Background())
	l := &Link{stop: stop}
	l.done.Go(func() {
		Redial(ctx, network, clk, Peer(to), transport.Bundles, func(conn net.Conn) { l.use(conn, clk, to.GetId(), events) })
	})
	return l
}

// Redial gives use one connection after another, until the context ends.
func Redial(ctx context.Context, network *transport.Network, clk clock.Clock, to *pb.Member, svc transport.Service, use func(net.Conn)) {
	transport.Redial(ctx, clk, firstRedial, lastRedial, func() time.Duration {
		dialing, cancel := clock.WithTimeout(ctx, clk, LinkTimeout)
		conn, err := network.Dial(dialing, to, svc)
		if cancel(); err != nil {
			return 0
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		began := clk.Now()
		use(conn)
		return clk.Now().Sub(began)
	})
}

// Progress counts the present connection's frames: those sent, those answered, and those of TypeArriving.
type Progress struct{ Sent, Answered, Arriving atomic.Uint64 }

// CloseIfSilent closes a connection that owes answers and shows no progress. It does so until stop is called.
func (p *Progress) CloseIfSilent(conn net.Conn, clk clock.Clock) (stop func()) {
	p.Sent.Store(0)
	p.Answered.Store(0)
	ctx, stop := context.WithCancel(context.Background())
	var owed, heard, arriving uint64
	go clock.Every(ctx, clk, LinkTimeout, func() {
		if now := p.Answered.Load(); now == heard && owed > now && p.Arriving.Load() == arriving {
			_ = conn.Close()
		}
		owed, heard, arriving = p.Sent.Load(), p.Answered.Load(), p.Arriving.Load()
	})
	return stop
}

func (l *Link) use(conn net.Conn, clk clock.Clock, node uint64, events LinkEvents) {
	defer l.progress.CloseIfSilent(conn, clk)()
	l.out.Store(wire.NewOutbox(conn, 2*LinkBacklog))
	defer l.out.Store(nil)
	l.conn.Store(&conn)
	defer l.conn.Store(nil)
	if events.Up != nil {
		events.Up()
	}
	for frames := wire.NewReader(conn); ; {
		t, body, err := frames.Next()
		if t == TypeArriving {
			l.progress.Arriving.Add(1)
		}
		for err == nil && len(body) > 0 {
			var name wire.BundleName
			var incarnation uint64
			if name, body, err = wire.ParseBundleName(body); err != nil {
				return
			}
			if t == TypeRefusal && name == (wire.BundleName{}) {
				l.probed.Add(1)
				break
			}
			l.used.Store(true)
			if l.progress.Answered.Add(1); t == TypeRefusal {
				if events.Refused != nil {
					events.Refused(name, errors.New(strings.ToValidUTF8(string(body), "?")))
				}
				break
			}
			if incarnation, body, err = wire.SplitID(body); err == nil {
				events.Receipt(name, wire.Receipt{Node: node, Incarnation: incarnation})
			}
		}
		if err != nil {
			return
		}
	}
}

// Send copies a bundle out, and never blocks. It returns false if the node is not connected, or is too far behind.
// A bundle that is sent again just gets another receipt.
func (l *Link) Send(set wire.SetID, name wire.BundleName, body []byte) bool {
	out := l.out.Load()
	if out == nil || out.Queued() >= LinkBacklog {
		return false
	}
	l.progress.Sent.Add(1)
	out.Stage(TypeStore, func(b []byte) []byte { return append(name.AppendTo(wire.AppendID(b, uint64(set))), body...) })
	out.Flush()
	return true
}

// Connected reports whether there is a connection. It may lead nowhere: see Silent.
func (l *Link) Connected() bool { return l.out.Load() != nil }

// OnBeat probes the connection if nothing arrives on it, and closes it if the probe gets no answer either. So a dead connection
// can be told from a slow disk. It must be called once in each wire.Beat.
func (l *Link) OnBeat() {
	out, answered := l.out.Load(), l.progress.Answered.Load()
	signs := answered + l.progress.Arriving.Load() + l.probed.Load()
	if l.quiet++; signs != l.signs || out != l.watched {
		l.signs, l.watched, l.quiet, l.probing = signs, out, 0, false
	}
	owed := l.progress.Sent.Load() > answered
	switch {
	case out == nil:
	case l.probing && l.quiet == deadBeats:
		l.hangUp()
	case !l.probing && (l.quiet >= idleBeats || l.quiet >= lateBeats && owed):
		l.quiet, l.probing = 0, true
		out.Send(TypeStore, func(b []byte) []byte { return wire.BundleName{}.AppendTo(wire.AppendID(b, probeSet)) })
	}
}

// Silent reports whether the node has long left a probe unanswered. Only the caller of OnBeat may ask.
func (l *Link) Silent() bool { return l.probing && l.quiet >= silentBeats }

func (l *Link) hangUp() {
	if conn := l.conn.Load(); conn != nil {
		go (*conn).Close() // closing TLS may block
	}
}

// Arrivals returns a number that rises while the node says that a large bundle is reaching it.
func (l *Link) Arrivals() uint64 { return l.progress.Arriving.Load() }

// Recheck makes the connection afresh, unless the node has answered a bundle on it since the last call.
func (l *Link) Recheck() {
	if !l.used.Swap(false) {
		l.hangUp()
	}
}

// Close ends the link, and returns once no event can follow. An event must not call it.
func (l *Link) Close() {
	l.stop()
	l.done.Wait()
}

// Peer returns a node as the transport dials it.
func Peer(m *pb.SetMember) *pb.Member { return &pb.Member{Id: m.GetId(), PeerAddr: m.GetPeerAddr()} }
