package stormsim

import (
	"bytes"
	"context"
	"net"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/door/bundler"
	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A model of package door: its poller, and the frames of a connection. The models of its handshakes, datagrams and links
// have their own files. It leaves out keys, HTTP, readers and the limit on connections.

// readShare is how many sockets or datagrams one goroutine serves at a time, as in package socket.
const readShare = 64

type door struct {
	*process
	addr     string
	server   *server // whose door it is, or nil
	upstream *upstream.Upstream
	bundler  *bundler.Bundler
	intake   *bundler.Intake
	beats    int64

	ready    []*conn
	polling  bool
	polledAt time.Duration
	sessions map[wire.Secret]*conn

	admission
	datagrams
	upstreamLinks
}

func (w *world) newDoor(addr string, p *process, s *server) {
	d := &door{process: p, addr: addr, server: s, sessions: map[wire.Secret]*conn{}}
	d.upstream = upstream.New(context.Background(), upstream.Config{Clock: p, Submit: d.submit, Logger: w.logger.With("door", addr)})
	d.bundler = bundler.New(context.Background(), bundler.Config{Upstream: d.upstream, Clock: p, Go: p.resume})
	d.intake, d.pathIntake = d.bundler.NewIntake(connOutlet{}), d.bundler.NewIntake(pathOutlet{d})
	d.listed = w.serverAddrs
	for _, s := range w.servers {
		d.linkTo(s)
	}
	d.every(beat, d.onBeat)
	w.doorAt[addr] = d
}

func (d *door) onBeat() {
	d.beats++
	d.bundler.OnBeat()
	if d.upstream.OnBeat(d.beats); d.beats%int64(time.Second/beat) == 0 {
		d.upstream.OnSecond(float64(d.machine.cores)/float64(d.config.Scale), d.bundler.Taken(), d.bundler.Pacing())
	}
	for _, l := range d.links {
		l.probe()
	}
	d.tellMore()
}

func (d *door) noteReady(c *conn) {
	if !c.ready {
		c.ready, d.ready = true, append(d.ready, c)
		d.poll()
	}
}

// poll has a round of reading follow. The door always has a crowd, so rounds keep their period.
func (d *door) poll() {
	if !d.polling {
		d.polling = true
		d.spawnAfter(d.polledAt+bundler.RoundPeriod-d.time(), d.round)
	}
}

func (d *door) round() {
	d.polling, d.polledAt = false, d.time()
	d.charge(d.costs.Round)
	d.beginReadingPort()
	ready, start := d.ready, d.resume
	d.ready = nil
	for share := range slices.Chunk(ready, d.scaled(readShare)) {
		start(func() {
			for _, c := range share {
				d.read(c)
			}
			d.bundler.SendDue()
		})
		start = d.spawn
	}
}

func (d *door) read(c *conn) {
	d.charge(d.costs.Read)
	for room := connRoom; room > 0 && c.unread.len() > 0; {
		frames := c.unread.pop()
		size := sizeOf(frames)
		c.unreadBytes, room = c.unreadBytes-size, room-size
		d.charge(d.costs.Record + d.costs.ofBytes(size))
		for i := range frames {
			d.handle(c, &frames[i])
		}
	}
	if c.ready = false; c.unread.len() > 0 {
		d.noteReady(c)
	} else if c.hungUp {
		d.end(c)
	}
}

func (d *door) handle(c *conn, f *frame) {
	switch f.kind {
	case wire.TypeAppends:
		d.takeAppends(d.intake, c, f.body)
		d.intake.Submit()
	case wire.TypeProbe:
		answer := d.health()
		answer.HoldsAppends = d.bundler.Holds(c)
		c.send(frame{kind: wire.TypeProbed, body: answer.AppendTo(nil)})
	case wire.TypeRequest:
		d.route(c, f.id, f.request)
	}
}

func (d *door) health() wire.Probed {
	inTouch, late := d.touch()
	if !inTouch || late {
		d.add(Doubts, 1)
	}
	return wire.Probed{HasLeader: inTouch, LeaderIsLate: late}
}

func (d *door) takeAppends(intake *bundler.Intake, from bundler.Sender, body []byte) {
	if err := intake.Add(from, body, 0); err != nil {
		d.violate("%s cannot read a client's appends: %v", d.addr, err)
		return
	}
	var a wire.Append
	for len(body) > 0 {
		_, _, body, _ = wire.ParseTagged(body, &a)
		d.charge(d.costs.DoorAppend + d.costs.DoorEvent*time.Duration(a.Count))
	}
}

func (d *door) route(c *conn, id uint64, r *pb.Request) {
	if c.purpose == forStandby {
		c.purpose = forUse
		d.countInUse(1)
	}
	secret := wire.Secret(r.GetOpenSession().GetSecret() | r.GetRenew().GetSession().GetSecret())
	if secret != 0 {
		d.sessions[secret] = c
	}
	d.forward(c, r, func(response []byte) {
		pass := secret != 0 && !c.hasPass && wire.CodeOf(response) == pb.Code_CODE_UNSPECIFIED
		c.hasPass = c.hasPass || pass
		c.send(frame{kind: wire.TypeReply, id: id, body: bytes.Clone(response), pass: pass})
	})
}

func (d *door) forward(c net.Conn, r *pb.Request, reply upstream.Reply) {
	d.charge(d.costs.DoorRequest)
	switch lane := wire.Lane(r); {
	case r.GetRenew() != nil:
		d.upstream.Renewals.Add(c, r, reply)
	case lane == wire.KindRenewals:
		d.upstream.Open(c, r, reply)
	case lane == wire.KindCommands:
		d.upstream.Commands.Add(c, r, reply)
	default:
		d.ask(r, reply)
	}
}

func (d *door) notify(notices []wire.Notice) {
	for _, n := range notices {
		if c := d.sessions[n.Secret]; c != nil {
			c.send(frame{kind: wire.TypeNotices, body: n.AppendTo(nil)})
		}
		if p := d.pathOf[n.Secret]; p != nil {
			d.sendFrame(p, wire.TypeNotices, n.AppendTo)
		}
	}
}

// send stands for wire.Outbox: a goroutine writes all that has gathered by its turn.
func (c *conn) send(f frame) {
	if c.stage != serving {
		return
	}
	if c.staged = append(c.staged, f); len(c.staged) == 1 {
		c.door.spawn(c.flush)
	}
}

func (c *conn) flush() {
	d, frames := c.door, c.staged
	c.staged = nil
	d.charge(d.costs.Write + d.costs.Record)
	c.toClient(d.time(), func() { c.take(frames) })
}

type connOutlet struct{}

// Deliver implements bundler.Outlet.
func (connOutlet) Deliver(answers []bundler.Answer) {
	for i := range answers {
		eachFrameOf(&answers[i], func(kind wire.Type, appendBody func([]byte) []byte) {
			answers[i].To.(*conn).send(frame{kind: kind, body: appendBody(nil)})
		})
	}
}

func eachFrameOf(a *bundler.Answer, add func(wire.Type, func([]byte) []byte)) {
	if add(wire.TypeCredit, a.Credit.AppendTo); a.Held > 0 {
		add(wire.TypeHeld, func(b []byte) []byte { return wire.AppendHeld(b, a.Held) })
	}
	add(wire.TypeAcks, a.AppendAcks)
}
