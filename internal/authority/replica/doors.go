package replica

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/health"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

const (
	// A door probes on every beat. One that has been silent for quietBeats does not count, and after silentBeats it is gone.
	quietBeats, silentBeats = 6, 30
	// If this many probes come within one of the server's beats, its clock has stopped, and the probes drive the
	// controller instead.
	stoppedProbes = 3
	maxDoorSend   = 256 << 20
)

// doors are the doors that are linked to this server.
type doors struct {
	self  uint64 // this server
	mu    sync.RWMutex
	last  uint32
	links map[uint32]*doorLink
	// renewals are the doors' connections for renewals, which get only results. They are numbered with the links.
	renewals  map[uint32]*doorLink
	slow      []string    // see judgeDoors
	carrying  atomic.Bool // see tellOfCarrying
	diskHangs atomic.Bool // see tellOfHang
	reached   atomic.Pointer[reached]

	revocations atomic.Pointer[pb.Revocations] // see tellClients

	serverZones map[uint64]string // see noteZone
}

type doorLink struct {
	conn    net.Conn
	out     *wire.Outbox
	gateway string          // its address for clients, or empty for a server's door
	program *pb.NodeProgram // a gateway's
	server  uint64          // whose door it is, or 0
	zone    string
	silent  atomic.Int32
	delay   atomic.Int64                 // the latest wire.LinkProbe.LastTrip, until judgeDoors takes it
	meter   health.Meter                 // belongs to judgeDoors
	load    atomic.Uint64                // see wire.LinkProbe
	blocked atomic.Pointer[wire.Blocked] // nil until the door has said
	stores  storeTimes
	service service
	sighting
}

func (l *doorLink) answers() bool { return l.silent.Load() <= quietBeats }

// addr returns where clients reach a gateway or another server's door, and otherwise "".
func (d *doors) addr(l *doorLink, members []*pb.Member) string {
	for _, m := range members {
		if m.GetId() == l.server && l.server != d.self {
			return m.GetDoorAddr()
		}
	}
	return l.gateway
}

func (d *doors) get(link uint32) *doorLink {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return cmp.Or(d.links[link], d.renewals[link])
}

// add numbers a connection, and keeps it in one of the two tables until remove is called.
func (d *doors) add(table *map[uint32]*doorLink, l *doorLink) (link uint32, remove func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.last++
	link = d.last
	if *table == nil {
		*table = map[uint32]*doorLink{}
	}
	(*table)[link] = l
	return link, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(*table, link)
	}
}

