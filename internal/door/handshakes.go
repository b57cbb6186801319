package door

import (
	"crypto/tls"
	"math/bits"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// handshakes keeps TLS handshakes to half of the cores. Thousands arrive together when another door fails. If they
// all ran at once, this door would seem silent to the clients that it has, and they would leave for the next.
type handshakes struct {
	turns chan struct{}
	voter Voter
	clock clock.Clock // a steady one
	pace  HandshakePace
}

// HandshakePace says how long a turn at handshakes rests. It has no clock or goroutine, so a simulation can run it.
type HandshakePace struct {
	// These are OnBeat's.
	beatAt  clock.Instant
	late    uint16 // a bit for each of the latest beats
	starved atomic.Bool
}

// HandshakeTurns returns how many handshakes run at a time.
func HandshakeTurns(cores int) int { return max(cores/2, 1) }

// While the door's server is overloaded, a turn rests for this many times as long as it was used. Handshakes then get a
// sixteenth of the cores, and cannot starve the apply of the renewals whose lateness brings them.
const restPerTurn, longestRest = 7, 50 * time.Millisecond

// While the process is short of CPU, they get one part in starvedShare of the cores that it has by then.
const starvedShare = 4

// A handshake that has waited for longer is dropped. In a long queue, each would otherwise have its turn just as its
// time to say hello ran out, and none would end.
const longestWait = 3 * time.Second

// The process is short of CPU if lateBeats of its last 16 beats came lateBy too late. One pause is not enough.
const lateBeats, lateBy = 2, 10 * time.Millisecond

func newHandshakes(cfg Config) *handshakes {
	return &handshakes{turns: make(chan struct{}, HandshakeTurns(runtime.GOMAXPROCS(0))), voter: cfg.Voter, clock: clock.Steady(cfg.Clock)}
}

func (h *handshakes) onBeat() { h.pace.OnBeat(h.clock.Now()) }

// OnBeat takes the time of each of the door's beats.
func (p *HandshakePace) OnBeat(now clock.Instant) {
	if p.late <<= 1; p.beatAt != 0 && now.Sub(p.beatAt) >= beat+lateBy {
		p.late |= 1
	}
	p.beatAt = now
	p.starved.Store(bits.OnesCount16(p.late) >= lateBeats)
}

// Rest returns the rest after a turn that was used for so long. overloaded is the word of the door's server.
func (p *HandshakePace) Rest(used time.Duration, turns, cores int, overloaded bool) time.Duration {
	times := 0
	if p.starved.Load() {
		times = max(starvedShare*turns/cores-1, 0)
	}
	if overloaded {
		times = max(times, restPerTurn)
	}
	return min(time.Duration(times)*used, longestRest)
}

// Drops reports whether a handshake has waited too long for its turn.
func (*HandshakePace) Drops(waited time.Duration) bool { return waited > longestWait }

func (h *handshakes) begin() clock.Instant {
	h.turns <- struct{}{}
	return h.clock.Now()
}

func (h *handshakes) end(began clock.Instant) {
	rest := h.pace.Rest(h.clock.Now().Sub(began), cap(h.turns), runtime.GOMAXPROCS(0), h.voter != nil && h.voter.Overloaded())
	if rest <= 0 {
		<-h.turns
		return
	}
	h.clock.AfterFunc(rest, func() { <-h.turns })
}

// pacedConn lies beneath a door's TLS. It holds a turn from when the client's hello is whole until the
// answer is ready to be written, so a slow client cannot keep one.
type pacedConn struct {
	net.Conn
	handshakes *handshakes
	began      clock.Instant
	hasTurn    atomic.Bool
}

// pacedTLS returns config for use over a pacedConn.
func pacedTLS(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		conn := hello.Conn
		if _, paced := conn.(*pacedConn); !paced {
			conn = conn.(interface{ NetConn() net.Conn }).NetConn() // that of socket.Secure
		}
		return nil, conn.(*pacedConn).awaitTurn()
	}
	return config
}

// awaitTurn fails if the client has given up meanwhile, or soon will, so that a backlog costs little to clear.
func (c *pacedConn) awaitTurn() error {
	came := c.handshakes.clock.Now()
	c.began = c.handshakes.begin()
	c.hasTurn.Store(true)
	if c.handshakes.pace.Drops(c.began.Sub(came)) || socket.HungUp(c.Conn) {
		c.hasTurn.Store(false)
		<-c.handshakes.turns
		return net.ErrClosed
	}
	return nil
}

func (c *pacedConn) endTurn() {
	if c.hasTurn.Load() && c.hasTurn.Swap(false) {
		c.handshakes.end(c.began)
	}
}

func (c *pacedConn) Write(p []byte) (int, error) {
	c.endTurn()
	return c.Conn.Write(p)
}

// WriteNow implements socket.NowWriter.
func (c *pacedConn) WriteNow(p []byte) int { return socket.WriteNow(c.Conn, p) }

// NetConn returns the connection beneath.
func (c *pacedConn) NetConn() net.Conn { return c.Conn }
