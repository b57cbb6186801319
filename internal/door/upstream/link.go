package upstream

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/health"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/version"
)

const (
	// After this much silence a link gets no queries, and the door says that it is out of touch.
	quietBeats = 4
	// After this much it is dialled again, since TCP backs off for longer than a partition lasts.
	deadBeats = 3 * beatsPerSecond
	// DialTimeout bounds each attempt to connect.
	DialTimeout = 2 * time.Second
	redialPause = 50 * time.Millisecond
	// MaxLinkSend bytes may wait to be written to one connection.
	MaxLinkSend = 256 << 20
)

// link is a door's three connections to one server: for bundles, queries and renewals. So a large
// read never delays a result, and neither reads nor events delay a renewal.
type link struct {
	upstream *Upstream
	id       uint64
	addr     string
	stop     context.CancelFunc
	// These count the beats since anything last arrived on each connection. Any of them may be the only one that breaks.
	bundlesSilent, queriesSilent, renewalsSilent atomic.Int64
	// lastTrip is that of the latest probe among the bundles, less the distance. By these the leader tells a slow door from the others.
	lastTrip atomic.Int64
	proving  atomic.Bool // see askForProofs

	// Guarded by Upstream.mu, and nil while the link is down.
	bundles, queries, renewals *wire.Outbox
	hangUp                     context.CancelFunc
	topology                   *pb.Topology
	zone                       string // the server's
}

func startLink(u *Upstream, m *pb.Member) *link {
	ctx, stop := context.WithCancel(u.ctx)
	l := &link{upstream: u, id: m.GetId(), addr: m.GetPeerAddr(), stop: stop}
	u.tasks.Go(func() {
		var last string
		transport.Redial(ctx, u.cfg.Clock, redialPause, redialPause, func() time.Duration {
			if err := l.connect(ctx); ctx.Err() == nil && err.Error() != last {
				last = err.Error()
				level := slog.LevelDebug
				if refusal, ok := errors.AsType[*pb.Error](err); ok && refusal.Code != pb.Code_CODE_UNAVAILABLE {
					level = slog.LevelWarn // such as another server at the address, which waiting does not fix
				}
				u.cfg.Logger.Log(ctx, level, "the door has no link to a server", "server", l.id, "error", err)
			}
			return 0 // the pause never grows
		})
	})
	return l
}

func (l *link) alive() bool { return l.topology != nil && l.bundlesSilent.Load() <= quietBeats }

func (l *link) takesQueries() bool { return l.topology != nil && l.queriesSilent.Load() <= quietBeats }

func (l *link) ready() bool {
	return l.takesQueries() && l.topology.GetServing() && !l.topology.GetLagging()
}

func (l *link) readsMoreSets(than *pb.Topology) bool {
	return len(l.topology.GetUnreadableSets()) < len(than.GetUnreadableSets()) && l.ready()
}

// outboxFor returns the connection that an entry takes.
func (l *link) outboxFor(entry []byte) *wire.Outbox {
	if e, _ := wire.ParseEntry(entry); e.Kind == wire.KindRenewals {
		return l.renewals
	}
	return l.bundles
}

func (l *link) onBeat() {
	if l.bundles == nil {
		return
	}
	u, renewalsSilent := l.upstream, l.renewalsSilent.Add(1)
	if max(l.bundlesSilent.Add(1), l.queriesSilent.Add(1), renewalsSilent) > deadBeats {
		l.hangUp()
	}
	l.queries.Send(wire.TypeProbe, func(b []byte) []byte { return b })
	if renewalsSilent%quietBeats == 0 {
		l.renewals.Send(wire.TypeProbe, func(b []byte) []byte { return b })
	}
	probe := wire.LinkProbe{SentAt: int64(u.cfg.Clock.Now()), Load: u.load.Load(), Overloaded: u.Overloaded(), Full: u.Full()}
	probe.KeepsWaiting = u.KeepsWaiting() && u.cfg.Net.Versions().Current() >= version.V8
	if l.bundlesSilent.Load() <= quietBeats {
		probe.LastTrip = time.Duration(l.lastTrip.Load())
	}
	blocked := u.Blocked().Less(u.cfg.Net.Distance(l.id))
	l.bundles.Send(wire.TypeProbe, func(b []byte) []byte { return blocked.AppendTo(probe.AppendTo(b)) })
}

