package stormsim

import "time"

// A model of a link that some workers share, and of TCP over it. Both directions take from the same capacity, as in a machine's
// tunnel. A connection's handshake and its acknowledgements take room there, but are never lost.
const (
	segmentSize, packetHead       = 1400, 60
	firstWindow, handshakePackets = 10, 12
	// With fewer segments behind it than fastRetransmit, a lost one is sent again only after leastTimeout.
	fastRetransmit, leastTimeout = 3, 200 * time.Millisecond
)

// A ThinLink lies between a share of the workers and all doors. The zero value is no link.
type ThinLink struct {
	// Workers is their share of the fleet.
	Workers float64
	// It carries so many Packets and Bytes a second, or any number if that is 0. It drops what would wait for longer than Queue.
	Packets, Bytes int
	Queue          time.Duration
	// Delay is the time of one crossing, and Loss the share of the packets that are lost at any load.
	Delay time.Duration
	Loss  float64
}

type thinLink struct {
	*world
	freeAt time.Duration
}

// cross has a datagram arrive, unless it is lost. With a nil link that takes the usual time.
func (w *world) cross(l *thinLink, bytes int, sentAt time.Duration, arrive func()) {
	if l == nil {
		w.at(sentAt+oneWay, arrive)
	} else {
		w.at(sentAt, func() { l.take(bytes, arrive) })
	}
}

// take reports whether the packet will arrive.
func (l *thinLink) take(bytes int, arrive func()) bool {
	c := &l.config.ThinLink
	if l.began == 0 { // the fleet starts while the link has room
		l.after(oneWay+c.Delay, arrive)
		return true
	}
	if l.freeAt-l.now > c.Queue || c.Loss > 0 && l.rand.Float64() < c.Loss {
		l.add(LinkLosses, 1)
		return false
	}
	l.freeAt = max(l.freeAt, l.now) + time.Duration(l.config.Scale)*max(timeFor(1, c.Packets), timeFor(packetHead+bytes, c.Bytes))
	l.at(l.freeAt+oneWay+c.Delay, arrive)
	return true
}

func (l *thinLink) shakeHands() {
	for i := 0; l != nil && i < handshakePackets; i++ {
		l.after(time.Duration(i)*l.config.ThinLink.Queue, func() { l.take(segmentSize/2, func() {}) })
	}
}

func timeFor(n, perSecond int) time.Duration {
	if perSecond == 0 {
		return 0
	}
	return time.Duration(n) * time.Second / time.Duration(perSecond)
}

// A tcpStream is one direction of a connection over a thin link.
type tcpStream struct {
	link *thinLink
	// These count bytes from the start.
	written, sent int
	writes        fifo[write]
	segments      fifo[*segment] // from the first that has not arrived
	unacked       int            // segments
	// The window doubles in each round trip until the first loss, which sets lostAt.
	window    float64
	lostAt    time.Duration
	delaysAck bool
}

type write struct {
	end  int
	take func()
}

type segment struct {
	size, end int
	arrived   bool
}

func (s *tcpStream) write(bytes int, take func()) {
	s.written += bytes + 1
	s.writes.push(write{s.written, take})
	s.pump()
}

func (s *tcpStream) pump() {
	for ; s.sent < s.written && float64(s.unacked) < s.window; s.unacked++ {
		size := min(s.written-s.sent, segmentSize)
		s.sent += size
		g := &segment{size: size, end: s.sent}
		s.segments.push(g)
		s.transmit(g, leastTimeout)
	}
}

func (s *tcpStream) transmit(g *segment, timeout time.Duration) {
	l := s.link
	if l.take(g.size, func() { s.arrive(g) }) {
		return
	}
	sentAt, trip := l.now, 2*(oneWay+l.config.ThinLink.Delay)+l.config.ThinLink.Queue
	l.after(trip, func() {
		if sentAt >= s.lostAt {
			s.window, s.lostAt = max(s.window/2, 1), l.now
		}
		if timeout == leastTimeout && s.sent-g.end >= fastRetransmit*segmentSize {
			s.transmit(g, 2*timeout)
		} else {
			s.window = 1
			l.after(timeout, func() { s.transmit(g, 2*timeout) })
		}
	})
}

func (s *tcpStream) arrive(g *segment) {
	for g.arrived = true; s.segments.len() > 0 && s.segments.all()[0].arrived; {
		for end := s.segments.pop().end; s.writes.len() > 0 && s.writes.all()[0].end <= end; {
			s.writes.pop().take()
		}
	}
	acknowledge := func() {
		if s.unacked--; s.lostAt == 0 {
			s.window++
		} else {
			s.window += 1 / s.window
		}
		s.pump()
	}
	// A segment that others follow shares its acknowledgement with the next.
	if s.delaysAck = !s.delaysAck && s.segments.len() > 0; s.delaysAck || !s.link.take(0, acknowledge) {
		l := s.link
		l.after(l.config.ThinLink.Queue+l.config.ThinLink.Delay, acknowledge)
	}
}
