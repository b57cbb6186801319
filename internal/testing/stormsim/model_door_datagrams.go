package stormsim

import (
	"bytes"
	"net"
	"time"

	"github.com/driftproof/driftproof/internal/door/bundler"
	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A model of a door's datagrams, as in door/datagrams.go, openings.go, pathappends.go and pathcalls.go. Requests keep their order, so none
// waits for one that it has overtaken. Paths and passes never expire.
const (
	// portSockets is how many goroutines can read a port, and openingRoom how many openings can wait.
	portSockets, openingRoom = 4, 4096
)

type datagrams struct {
	port, openings fifo[*packet]
	readers        int
	opening        bool
	paths          map[datagram.Ticket]*path
	pathOf         map[wire.Secret]*path
	pathIntake     *bundler.Intake
}

// A path is the door's end of one.
type path struct {
	net.Conn // nil: the door's queues only compare their senders
	bundler.Account
	peer     func(packet)
	via      *thinLink
	number   uint32 // of its opening
	replaced bool
	passed   uint32
	sent     uint32                         // the number of the last reply
	copies   [wire.LastWindowSlot + 1]uint8 // that the door holds in each slot
}

func (d *door) beginReadingPort() {
	for ; d.readers < portSockets && d.readers*d.scaled(readShare) < d.port.len(); d.readers++ {
		if d.readers == 0 {
			d.resume(d.readPort)
		} else {
			d.spawn(d.readPort)
		}
	}
}

func (d *door) readPort() {
	n := min(d.port.len(), d.scaled(readShare))
	for range n {
		d.charge(d.costs.DatagramIn)
		switch p := d.port.pop(); p.kind {
		case ofRenewal:
			d.takeRenewal(p)
		case ofOpening:
			d.queueOpening(p)
		case onPath:
			d.takeOnPath(p)
		}
	}
	d.pathIntake.Submit()
	if d.bundler.SendDue(); n == d.scaled(readShare) {
		d.resume(d.readPort)
	} else {
		d.readers--
	}
}

func (d *door) takeRenewal(p *packet) {
	d.charge(d.costs.DoorRequest + d.costs.Seal)
	r := &pb.Request{ByDatagram: true, Body: &pb.Request_Renew{Renew: p.renewal}}
	d.upstream.Renewals.AddDatagram(p.ticket, r, func(response []byte) {
		if wire.CodeOf(response) != pb.Code_CODE_UNAVAILABLE {
			d.answerDatagram(p.from, p.via, packet{kind: ofRenewal, renewal: p.renewal, response: bytes.Clone(response)})
		}
	})
}

func (d *door) takeCall(p *path, call datagram.Call) {
	r := call.Request
	d.pathOf[datagram.SessionOf(r)] = p
	d.forward(p, r, func(response []byte) {
		if r.GetRenew() == nil || wire.CodeOf(response) != pb.Code_CODE_UNAVAILABLE {
			response = datagram.Fit(response, datagram.MaxSize-datagram.ReplyOverhead)
			d.sendFrame(p, wire.TypeReply, func(b []byte) []byte { return append(wire.AppendID(b, call.ID), response...) })
		}
	})
}

func (d *door) sendFrame(p *path, t wire.Type, appendBody func([]byte) []byte) {
	reply := p.reply(datagram.AppendFrame(nil, t, appendBody))
	reply.reply.Highest, reply.reply.Held = 0, 0
	d.answerDatagram(p.peer, p.via, reply)
}

func (d *door) queueOpening(p *packet) {
	if d.charge(d.costs.Seal); d.openings.len() >= d.scaled(openingRoom) {
		d.add(Dropped, 1)
	} else if d.openings.push(p); !d.opening {
		d.opening = true
		d.spawn(d.open)
	}
}

func (d *door) open() {
	p := d.openings.pop()
	if inTouch, late := d.touch(); inTouch && !late {
		d.openPath(p)
	}
	if d.opening = d.openings.len() > 0; d.opening {
		d.resume(d.open)
	}
}

func (d *door) openPath(p *packet) {
	if d.paths == nil {
		d.paths, d.pathOf = map[datagram.Ticket]*path{}, map[wire.Secret]*path{}
	}
	if old := d.paths[p.ticket]; old == nil || old.number < p.number {
		if d.charge(d.costs.Opening); old != nil {
			old.replaced = true
		}
		d.paths[p.ticket] = &path{peer: p.from, via: p.via, number: p.number}
		d.countInUse(0)
	}
	if opened := d.paths[p.ticket]; opened.number == p.number {
		d.answerDatagram(p.from, p.via, packet{kind: ofOpening, path: opened})
	}
}

func (d *door) takeOnPath(p *packet) {
	to := p.path
	if to.replaced {
		return
	}
	for _, call := range p.calls {
		d.takeCall(to, call)
	}
	if to.passed = p.number; len(p.appends)+len(p.calls) == 0 {
		d.answerDatagram(to.peer, to.via, to.reply(datagram.AppendFrame(nil, wire.TypeProbed, d.health().AppendTo)))
	}
	if len(p.appends) == 0 {
		return
	}
	d.charge(d.costs.DatagramIn * time.Duration((len(p.appends)-1)/datagram.MaxAppends))
	d.takeAppends(d.pathIntake, to, p.appends)
	for slot := range to.copies {
		if p.slots&wire.WindowSlot(slot).Bit() != 0 {
			to.copies[slot]++
		}
	}
}

func (p *path) reply(frames []byte) packet {
	reply := datagram.Reply{Highest: p.passed, Frames: frames}
	for slot, copies := range p.copies {
		if copies > 0 {
			reply.Held |= wire.WindowSlot(slot).Bit()
		}
	}
	p.sent++
	return packet{kind: onPath, path: p, number: p.sent, reply: reply}
}

type pathOutlet struct{ door *door }

// Deliver implements bundler.Outlet.
func (o pathOutlet) Deliver(answers []bundler.Answer) {
	d, replies := o.door, make([]packet, len(answers))
	for i := range answers {
		a := &answers[i]
		p, frames := a.To.(*path), make([]byte, 0, 32+len(a.Acks)*wire.AckSize)
		eachFrameOf(a, func(kind wire.Type, appendBody func([]byte) []byte) {
			frames = datagram.AppendFrame(frames, kind, appendBody)
		})
		for _, ack := range a.Acks {
			copies := &p.copies[wire.WindowSlotOf(ack.Tag)]
			*copies = max(*copies, 1) - 1
		}
		replies[i] = p.reply(frames)
	}
	send := func(share []packet) {
		for _, p := range share {
			d.answerDatagram(p.path.peer, p.path.via, p)
		}
	}
	for n := d.scaled(readShare); len(replies) > n; replies = replies[n:] {
		share := replies[:n]
		d.spawn(func() { send(share) })
	}
	send(replies)
}
