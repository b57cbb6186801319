// Package holder is the client's side of the protocol: sessions, leases, appends, and the calls
// that carry them. Package chooser judges its door. It has no clock, goroutine or socket, so its tests replay exactly. Package
// driver runs it in the Go client.
//
// The host calls Advance before each input or question, and again at the time that Wake gives.
// Messages may be lost, late, repeated or reordered. Nothing here is safe for concurrent use.
package holder

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/client/chooser"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// The reasons for refusals and ends. The root package documents them for users.
var (
	ErrWindowFull     = errors.New("too many appends await their answers")
	ErrSuspended      = errors.New("the lease is suspended until a renewal is confirmed")
	ErrCursorRequired = errors.New("the stream has a cursor, so every append must carry one")
	ErrLost           = errors.New("the lease is lost")
	ErrReleased       = errors.New("the lease was released")
	ErrConflict       = errors.New("the numbers hold other events")
	ErrBusy           = errors.New("the shard is held")
	ErrClosed         = errors.New("the client or session is closed")
)

// Host takes a Core's effects. Its methods must not call the Core, except to read.
type Host interface {
	// SendAppend sends one item of an Appends frame. The bytes are valid during the call.
	SendAppend(item []byte)
	// SendRequest sends a request, which is not changed afterward.
	SendRequest(id uint64, r *pb.Request)
	SendProbe()
	// Unreachable reports whether the door's machine is known not to acknowledge what is sent to it.
	Unreachable() bool
	// NewLease returns a Lease that is zero but for its Owner. It can thus lie inside its owner.
	NewLease(*Session) *Lease
	// Answered gives the outcome of each append, once, and in the order of its lease.
	Answered(Answer)
	Happened(Event)
	// Waiter returns a value that stands for the earliest call which waits for the lease's room or answers, or nil.
	Waiter(*Lease) any
}

// Kind says what an Event tells.
type Kind uint8

// The kinds of Event. Each has a Session.
const (
	Opened       Kind = 1 + iota
	Suspended         // no lease of the session is held
	Resumed           // they are held again
	Writable          // an append that met ErrWindowFull or ErrSuspended may now be taken
	Ended             // with Err; every lease has ended before this
	Granted           // with Lease, and with Want unless a pool dealt it
	Refused           // with Want and Err
	Recalled          // with Lease
	ReleaseBegun      // with Lease
	Released          // with Lease
	Lost              // with Lease; the answers to its pending appends follow
	Postponed         // with Err, once: the service will open the session later
	Renewing          // a renewal is about to be sent
)

// Event is something that happened in a session.
type Event struct {
	Kind    Kind
	Session *Session
	Lease   *Lease
	Want    *Want
	Err     error
}

// Core is the state of one connection and of the sessions that share it.
type Core struct {
	host       Host
	rand       *rand.Rand
	gridOrigin clock.Instant

	// now starts at origin and never goes back: it is the boot clock plus shift, which grows by every
	// backward step seen.
	// All instants in this package are on that scale, so a step delays no timer.
	now     clock.Instant
	shift   time.Duration
	started bool
	timers  timers

	connected bool
	aborted   error
	sessions  []*Session // oldest first; up to half may have ended
	bySecret  map[wire.Secret]*Session

	calls      callTable
	window     window
	path       path
	settling   settling
	doors      chooser.Chooser
	doorTimer  timer
	lastNotice struct {
		wire.Notice
		by way
	}
	// These are nil until the host gives them.
	sendDatagram    func(r *pb.RenewRequest, try int)
	sendSideRenewal func(*pb.RenewRequest)
}

// New returns a Core that is not connected. It draws only jitter from random.
func New(host Host, random *rand.Rand) *Core {
	c := &Core{host: host, rand: random, gridOrigin: clock.Instant(random.Int64N(int64(time.Hour))), bySecret: map[wire.Secret]*Session{}}
	c.calls.byID = map[uint64]*Call{}
	c.initSender()
	c.doors = chooser.New(doorHost{c}, random)
	c.doorTimer.fire, c.path.loss.timer.fire, c.path.closed.fire = c.doors.Check, c.resendLost, c.resendOffPath
	c.timers.init(&c.doorTimer, &c.path.loss.timer)
	return c
}

// origin puts an instant that was never set in the distant past, whatever the clock reads.
const origin = clock.Instant(24 * time.Hour)

// Advance takes a reading of the boot clock, and does all that is due.
func (c *Core) Advance(boot clock.Instant) {
	now := boot.Add(c.shift)
	switch {
	case !c.started:
		c.started, c.now, c.shift = true, origin, origin.Sub(boot)
	case now < c.now:
		c.shift += c.now.Sub(now)
		for _, s := range c.sessions {
			s.distrustClock()
		}
	default:
		c.now = now
	}
	c.doors.Advance(c.now)
	for t := c.timers.due(c.now); t != nil; t = c.timers.due(c.now) {
		c.stop(t)
		c.doors.LateTimer(c.now.Sub(t.at))
		t.fire()
	}
}

