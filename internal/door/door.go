// Package door is where clients' connections end. A door packs what has arrived into bundles, has
// a set store each and the leader order it, passes queries to a server, and sends both again after a failover, so that clients
// stay connected. It holds nothing that must survive. Every server has one, and a gateway is one alone.
package door

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/fault"
)

// A door times things by counting beats, not by subtracting clock readings. A pause of its own
// process or a jump of its clock thus counts for one beat, and blames nobody else.
const (
	beat           = wire.Beat
	beatsPerSecond = int64(time.Second / beat)
)

// Config sets up a door.
type Config struct {
	Cluster string
	// Server is the id of the server that the door belongs to, or 0 in a gateway.
	Server uint64
	// Voter is that server, or nil.
	Voter Voter
	// Addr is where clients reach the door.
	Addr string
	// Seeds are the members to link to until one of them tells the present membership.
	Seeds []*pb.Member
	Net   *transport.Network
	TLS   *tls.Config // nil for none
	// NeedsKeys lets no client in while the cluster has no keys.
	NeedsKeys bool
	// OnlyHTTP is set in a storage node, whose door only checks the keys of those who ask for its metrics.
	OnlyHTTP bool
	Clock    clock.Clock
	Faults   *fault.Injector
	Logger   *slog.Logger
}

// Voter is what a door needs of the server whose process it shares.
type Voter interface {
	// KeepPassSecret takes the secret that some server now has, which must outlast a restart.
	KeepPassSecret(secret []byte)
	// Strained reports whether the server has lately been short of time to apply the log.
	Strained() bool
	// Whole says why the server still lacks events from before it started, or returns nil.
	Whole() error
}

// Door serves clients.
type Door struct {
	cfg        Config
	ctx        context.Context
	stop       context.CancelFunc
	tasks      sync.WaitGroup
	beats      atomic.Int64
	maxConns   int
	serveHTTP  func(net.Conn)
	handshakes *handshakes
	poller     *socket.Poller

	upstream                  *upstream
	sets                      *storageSets
	renewals                  *renewalLane
	opens, commands           *commandLane // the first opens and closes sessions
	queries                   *queries
	keys                      *keys
	sessions                  sessions
	passes                    datagram.Issuer
	datagrams, strayDatagrams atomic.Uint64

	connections atomic.Int64 // len(conns)

	mu        sync.Mutex
	conns     map[*conn]struct{}
	overflow  []*conn // those of conns that came while the door was full, oldest first
	welcome   *pb.Welcome
	slowDoors []string
	leaveMs   atomic.Uint32 // see LeaveWithin
}

// Start links a door to the servers. Call Serve to take clients.
func Start(cfg Config) *Door {
	d := &Door{cfg: cfg, conns: map[*conn]struct{}{}, maxConns: connectionLimit()}
	d.ctx, d.stop = context.WithCancel(context.Background())
	if cfg.TLS != nil {
		d.cfg.TLS, d.handshakes = pacedTLS(cfg.TLS), newHandshakes(cfg)
	}
	d.upstream = newUpstream(d)
	d.renewals, d.opens = newRenewalLane(d), newCommandLane(d.upstream, wire.KindRenewals)
	d.sets = newStorageSets(d)
	d.poller = socket.NewPoller(socket.PollerConfig{Period: roundPeriod, AfterRound: d.sets.sendDue})
	d.commands = newCommandLane(d.upstream, wire.KindCommands)
	d.queries = &queries{door: d, pending: map[uint64]*query{}}
	d.keys = &keys{door: d}
	d.announce(&pb.Topology{Members: cfg.Seeds})
	d.upstream.start()
	d.tasks.Go(func() { clock.Every(d.ctx, cfg.Clock, beat, d.onBeat) })
	return d
}

// Serve takes clients from l, in the background, until the door closes. Connections that speak
// HTTP go to serveHTTP, which returns when it is done with one.
func (d *Door) Serve(l net.Listener, serveHTTP func(net.Conn)) {
	d.serveHTTP = serveHTTP
	context.AfterFunc(d.ctx, func() { _ = l.Close() })
	d.tasks.Go(func() {
		for {
			raw, err := l.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err != nil {
				d.cfg.Logger.Warn("cannot accept a client", "error", err)
				_ = clock.Sleep(d.ctx, d.cfg.Clock, beat)
				continue
			}
			d.accept(d.cfg.Faults.Conn(socket.Wrap(raw), fault.Clients))
		}
	})
}

func (d *Door) accept(raw net.Conn) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.ctx.Err() != nil {
		_ = raw.Close()
		return
	}
	c := newConn(d, raw)
	d.admit(c)
	d.tasks.Add(1)
	go c.serve()
}

// Close drops every client and link, and waits for the door's goroutines.
func (d *Door) Close() {
	d.stop()
	d.sets.close()
	d.mu.Lock()
	for c := range d.conns {
		_ = c.raw.Close()
	}
	d.mu.Unlock()
	d.tasks.Wait()
	d.poller.Close()
}

func (d *Door) onBeat() {
	now := d.beats.Add(1)
	d.upstream.onBeat()
	d.sets.onBeat()
	d.queries.onBeat(now)
	if now%beatsPerSecond != 0 {
		return
	}
	d.keys.expire(now)
	for _, l := range d.sets.lanes() {
		l.trim()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for c := range d.conns {
		c.dropIfStalled(now)
	}
}
