package holder

import (
	"math/bits"
	"time"

	"github.com/driftproof/driftproof/internal/client/chooser"
	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A client that sends little sends its small appends and its renewals as datagrams, on a path to one door. A busy one uses
// its connection, which makes large packets and has TCP's congestion control. See journal/append-datagrams.md.
const (
	// pathWindow bounds the bytes that are unanswered on the path. It is less than TCP sends before its first answer.
	pathWindow = datagram.MaxSpanning
	// A client counts as busy for so long after it has outgrown the path.
	busyFor = time.Second
)

// Paths is the host's means of sending datagrams. Its methods have the rules of a Host's.
type Paths interface {
	// OpenPath asks the connection's door for a path, or else another door, and then another at each try.
	// Core.PathOpened follows if one answers.
	OpenPath(own bool, try int)
	// ClosePaths closes the path, and takes back any request for one.
	ClosePaths()
	// SendOnPath is SendAppend, and returns the number of the packet that has the item, or its last piece.
	SendOnPath(item []byte, slot wire.WindowSlot) (packet uint32)
	ProbePath() (packet uint32)
	// CallOnPath is SendRequest, for a request that a path carries.
	CallOnPath(id uint64, r *pb.Request)
}

type path struct {
	host Paths // nil until there is one
	// crowdedOut says that some lease waits for room on the path, and stranded that one needs the connection.
	crowdedOut, stranded bool
	inFlight             wire.WindowSlots
	bytes                int
	busyUntil            clock.Instant
	// From rideFrom on, an append takes the rider's next renewal along.
	rider    *Session // or nil
	rideFrom clock.Instant
	loss     loss
	closed   timer // for resendOffPath
	slots    [wire.LastWindowSlot + 1]struct {
		batch  batchID
		packet uint32
	}
}

// UsePaths gives the core the means to send datagrams.
func (c *Core) UsePaths(host Paths) {
	if c.path.host = host; c.aborted == nil {
		c.doors.AllowPaths()
	}
}

// PathOpened says that a new path has replaced the last, and whether it leads to the connection's door.
func (c *Core) PathOpened(own bool) {
	c.doors.PathOpened(own)
	for _, f := range c.window.flows { // also at the connection's door, since the last path may have led to another until now
		f.pace.Rerouted()
	}
	moved := !c.doors.ConnectionWorks()
	for _, s := range c.sessions { // a renewal also tells the new door where the session's notices go
		if dropped := s.dropRenewals(sentBy(byPath)); (dropped || s.route.tries > 1 || moved && !c.hasManySessions()) && !s.isStranded() {
			s.renewBy(byPath)
		}
	}
	c.resendCalls(func(call *Call) bool { return call.way == byPath || c.wayForCall(call) == byPath })
	if moved && c.onConnection() < chooser.LargeFlight {
		c.rewindConnection()
	}
	c.sendAgain(c.path.inFlight)
}

// resendOffPath follows the end of a path.
func (c *Core) resendOffPath() {
	for _, s := range c.sessions {
		if s.dropRenewals(sentBy(byPath)) {
			s.renew()
		}
	}
	c.resendCalls(func(call *Call) bool { return call.way == byPath })
	c.sendAgain(c.path.inFlight)
}

// awaitPathOrNot follows each answer on the path, and each copy that is given up there.
func (c *Core) awaitPathOrNot() {
	if c.path.inFlight == 0 && c.calls.onPath == 0 {
		c.doors.PathIsIdle()
	}
}

// way is how a copy of an append or a call goes.
type way uint8

const (
	noWay way = iota
	byConnection
	byPath
)

// wayFor keeps a lease's copies in order, which only those on one way are. It may rewind the lease for that.
func (c *Core) wayFor(l *Lease, f *flow) way {
	p, w := &c.path, &c.window
	size, onPath := len(w.batches[l.unsent].item), l.inFlight > 0 && l.onPath
	hasChoice := c.doors.ConnectionWorks()
	if size <= pathWindow && (onPath || l.inFlight == 0) && (c.now >= p.busyUntil || !hasChoice) && c.doors.UsePath() {
		room := wire.LastWindowSlot - bits.OnesCount32(uint32(p.inFlight))
		switch {
		case f.pending > pathWindow && hasChoice: // a backlog goes in few packets, and is not begun here
		case room > 0 && p.bytes+size <= pathWindow && (p.inFlight == 0 || !c.doors.PathInDoubt()):
			return byPath
		case !hasChoice || c.doors.PathInDoubt():
			if p.crowdedOut = true; f.pending > 2*pathWindow {
				p.busyUntil = c.now.Add(busyFor)
			}
			return noWay
		}
		p.busyUntil = c.now.Add(busyFor)
	}
	if !c.connected {
		p.stranded = p.stranded || size > pathWindow
		return noWay
	}
	if p.stranded = false; onPath {
		c.rewind(l)
	}
	if onPath || c.onConnection() > pathWindow {
		p.busyUntil = c.now.Add(busyFor)
	}
	return byConnection
}

// transmit sends a copy of the batch.
func (c *Core) transmit(at batchID, by way, trip wire.Trip) {
	p, b := &c.path, &c.window.batches[at]
	tag := uint32(at) | trip.Tag()
	if at == b.lease.head {
		tag |= sentAsHead
	}
	if b.lease.onPath = by == byPath; by == byConnection {
		if wire.SetTag(b.item, tag); c.onConnection() == len(b.item) {
			c.doors.AwaitOnConnection()
		}
		c.host.SendAppend(b.item)
		return
	}
	if p.inFlight == 0 {
		c.doors.AwaitOnPath(true)
	}
	// Each copy takes another slot. The answer to the last would otherwise pass for a very quick one to this, and all later answers for a queue.
	b.slot = (b.lastSlot + 1 + wire.WindowSlot(bits.TrailingZeros32(bits.RotateLeft32(^uint32(p.inFlight|1), -1-int(b.lastSlot))))) & wire.LastWindowSlot
	b.lastSlot = b.slot
	p.inFlight, p.bytes = p.inFlight|b.slot.Bit(), p.bytes+len(b.item)
	wire.SetTag(b.item, tag|b.slot.Tag())
	p.slots[b.slot].batch, p.slots[b.slot].packet = at, p.host.SendOnPath(b.item, b.slot)
	if p.rider != nil && c.now >= p.rideFrom {
		c.ride()
	}
}

// freeSlot is a part of land.
func (c *Core) freeSlot(b *batch) {
	p := &c.path
	p.inFlight, p.loss.missing, p.bytes = p.inFlight&^b.slot.Bit(), p.loss.missing&^b.slot.Bit(), p.bytes-len(b.item)
	if b.slot = 0; p.inFlight == 0 && p.crowdedOut {
		c.set(&p.loss.timer, c.now) // no reply may come to send what waits for room
	} else if p.inFlight == 0 {
		c.stop(&p.loss.timer)
	}
	c.awaitPathOrNot()
}

// sendAgain sends all that is pending of the leases which have copies in these slots.
func (c *Core) sendAgain(slots wire.WindowSlots) {
	var leases []*Lease
	for slots &= c.path.inFlight; slots != 0; slots &= c.path.inFlight {
		l := c.batchIn(slots).lease
		c.rewind(l)
		leases = append(leases, l)
	}
	for _, l := range leases {
		c.send(l)
	}
	c.sendWaiting()
}

// batchIn returns the batch in the lowest of the slots.
func (c *Core) batchIn(slots wire.WindowSlots) *batch {
	return &c.window.batches[c.path.slots[bits.TrailingZeros32(uint32(slots))].batch]
}
