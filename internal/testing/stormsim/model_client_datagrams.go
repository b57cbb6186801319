package stormsim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/client/driver"
	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A model of datagram.Sender, datagram.Link and driver/paths.go. A client without UDP sends its datagrams into nothing.

const (
	// The order of the doors is forgotten once no renewal has gone for about this long.
	routesLinger = 7500 * time.Millisecond
	// A request for a path is repeated so often before a new one replaces it.
	mostRepeats = 3
)

type sender struct {
	hasUDP, hasPass bool
	ticket          datagram.Ticket

	order     []string // of the doors for copies of renewals
	renewedAt time.Duration

	link     *pathLink // of the open path, or nil
	asked    []*pathLink
	round    driver.PathRound
	openings uint32
	request  *packet // that is being filled, or nil
}

// A pathLink is a client's end of a path.
type pathLink struct {
	door         *door
	take         func(packet)
	askedAt      time.Duration
	repeats      int
	number, sent uint32 // of its opening, and of its last request
	path         *path
	// heard is the highest number of a reply, and missed has a bit for each before it that has not come.
	heard  uint32
	missed uint64
}

func (c *goClient) takePass() {
	if !c.hasPass {
		c.hasPass = true
		binary.LittleEndian.PutUint64(c.ticket[:], c.random.Uint64())
		c.core.UseDatagrams(c.sendCopy)
		c.core.UsePaths(c)
	}
}

func (c *goClient) post(to *door, p *packet) {
	if p.ticket, p.via = c.ticket, c.via; c.hasUDP && (to.server == nil || !c.config.ServersWithoutUDP) {
		to.post(p)
	}
}

func (c *goClient) sendCopy(r *pb.RenewRequest, try int) {
	if c.order == nil || c.now-c.renewedAt > routesLinger || try >= len(c.order) && try%len(c.order) == 0 {
		servers, others := c.finder.Known()
		c.order = others
		for i, server := range servers { // they take turns
			c.order = slices.Insert(c.order, min(2*i, len(c.order)), server)
		}
	}
	c.renewedAt = c.now
	open := slices.DeleteFunc(slices.Clone(c.order), func(addr string) bool { return c.doorAt[addr].dead }) // its host refuses
	if len(open) == 0 {
		return
	}
	addr := open[try%len(open)]
	c.renewAt(c.doorAt[addr], r, func(p packet) {
		if i := slices.Index(c.order, addr); i >= 0 {
			c.order[0], c.order[i] = addr, c.order[0]
		}
		c.takeConfirmation(p)
	})
}

// RenewAt implements driver.DoorHost.
func (c *goClient) RenewAt(addr string, r *pb.RenewRequest) {
	c.renewAt(c.doorAt[addr], r, func(packet) { c.do(c.doors.SecondDoorAnswered) })
}

func (c *goClient) renewAt(d *door, r *pb.RenewRequest, take func(packet)) {
	if c.hasUDP {
		c.add(Renewals, 1)
	}
	c.post(d, &packet{kind: ofRenewal, from: take, renewal: r})
}

func (c *goClient) takeConfirmation(p packet) {
	c.do(func() {
		c.core.CopyAnswered(wire.Secret(p.renewal.GetSession().GetSecret()), p.renewal.GetNumber(), c.parse(p.response))
	})
}

// CallOnPath implements holder.Paths.
func (c *goClient) CallOnPath(id uint64, r *pb.Request) {
	if r.GetRenew() != nil {
		c.add(Renewals, 1)
	}
	if c.request == nil || r.GetRenew() == nil {
		c.beginRequest()
	}
	c.request.calls = append(c.request.calls, datagram.Call{ID: id, Request: r})
}

// OpenPath implements holder.Paths.
func (c *goClient) OpenPath(own bool, try int) {
	d := c.doorAt[c.doors.DoorForPath(own, try, &c.round)]
	if d == nil || !c.hasUDP {
		return
	}
	c.asked = slices.DeleteFunc(c.asked, func(l *pathLink) bool { return l.door == d && l.repeats == mostRepeats })
	i := slices.IndexFunc(c.asked, func(l *pathLink) bool { return l.door == d })
	if i >= 0 {
		c.asked[i].repeats++
	} else {
		c.openings++
		l := &pathLink{door: d, askedAt: c.now, number: c.openings}
		l.take = func(p packet) { c.takeOnLink(l, p) }
		i, c.asked = len(c.asked), append(c.asked, l)
	}
	c.add(Openings, 1)
	c.postOn(c.asked[i], &packet{kind: ofOpening, from: c.asked[i].take, number: c.asked[i].number})
}

// postOn has the host of a door that is dead refuse the packet.
func (c *goClient) postOn(l *pathLink, p *packet) {
	if c.post(l.door, p); l.door.dead {
		c.after(2*oneWay, func() {
			if l == c.link || slices.Contains(c.asked, l) {
				c.do(func() { c.core.Doors().Refused(l == c.link) })
			}
		})
	}
}

func (c *goClient) takeOnLink(l *pathLink, p packet) {
	switch {
	case p.kind == ofOpening:
		c.do(func() { c.opened(l, p.path) })
	case l != c.link: // its socket is closed
	default:
		c.do(func() {
			if l == c.link {
				c.core.PathReply(l.open(p))
			}
		})
	}
}

func (l *pathLink) open(p packet) datagram.Reply {
	if ahead := p.number - l.heard; p.number > l.heard {
		l.heard, l.missed = p.number, l.missed<<ahead|(1<<ahead-1)
	}
	l.missed &^= 1 << (l.heard - p.number)
	p.reply.Early = uint8(l.missed) != 0
	return p.reply
}

func (c *goClient) opened(l *pathLink, p *path) {
	i := slices.Index(c.asked, l)
	if i < 0 {
		return
	}
	c.asked = slices.Delete(c.asked, i, i+1)
	if own := c.doors.Active() != nil && c.doors.Active().Addr == l.door.addr; c.core.Doors().TakesPath(own, c.now-l.askedAt) {
		c.ClosePaths()
		c.link, l.path = l, p
		c.core.PathOpened(own)
	}
}

// ClosePaths implements holder.Paths.
func (c *goClient) ClosePaths() { c.link, c.asked, c.request = nil, nil, nil }

// PathDoor implements driver.DoorHost.
func (c *goClient) PathDoor() string {
	if c.link == nil {
		return ""
	}
	return c.link.door.addr
}

// SendOnPath implements holder.Paths.
func (c *goClient) SendOnPath(item []byte, slot wire.WindowSlot) uint32 {
	c.add(Appends, 1)
	if c.request == nil || len(c.request.appends)+len(item) > datagram.MaxAppends {
		c.beginRequest()
	}
	c.add(Packets, (len(item)-1)/datagram.MaxAppends) // the pieces of a larger one come or are lost together
	c.request.appends, c.request.slots = append(c.request.appends, item...), c.request.slots|slot.Bit()
	return c.request.number
}

// ProbePath implements holder.Paths.
func (c *goClient) ProbePath() uint32 {
	c.add(PathProbes, 1)
	c.beginRequest()
	c.flushPath()
	return c.link.sent
}

func (c *goClient) beginRequest() {
	c.flushPath()
	c.link.sent++
	c.request = &packet{kind: onPath, path: c.link.path, number: c.link.sent}
}

func (c *goClient) flushPath() {
	if c.request != nil {
		c.postOn(c.link, c.request)
		c.request = nil
	}
}