func (l *link) dial(ctx context.Context, service transport.Service) (net.Conn, error) {
	dialing, cancel := clock.WithTimeout(ctx, l.upstream.cfg.Clock, DialTimeout)
	defer cancel()
	conn, err := l.upstream.cfg.Net.Dial(dialing, &pb.Member{Id: l.id, PeerAddr: l.addr}, service)
	if err == nil {
		context.AfterFunc(ctx, func() { _ = conn.Close() })
	}
	return conn, err
}

// connect brings the link up, and returns why it went down.
func (l *link) connect(ctx context.Context) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	readers, ctx := errgroup.WithContext(ctx)
	u := l.upstream
	bundleConn, err := l.dial(ctx, transport.Link)
	if err != nil {
		return err
	}
	queryConn, err := l.dial(ctx, transport.Query)
	if err != nil {
		return err
	}
	renewalConn, err := l.dial(ctx, transport.Renewal)
	if err != nil {
		return err
	}
	hello := pb.LinkHello{Zone: u.cfg.Net.Zone()}
	if u.cfg.Server == 0 {
		p := u.cfg.Net.Versions().Program
		hello.GatewayAddr, hello.Program = u.cfg.Addr, &pb.NodeProgram{Release: p.Release, NewestVersion: uint32(p.Newest)}
	}
	bundles := wire.NewOutbox(bundleConn, MaxLinkSend)

	u.mu.Lock()
	hello.Seen = u.seen
	bundles.SendMessage(wire.TypeLinkHello, &hello)
	l.bundles, l.queries, l.hangUp = bundles, wire.NewOutbox(queryConn, MaxLinkSend), hangUp
	l.renewals = wire.NewOutbox(renewalConn, MaxLinkSend)
	l.bundlesSilent.Store(0)
	l.queriesSilent.Store(0)
	l.renewalsSilent.Store(0)
	u.mu.Unlock()

	readers.Go(func() error { return l.read(bundleConn, &l.bundlesSilent) })
	readers.Go(func() error { return l.read(queryConn, &l.queriesSilent) })
	readers.Go(func() error { return l.read(renewalConn, &l.renewalsSilent) })
	err = readers.Wait()

	u.mu.Lock()
	l.bundles, l.queries, l.renewals, l.hangUp, l.topology = nil, nil, nil, nil, nil
	if u.leader == l {
		u.leader = nil
	}
	u.checkDisks()
	u.mu.Unlock()
	u.Queries.reroute(l)
	return err
}

func (l *link) read(conn net.Conn, silent *atomic.Int64) error {
	u := l.upstream
	frames := wire.NewReader(conn)
	frames.Limit = wire.MaxLinkFrame
	heard := func() { silent.Store(0) }
	frames.Partial = heard
	for {
		t, body, err := frames.Next()
		if err != nil {
			return err
		}
		heard()
		switch t {
		case wire.TypeResults:
			err = u.onResults(l, body)
		case wire.TypeCommitted:
			err = u.onCommitted(l, body)
		case wire.TypeReply:
			err = u.Queries.onReply(l, body)
		case wire.TypeNotices:
			err = u.events.Notices(body)
		case wire.TypeTopology:
			topology := new(pb.Topology)
			if err = wire.ParseMessage(body, topology); err == nil {
				err = u.cfg.Net.Versions().Learn(wire.ClusterVersion(topology.GetVersion().GetVersion()), topology.GetVersion().GetRelease())
			}
			if err == nil {
				u.onTopology(l, topology)
				u.Queries.reroute(nil)
				if u.hasBetterServer(topology) {
					u.Queries.relieve(l, topology)
				}
			}
		case wire.TypeShed:
			shed := new(pb.Shed)
			if err = wire.ParseMessage(body, shed); err == nil {
				u.events.Shed(shed)
			}
		case wire.TypeCarrying:
			u.carryingUntil.Store(u.beats.Load() + quietBeats)
		case wire.TypeProbed:
			if probe, timed := wire.ParseLinkProbe(body); timed {
				trip := u.cfg.Clock.Now().Sub(clock.Instant(probe.SentAt))
				u.cfg.Net.NoteTrip(l.id, trip)
				l.lastTrip.Store(int64(health.Delay(trip, u.cfg.Net.Distance(l.id))))
				if probe.Full && u.View().Leader == l.id {
					u.AnyIsFull()
				}
			}
		default:
			err = fmt.Errorf("%w: a server sent a frame of type %d", wire.ErrGarbled, t)
		}
		if err != nil {
			return err
		}
	}
}
