package driver

import (
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// The caller of a lone append writes its packet, which is quicker than waking a thread. Those
// that follow within pathBurst are left to a goroutine, so that they share a packet.
const pathBurst = 100 * time.Microsecond

// paths has the sockets for what goes as datagrams.
type paths struct {
	permitted bool // the pass lets the client open one

	link     *datagram.Link    // of the open path, or nil
	staged   *datagram.Appends // or nil
	sentAt   clock.Instant
	urgent   bool // it has a call, which a starved process must not leave to a goroutine
	flushing bool // a goroutine will send what is staged

	asked map[string]*datagram.Link // by the address of a door that has not answered yet
	round PathRound
}

// pathHost implements holder.Paths and datagram.LinkOwner.
type pathHost struct{ *Driver }

var requests = sync.Pool{New: func() any { return new(datagram.Appends) }}

func (h pathHost) OpenPath(own bool, try int) {
	p := &h.paths
	addr := h.doors.DoorForPath(own, try, &p.round)
	if link := p.asked[addr]; link != nil && link.AskAgain() {
		return
	} else if link != nil {
		link.Close()
	}
	if link := h.connection.datagrams.Open(addr, h); link != nil {
		if p.asked == nil {
			p.asked = map[string]*datagram.Link{}
		}
		p.asked[addr], link.AskedAt = link, h.cfg.Clock.Now()
	}
}

func (h pathHost) ClosePaths() { h.paths.close() }

func (p *paths) close() {
	for _, link := range p.asked {
		link.Close()
	}
	if p.link != nil {
		p.link.Close()
	}
	p.link, p.staged, p.asked = nil, nil, nil
}

func (h pathHost) PathOpened(link *datagram.Link) {
	h.Lock()
	defer h.Unlock()
	if p := &h.paths; p.asked[link.Addr] == link {
		if delete(p.asked, link.Addr); !h.Core.Doors().TakesPath(link.Addr == h.Door(), h.cfg.Clock.Now().Sub(link.AskedAt)) {
			link.Close()
			return
		}
		p.close()
		p.link = link
		h.Core.PathOpened(link.Addr == h.Door())
	}
}

func (h pathHost) PathRefused(link *datagram.Link) {
	h.Lock()
	defer h.Unlock()
	if p := &h.paths; link == p.link || link == p.asked[link.Addr] {
		h.Core.Doors().Refused(link == p.link)
	}
}

func (h pathHost) PathPacket(link *datagram.Link, packet []byte) {
	h.Lock()
	if link == h.paths.link && !h.connection.datagrams.Outdated() {
		if reply, ok := link.OpenReply(packet); ok {
			if h.Core.PathReply(reply); link.NeedsRekey() {
				h.Core.Doors().ReplacePath()
			}
		}
	}
	h.unlockAndRunHooks()
}

func (h pathHost) SendOnPath(item []byte, slot wire.WindowSlot) uint32 {
	p := &h.paths
	if p.staged == nil || !p.staged.Add(item, slot) {
		for from := 0; from < len(item); {
			from = p.begin().AddPiece(item, from, slot)
		}
	}
	return p.link.Next()
}

func (h pathHost) CallOnPath(id uint64, r *pb.Request) {
	if p := &h.paths; p.staged == nil || !p.staged.AddCall(id, r) {
		p.begin().AddCall(id, r)
	}
	h.paths.urgent = true
}

func (h pathHost) ProbePath() uint32 {
	h.paths.begin().AddProbe()
	h.paths.flush()
	return h.paths.link.Next() - 1
}

// begin stages the next request.
func (p *paths) begin() *datagram.Appends {
	p.flush()
	p.staged = requests.Get().(*datagram.Appends)
	return p.staged
}

func (p *paths) flush() {
	if p.staged != nil {
		p.link.Write(p.link.SealAppends(p.staged))
		requests.Put(p.staged)
		p.staged, p.urgent = nil, false
	}
}

// sendStaged is called before the lock is given up.
func (d *Driver) sendStaged() {
	switch p, now := &d.paths, d.Core.Now(); {
	case p.staged == nil || p.flushing && !p.urgent:
	case p.urgent || now.Sub(p.sentAt) >= pathBurst:
		p.sentAt = now
		p.flush()
	default:
		p.sentAt, p.flushing = now, true
		go d.flushPath()
	}
}

func (d *Driver) flushPath() {
	d.Mu.Lock()
	defer d.Mu.Unlock()
	d.paths.flushing = false
	d.paths.flush()
}
