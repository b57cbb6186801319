// Package door is where clients' connections end. A door admits them, checks their keys and reads their
// frames. It gives appends to package bundler, and every other request to package upstream.
// It holds nothing that must survive. Every server has one, and a gateway is one alone.
package door

import (
	"container/list"
	"context"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/driftproof/driftproof/internal/door/bundler"
	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/remote"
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
	// Credentials are those behind TLS. They may be nil.
	Credentials *security.Node
	// NeedsKeys lets no client in while the cluster has no keys.
	NeedsKeys bool
	// OnlyHTTP is set in a storage node, whose door only checks the keys of those who ask for its metrics.
	OnlyHTTP bool
	// SlowAppend is as in bundler.Config.
	SlowAppend time.Duration
	Clock      clock.Clock
	Faults     *fault.Injector
	Logger     *slog.Logger
}

// Voter is what a door needs of the server whose process it shares.
type Voter interface {
	// KeepPassSecret takes the secret that some server now has, which must outlast a restart.
	KeepPassSecret(secret []byte)
	// InReadersTurn runs work within the readers' share of the server's cores. reader, which is comparable, says whose time it is.
	InReadersTurn(ctx context.Context, reader any, work func() error) error
	// Whole says why the server may lack what the cluster had a moment ago, or with afresh what it has now, or returns nil.
	// It may wait for the leader.
	Whole(afresh bool) error
}

// Door serves clients.
type Door struct {
	cfg        Config
	name       string
	ctx        context.Context
	stop       context.CancelFunc
	tasks      sync.WaitGroup
	beats      atomic.Int64
	maxConns   int
	serveHTTP  func(net.Conn)
	handshakes *handshakes
	poller     *socket.Poller

	upstream                  *upstream.Upstream
	bundler                   *bundler.Bundler
	intakes, publishIntakes   sync.Pool // of *bundler.Intake, which connections share
	claims                    claims
	unread                    unreadPages
	frameRoom                 frameRoom
	keys                      *keys
	sessions                  sessions
	passes                    datagram.Issuer
	revoked                   atomic.Pointer[[]uint64] // the holders that the leader last named
	port                      socket.Port
	paths                     paths
	datagrams, strayDatagrams atomic.Uint64

	load     load
	lastCall atomic.Uint64 // numbers the calls that come without an id

	mu            sync.Mutex
	conns         map[*conn]struct{}
	overflow      []*conn   // those of conns that came while the door was full, oldest first
	keyless       list.List // those of the others that have shown no key, oldest first
	standbys      list.List // those that their clients have yet to use, likewise
	places        keyPlaces
	newcomers     Newcomers
	welcome       *pb.Welcome
	recoveryFloor uint64 // as in a Welcome
	slowDoors     []string
	slowFor       time.Duration // how long this door has been among them
	draining      bool          // see Drain
	untold        []*conn       // those that have yet to be sent the latest welcome
	toldInABeat   int
	// toldSpreadMs is the least spread that a client may have been told last.
	toldSpreadMs uint32
	calledSlow   atomic.Bool   // by the leader
	leaveMs      atomic.Uint32 // see LeaveWithin
}

// Start links a door to the servers. Call Serve to take clients.
func Start(cfg Config) *Door {
	d := &Door{cfg: cfg, name: strconv.FormatUint(rand.Uint64(), 16), conns: map[*conn]struct{}{}, maxConns: connectionLimit()}
	d.paths.byTicket, d.paths.byKey, d.places.byKey = map[datagram.Ticket]*path{}, map[uint64]int{}, map[uint64]int{}
	d.frameRoom.all = semaphore.NewWeighted(maxArriving)
	d.ctx, d.stop = context.WithCancel(context.Background())
	if cfg.TLS != nil {
		d.cfg.TLS, d.handshakes = pacedTLS(cfg.TLS), newHandshakes(cfg.Clock, runtime.GOMAXPROCS(0))
	}
	d.upstream = upstream.New(d.ctx, upstream.Config{Server: cfg.Server, Addr: cfg.Addr, Net: cfg.Net, Clock: cfg.Clock, Logger: cfg.Logger})
	d.bundler = bundler.New(d.ctx, bundler.Config{Upstream: d.upstream, Net: cfg.Net, Clock: cfg.Clock, SlowAppend: cfg.SlowAppend, InServer: cfg.Server != 0})
	d.intakes.New = func() any { return d.bundler.NewIntake(connOutlet{}) }
	d.publishIntakes.New = func() any { return d.bundler.NewIntake(publishOutlet{}) }
	d.poller = socket.NewPoller(socket.PollerConfig{Period: bundler.RoundPeriod, AfterRound: d.bundler.SendDue})
	d.keys, d.claims.Claims = &keys{door: d}, remote.NewClaims(cfg.Net, cfg.Clock)
	if cfg.Credentials != nil && !cfg.OnlyHTTP {
		cfg.Credentials.ServesClientsAt(cfg.Addr)
	}
	d.learnOwnSecret()
	d.announce(&pb.Topology{Members: cfg.Seeds})
	d.upstream.Start(cfg.Seeds, upstream.Events{Topology: d.onAnyTopology, Members: d.announce, Leader: d.onLeader, Epoch: d.onEpoch,
		Notices: d.notify, Shed: d.shed})
	d.tasks.Go(func() { clock.Every(d.ctx, cfg.Clock, beat, d.onBeat) })
	return d
}

// Name tells this door from others at the same address.
func (d *Door) Name() string { return d.name }

// Close drops every client and link, and waits for the door's goroutines.
func (d *Door) Close() {
	d.stop()
	d.bundler.Close()
	d.claims.Close()
	d.mu.Lock()
	for c := range d.conns {
		_ = c.raw.Close()
	}
	d.mu.Unlock()
	d.tasks.Wait()
	d.upstream.Wait()
	d.poller.Close()
}

func (d *Door) onAnyTopology(t *pb.Topology) {
	d.learnPassSecrets(t)
	d.noteRecovery(t.GetEpochs())
}

func (d *Door) onLeader(t *pb.Topology) {
	d.followLeadersPasses(t)
	d.bundler.OnTopology(t)
	d.claims.onTopology(t)
}

func (d *Door) onBeat() {
	now := d.beats.Add(1)
	d.bundler.OnBeat()
	d.upstream.OnBeat(now) // which passes on what the bundler has just measured
	d.unread.recount()
	d.tellMore()
	if now%beatsPerSecond == 0 {
		d.onSecond(now)
	}
}

func (d *Door) onSecond(now int64) {
	d.keys.expire(now)
	d.learnOwnSecret()
	d.cfg.Net.RefuseExpired(d.upstream.View().ServersTime())
	if now%expireBeats == 0 {
		d.expirePaths(now)
	}
	d.bundler.Trim(d.upstream.Barred)
	d.bundler.LogSlowest(d.cfg.Logger)
	d.mu.Lock()
	defer d.mu.Unlock()
	for c := range d.conns {
		c.dropIfStalled(now)
		d.freeIfRevoked(c)
		c.load.update()
	}
	taken := d.bundler.Taken() // which includes HTTP and gRPC
	d.upstream.OnSecond(float64(runtime.GOMAXPROCS(0)), taken, d.bundler.Pacing())
	d.load.taken.Add(taken)
	d.countClients()
	d.load.update()
	d.upstream.SetLoad(d.load.rate)
}