// Now returns the time of the last Advance, on a scale that never goes back.
func (c *Core) Now() clock.Instant { return c.now }

// Wake returns the reading of the boot clock at which Advance next has work, if it has any.
func (c *Core) Wake() (clock.Instant, bool) {
	due := c.dueAt(min(c.timers.firstWatch(), c.timers.firstInHeap))
	return due.At, due.Set
}

// Wakes is Wake in two parts. The watch for overdue answers begins and ends with every lone append.
// The rest, on which leases depend, seldom moves.
func (c *Core) Wakes() (watch, rest Due) {
	return c.dueAt(c.timers.firstWatch()), c.dueAt(c.timers.firstInHeap)
}

func (c *Core) dueAt(at clock.Instant) Due {
	if at == never {
		return Due{}
	}
	return Due{at.Add(-c.shift), true}
}

// Due is a reading of the boot clock, if it is set.
type Due struct {
	At  clock.Instant
	Set bool
}

// Until returns the time from the last Advance to a reading that Wake gave.
func (c *Core) Until(boot clock.Instant) time.Duration { return boot.Add(c.shift).Sub(c.now) }

// Connected says that a new connection has replaced the last. Whatever is unanswered is sent again.
func (c *Core) Connected() {
	c.Disconnected()
	if c.aborted != nil {
		return
	}
	c.connected, c.calls.unanswered = true, 0
	c.doors.Connected()
	c.senderMoved()
	c.resendCalls(func(*Call) bool { return true })
	for _, s := range c.sessions {
		s.renewBy(byConnection) // also tells the new door where the session's notices go
	}
	if c.now < c.path.busyUntil { // what it has on the path may be at the old door
		c.sendAgain(c.path.inFlight)
	}
	c.sendWaiting()
}

// Swapped is Connected for a client that has moved to its standby. If it keeps the old connection as the standby, probe is for that one.
func (c *Core) Swapped(probe func()) { c.doors.Swap(probe, c.Connected) }

// Disconnected says that the connection has ended.
func (c *Core) Disconnected() {
	if !c.connected {
		return
	}
	c.connected = false
	c.doors.Disconnected()
	for _, s := range c.sessions {
		if s.dropRenewals(sentBy(byConnection)) && c.doors.PathWorks() && !c.hasManySessions() {
			c.set(&s.validity.renewal, c.now) // unless a new connection comes in the same moment
		}
	}
	c.resendCalls(func(call *Call) bool { return call.way == byConnection && c.doors.PathWorks() })
	c.rewindConnection()
}

// Frame takes a frame from the connection. An error means that the connection is of no more use.
func (c *Core) Frame(t wire.Type, body []byte) error {
	if c.doors.Heard(); t == wire.TypeProbed {
		c.probed(wire.ParseProbed(body))
		return nil
	}
	return c.take(t, body, byConnection)
}

// take is for a frame that came on the connection or on the path.
func (c *Core) take(t wire.Type, body []byte, by way) (err error) {
	switch t {
	case wire.TypeNotices:
		for len(body) > 0 {
			var n wire.Notice
			if n, body, err = wire.ParseNotice(body); err != nil {
				return err
			}
			if last := &c.lastNotice; n != last.Notice || by == last.by { // a door sends each both ways
				last.Notice, last.by = n, by
				c.Notice(n)
			}
		}
	default:
		return c.senderFrame(t, body)
	}
	return nil
}

// Abort ends every session, append and call without the service's word, and for good.
func (c *Core) Abort(cause error) {
	if c.aborted != nil {
		return
	}
	c.doors.Stop()
	c.Disconnected()
	c.aborted = cause
	for _, s := range c.Sessions() {
		s.end(cause)
	}
	c.abandonSettling(cause)
	for _, call := range c.calls.inOrder() {
		c.Cancel(call)
		call.reply(nil, cause)
	}
}

// Err returns what Abort was given, or nil.
func (c *Core) Err() error { return c.aborted }

// Sessions returns those that have not ended, oldest first.
func (c *Core) Sessions() []*Session { return slices.DeleteFunc(slices.Clone(c.sessions), hasEnded) }

func hasEnded(s *Session) bool { return s.phase == ended }

// renewalSlots is how many moments in a lease's duration a client renews at. Sessions that share a
// connection thus share packets too.
const renewalSlots = 200

// onGrid rounds t down to a multiple of step, counted from a moment that differs between clients.
func (c *Core) onGrid(t clock.Instant, step time.Duration) clock.Instant {
	return t.Add(-(t.Sub(c.gridOrigin)%step + step) % step)
}

// jitter returns d, or up to a quarter less.
func (c *Core) jitter(d time.Duration) time.Duration {
	return d - time.Duration(c.rand.Int64N(int64(d/4)+1))
}
