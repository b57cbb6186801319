package stormsim

import (
	"net"
	"time"

	"github.com/driftproof/driftproof/internal/client/dial"
	"github.com/driftproof/driftproof/internal/door/bundler"
	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A model of the network and the kernel's sockets. Every packet takes the same time, and only a full queue drops one,
// unless it crosses a thin link or a gateway's uplink. Nothing is encrypted. It leaves out zones and side connections.
const (
	oneWay = 100 * time.Microsecond
	// A door's kernel holds so many datagrams, connections that are not accepted yet, and unread bytes of one connection.
	portRoom, acceptRoom, connRoom = 16 << 10, 4096, 256 << 10
)

// A pipe is one direction of a connection between nodes. What one task sends shares a write.
type pipe struct {
	from, to *process
	// ended runs in the receiver once the sender has died.
	ended func()
	// perSecond bounds its bytes, unless it is 0.
	perSecond int

	staged    []message
	arrivesAt time.Duration
	unread    fifo[message]
	reading   bool
}

// A message is the work that it causes in its receiver.
type message struct {
	bytes int
	take  func()
}

func newPipe(from, to *process, ended func()) *pipe {
	p := &pipe{from: from, to: to, ended: ended}
	from.pipes = append(from.pipes, p)
	return p
}

func (p *pipe) send(bytes int, take func()) {
	if p.to.dead {
		return
	}
	if p.staged == nil {
		p.from.written = append(p.from.written, p)
	}
	p.from.charge(p.from.costs.ofBytes(bytes))
	p.staged = append(p.staged, message{bytes, take})
}

func (p *pipe) flush() {
	p.from.charge(p.from.costs.Message)
	if p.perSecond == 0 {
		p.transmit(p.staged...)
	} else {
		for _, m := range p.staged {
			p.arrivesAt = max(p.arrivesAt, p.from.time()) + timeFor(m.bytes, p.perSecond)
			p.transmit(m)
		}
	}
	p.staged = nil
}

func (p *pipe) transmit(messages ...message) {
	p.arrivesAt = max(p.arrivesAt, p.from.time()+oneWay)
	p.from.at(p.arrivesAt, func() {
		if p.unread.push(messages...); !p.reading {
			p.reading = true
			p.to.spawn(p.read)
		}
	})
}

func (p *pipe) read() {
	for p.to.charge(p.to.costs.Message); p.unread.len() > 0 && p.to.spent < longTask; {
		m := p.unread.pop()
		p.to.charge(p.to.costs.ofBytes(m.bytes))
		m.take()
	}
	if p.reading = p.unread.len() > 0; p.reading {
		p.to.resume(p.read)
	}
}

func (p *process) kill() {
	for _, out := range p.pipes {
		if out.ended != nil {
			out.transmit(message{take: out.ended})
		}
	}
	p.dead = true
}

// A frame passes between a client and a door. Requests and welcomes are not coded, since nobody changes them.
type frame struct {
	kind    wire.Type
	id      uint64
	body    []byte
	request *pb.Request
	welcome *pb.Welcome
	// pass says that a reply brings the client a pass.
	pass bool
}

// A purpose is what a connection is dialled for.
type purpose uint8

const (
	forUse purpose = iota
	forStandby
	forBulletin
)

// A conn is a client's connection, with both of its ends.
type conn struct {
	net.Conn // nil: the door's queues only compare their senders
	door     *door
	purpose  purpose
	up, down *tcpStream // nil unless it crosses the thin link

	// These are the client's. It hears nothing once it has closed its end.
	take   func([]frame)
	ended  func()
	note   func(dial.Progress)
	closed bool

	// These are the door's.
	bundler.Account
	stage            stage
	hasHello, hungUp bool
	crowd            time.Duration // as in its bulletin
	cameAt           time.Duration // when it began to wait for its handshake
	unread           fifo[[]frame] // by TLS record
	unreadBytes      int           // including those on their way
	ready            bool          // it is among the door's
	staged           []frame
	arrivesAt        time.Duration // of the latest write
	hasPass          bool
}

func sizeOf(frames []frame) (bytes int) {
	for i := range frames {
		bytes += len(frames[i].body)
	}
	return bytes
}

// connect stands for TCP's handshake. It calls connected, or else ended if the door is dead.
func (c *conn) connect(connected func()) { c.sendSYN(time.Second, connected) }

func (c *conn) sendSYN(timeout time.Duration, connected func()) {
	d := c.door
	d.after(oneWay, func() {
		switch {
		case c.closed:
		case d.dead:
			c.toClient(d.now, c.ended)
		case d.unaccepted.len() >= d.scaled(acceptRoom):
			d.add(Dropped, 1)
			d.after(timeout, func() { c.sendSYN(2*timeout, connected) })
		default:
			d.arrive(c)
			c.toClient(d.now, connected)
		}
	})
}

func (c *conn) toClient(sentAt time.Duration, take func()) {
	arrive := func() {
		if !c.closed {
			take()
		}
	}
	if c.down == nil {
		c.arrivesAt = max(c.arrivesAt, sentAt+oneWay)
		c.door.at(c.arrivesAt, arrive)
	} else {
		c.arrivesAt = max(c.arrivesAt, sentAt)
		c.door.at(c.arrivesAt, func() { c.down.write(0, arrive) })
	}
}

// write sends the door one record.
func (c *conn) write(frames []frame) {
	d := c.door
	d.add(Packets, 1)
	c.unreadBytes += sizeOf(frames)
	arrive := func() {
		c.unread.push(frames)
		d.noteReady(c)
	}
	if c.up == nil {
		d.after(oneWay, arrive)
	} else {
		c.up.write(sizeOf(frames), arrive)
	}
}

func (c *conn) close() {
	if !c.closed {
		c.closed = true
		c.door.after(oneWay, func() { c.door.noteHangUp(c) })
	}
}

// A packet is a datagram in either direction.
type packet struct {
	kind packetKind
	// from is the client's socket, and ticket names its pass.
	from   func(packet)
	via    *thinLink // or nil
	ticket datagram.Ticket

	renewal  *pb.RenewRequest
	response []byte

	path    *path
	number  uint32 // of an opening, or of a packet on a path
	appends []byte
	slots   wire.WindowSlots
	calls   []datagram.Call
	reply   datagram.Reply
}

type packetKind uint8

const (
	ofRenewal packetKind = iota
	ofOpening
	onPath
)

// post sends the door a datagram.
func (d *door) post(p *packet) {
	d.add(Packets, 1)
	d.cross(p.via, len(p.appends), d.now, func() {
		if d.port.len() < d.scaled(portRoom) {
			d.port.push(p)
			d.poll()
		} else if !d.dead {
			d.add(Dropped, 1)
		}
	})
}

func (d *door) answerDatagram(to func(packet), via *thinLink, p packet) {
	d.charge(d.costs.DatagramOut)
	d.cross(via, len(p.reply.Frames), d.time(), func() { to(p) })
}