func (d *doors) gatewaysLocked() []string {
	var addrs []string
	for _, l := range d.links {
		if l.gateway != "" {
			addrs = append(addrs, l.gateway)
		}
	}
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

func (l *doorLink) sendStatuses(number uint64, statuses []wire.Status, inBackground bool) {
	body := func(b []byte) []byte {
		b = wire.AppendID(b, number)
		for _, s := range statuses {
			b = append(b, byte(s))
		}
		return b
	}
	if inBackground {
		l.out.Send(wire.TypeResults, body)
		return
	}
	l.out.Stage(wire.TypeResults, body)
	l.out.Flush()
}

func (l *doorLink) sendNotices(notices []wire.Notice) {
	if len(notices) == 0 {
		return
	}
	l.out.Extend(wire.TypeNotices, func(b []byte) []byte {
		for _, n := range notices {
			b = n.AppendTo(b)
		}
		return b
	})
}

func (d *doors) notify(notices []wire.Notice) {
	if len(notices) == 0 {
		return
	}
	d.mu.RLock()
	defer d.mu.RUnlock()
	for _, l := range d.links {
		l.sendNotices(notices)
	}
}

// announce tells every door how things stand. The lock keeps an older announcement from following a newer one.
func (r *Replica) announce() {
	r.doors.mu.Lock()
	defer r.doors.mu.Unlock()
	s := r.raft.Load()
	leads := s.Leading && r.checkVersion() == nil && !r.inquiry.unproven.Load() // a gateway would keep the term of a log that has gone back
	hangs := r.doors.diskHangs.Load()
	t := &pb.Topology{Term: s.Term, Leading: leads, Serving: s.Serving(), Lagging: s.Lagging || hangs, DiskFull: r.space.isFull(),
		Members: s.Members, MembersIndex: s.MembersIndex, Gateways: r.doors.gatewaysLocked(), Zones: r.doors.zonesLocked(s.Members),
		PassSecret: r.passes.current(), KeptPassSecrets: r.passes.all(), Version: r.clusterVersion(), Epochs: r.doors.reached.Load().chain(),
		Revocations: r.doors.revocations.Load(), ExpiredBefore: r.cfg.Net.ExpiredBefore()}
	t.LagsBriefly = s.Lagging && t.Serving && !s.Slow && !hangs && r.cfg.Net.Versions().Current() >= version.V8
	if t.Leading {
		t.Layout, t.SlowDoors = r.layout.Load(), r.doors.slow
		if !slices.ContainsFunc(t.Gateways, func(addr string) bool { return !slices.Contains(t.SlowDoors, addr) }) {
			t.Gateways = nil // clients leave a slow gateway only for another, and go to the servers if none is listed
		}
		t.AppliedVersion, t.BarredKeys, t.KeyRates = r.version.Load(), r.barredKeys.Load().list(), r.barredKeys.Load().limits()
	}
	if health := r.controller.LatestHealth(); health != nil {
		t.FullSets, t.StoppedSets, t.MergeBacklogs = health.Full, health.Stopped, health.MergeBacklogs
		t.UnservedSets = health.Unserved
	}
	t.UnreadableSets = r.controller.UnreadableSets()
	for _, l := range r.doors.links {
		l.out.SendMessage(wire.TypeTopology, t)
	}
}

// dropGateways has every gateway dial again.
func (d *doors) dropGateways() {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for _, l := range d.links {
		if l.gateway != "" {
			go l.conn.Close() // closing TLS may block, and the reader reports the end
		}
	}
}

func (d *doors) dropSilent() {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for _, l := range d.links {
		// A server's door whose clock stands still sends no probes, and clients are never sent to it as a gateway.
		if l.silent.Add(1) == silentBeats && l.gateway != "" {
			go l.conn.Close() // closing TLS may block, and the reader reports the end
		}
	}
}

// tellOfCarrying runs at each beat.
func (r *Replica) tellOfCarrying() {
	carrying := r.raft.Load().Leading && r.node.Carrying()
	if r.doors.carrying.Store(carrying); !carrying {
		return
	}
	r.doors.mu.RLock()
	defer r.doors.mu.RUnlock()
	for _, l := range r.doors.links {
		l.out.Send(wire.TypeCarrying, func(b []byte) []byte { return b })
	}
}

// serveLink takes a door's bundles.
func (r *Replica) serveLink(conn net.Conn, server uint64) {
	defer conn.Close()
	defer context.AfterFunc(r.ctx, func() { _ = conn.Close() })()
	frames := wire.NewReader(conn)
	var hello pb.LinkHello
	if t, body, err := frames.Next(); err != nil || t != wire.TypeLinkHello || wire.ParseMessage(body, &hello) != nil {
		return
	}
	l, d := &doorLink{conn: conn, out: wire.NewOutbox(conn, maxDoorSend), gateway: hello.GetGatewayAddr(), program: hello.GetProgram(), server: server, zone: hello.GetZone()}, &r.doors
	if l.seen.Store(hello.GetSeen()); r.isAhead(l) {
		return
	}
	d.noteZone(l)
	link, remove := d.add(&d.links, l)
	r.announce()
	if r.raft.Load().Leading {
		l.sendNotices(r.unacked())
	}

	err := r.readLink(link, l, frames)
	r.cfg.Logger.Debug("a door's link closed", "gateway", l.gateway, "error", err)
	remove()
	r.announce()
}

// serveRenewals takes a door's renewals, and answers them on the same connection.
func (r *Replica) serveRenewals(conn net.Conn, _ uint64) {
	defer conn.Close()
	defer context.AfterFunc(r.ctx, func() { _ = conn.Close() })()
	l := &doorLink{conn: conn, out: wire.NewOutbox(conn, maxDoorSend)}
	link, remove := r.doors.add(&r.doors.renewals, l)
	defer remove()
	err := r.readLink(link, l, wire.NewReader(conn))
	r.cfg.Logger.Debug("a door's connection for renewals closed", "error", err)
}

func (r *Replica) readLink(link uint32, l *doorLink, frames *wire.Reader) error {
	// The door's probes may wait behind a backlog, or behind one large bundle. If either end took that for silence, the
	// door would dial again and resend it all.
	var answeredIn int64
	arriving := func() {
		l.silent.Store(0)
		if now := r.beats.Load(); now > answeredIn+1 {
			l.service.noteArrival(now)
			answeredIn = now
			l.out.Send(wire.TypeProbed, func(b []byte) []byte { return b })
		}
	}
	frames.Partial, l.service.began = arriving, r.beats.Load()
	for beats, probesInBeat := r.beats.Load(), 0; ; {
		t, body, err := frames.Next()
		if err != nil {
			return err
		}
		l.silent.Store(0)
		switch t {
		case wire.TypeProbe:
			if probesInBeat++; r.beats.Load() != beats {
				beats, probesInBeat = r.beats.Load(), 0
			} else if probesInBeat%stoppedProbes == 0 {
				r.controller.Wake()
			}
			probe, timed := wire.ParseLinkProbe(body)
			if l.service.noteProbe(probe, beats); probe.LastTrip > 0 {
				l.delay.Store(int64(probe.LastTrip))
				l.load.Store(probe.Load)
			}
			if blocked := wire.ParseBlocked(body); blocked != nil {
				l.blocked.Store(&blocked)
				l.stores.noteBlocked(blocked, beats)
			}
			if timed && r.doors.anyIsFull() {
				probe.Full = true
				probe.AppendTo(body[:0])
			}
			answeredIn = beats
			l.out.Send(wire.TypeProbed, func(b []byte) []byte { return append(b, body...) })
		case wire.TypeBundle:
			term, entry, err := wire.SplitID(body)
			if err == nil && !r.turnBackErased(l, entry) {
				l.stores.noteEntry(entry, r.beats.Load())
				err = r.enqueue(link, term, entry)
			}
			if err != nil {
				return err
			}
			r.node.Wake()
			arriving()
		default:
			return fmt.Errorf("%w: a door sent a frame of type %d", wire.ErrGarbled, t)
		}
	}
}
