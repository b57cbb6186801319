package holder

import (
	"math/bits"
	"time"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A client that sends little sends its small appends as datagrams, on a path to one door. A busy one uses
// its connection, which makes large packets and has TCP's congestion control. See journal/append-datagrams.md.
const (
	// pathWindow bounds the bytes that are unanswered on the path. It is less than TCP sends before its first answer.
	pathWindow = 8 << 10
	// A client counts as busy for so long after it has outgrown the path.
	busyFor = time.Second
)

// Paths is the host's means of sending appends as datagrams. Its methods have the rules of a Host's.
type Paths interface {
	// OpenPath asks the connection's door for a path, or else another door, and then another at each try.
	// Core.PathOpened follows if one answers.
	OpenPath(own bool, try int)
	// ClosePaths closes the path, and takes back any request for one.
	ClosePaths()
	// SendOnPath is SendAppend, and returns the number of the packet that has the item.
	SendOnPath(item []byte, slot wire.WindowSlot) (packet uint32)
	ProbePath() (packet uint32)
	// RenewOnPath sends a renewal through the path's socket. Its answer goes to Core.Datagram.
	RenewOnPath(*pb.RenewRequest)
}

type path struct {
	host Paths // nil until there is one
	open bool
	own  bool // it leads to the door of the present connection
	// rerouted says that it has been opened at another door since that connection was made.
	rerouted bool
	// crowdedOut says that some lease waits for room on the path, and stranded that one needs the connection.
	crowdedOut, stranded bool
	inFlight             wire.WindowSlots
	bytes                int
	// limit bounds the appends in flight. A loss halves it, and each limit's worth of answers adds one.
	limit     float32
	usedAt    clock.Instant // when the latest append was sent that a path could have carried
	busyUntil clock.Instant
	loss      loss
	slots     [wire.LastWindowSlot + 1]struct {
		batch  batchID
		packet uint32
	}
	opening pathOpening
}

// UsePaths gives the core the means to send appends as datagrams.
func (c *Core) UsePaths(host Paths) {
	if p := &c.path; p.host == nil {
		p.host, p.usedAt = host, c.now
		c.reviewPath()
	}
}

// UsesDatagrams reports whether the client's appends go on a path, so that it can change doors without a connection.
func (c *Core) UsesDatagrams() bool { return c.path.opening.proven && c.now >= c.path.busyUntil }

// TooBusyForDatagrams reports whether they pass, but the client has outgrown them. It is then one of a few in any crowd.
func (c *Core) TooBusyForDatagrams() bool { return c.path.opening.proven && c.now < c.path.busyUntil }

// LostOnlyDatagrams reports whether a path has failed and no other has opened since, while the door is not in doubt.
func (c *Core) LostOnlyDatagrams() bool {
	return !c.path.opening.proven && c.overload.datagramsPass && c.watch.unsound == 0 && !c.DoorIsSlow()
}

// Rerouted reports whether the path leads to another door than the connection's.
func (c *Core) Rerouted() bool { return c.path.open && c.path.rerouted }

// CanWait reports whether a path to another door carries all that is pending, so that a new connection is not urgent.
func (c *Core) CanWait() bool {
	p := &c.path
	if !c.UsesDatagrams() || c.isExpiring() || p.stranded || c.window.inFlight > p.bytes || p.opening.tries > quickTries && !p.opening.own {
		return false
	}
	for _, call := range c.calls.byID {
		if call.request.GetRenew() == nil {
			return false
		}
	}
	return true
}

// doubtsDoor reports whether appends should keep off the connection, since they would have to wait there until the client has dialled another door.
func (c *Core) doubtsDoor() bool {
	p := &c.path
	return c.doorHasFailed() || p.own && p.loss.unanswered > 1 || c.hasLeftDoor()
}

func (c *Core) hasLeftDoor() bool { return c.Rerouted() && c.watch.inDoubt() }

// Stranded reports whether the client must leave its door, and has more to send than a path can carry.
func (c *Core) Stranded() bool {
	p := &c.path
	onConnection := c.window.inFlight - p.bytes
	return c.hasLeftDoor() && (p.stranded || onConnection > 0) || c.Door() == DoorSilent && p.opening.proven && onConnection > pathWindow
}

func (c *Core) prefersConnection() bool { return c.now < c.path.busyUntil && !c.doubtsDoor() }

// way is how a lease's next copy can go.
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
	if size <= datagram.MaxAppends && (onPath || l.inFlight == 0) && !c.prefersConnection() && c.usePath() {
		room := int(p.limit) - bits.OnesCount32(uint32(p.inFlight))
		switch {
		case f.pending > pathWindow && !c.doubtsDoor() && !p.rerouted: // a backlog goes in few packets, and is not begun here
		case p.loss.unanswered > 1 && p.inFlight != 0: // it would only add to the door's queue, or be sent again
			p.crowdedOut, p.stranded = true, p.stranded || f.pending > 2*pathWindow
			return noWay
		case room > 0 && p.bytes+size <= pathWindow:
			return byPath
		case !p.own && !c.doorTakesNoDatagrams() || c.doubtsDoor(), p.limit < wire.LastWindowSlot && f.pending < pathWindow:
			p.crowdedOut, p.stranded = true, p.stranded || f.pending > 2*pathWindow
			return noWay
		}
		p.busyUntil = c.now.Add(busyFor)
	}
	if !c.connected {
		p.stranded = p.stranded || size > datagram.MaxAppends
		return noWay
	}
	if p.stranded = p.stranded && c.doubtsDoor(); onPath {
		c.rewind(l)
	}
	if onPath || w.inFlight-p.bytes > pathWindow {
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
		wire.SetTag(b.item, tag)
		c.host.SendAppend(b.item)
		return
	}
	if p.inFlight == 0 {
		c.awaitPath()
	}
	// Each copy takes another slot. The answer to the last would otherwise pass for a very quick one to this, and all later answers for a queue.
	b.slot = (b.lastSlot + 1 + wire.WindowSlot(bits.TrailingZeros32(bits.RotateLeft32(^uint32(p.inFlight|1), -1-int(b.lastSlot))))) & wire.LastWindowSlot
	b.lastSlot = b.slot
	p.inFlight, p.bytes = p.inFlight|b.slot.Bit(), p.bytes+len(b.item)
	wire.SetTag(b.item, tag|b.slot.Tag())
	p.slots[b.slot].batch, p.slots[b.slot].packet = at, p.host.SendOnPath(b.item, b.slot)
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

// awaitsConnection reports whether anything is waiting that no datagram can carry.
func (c *Core) awaitsConnection() bool {
	for id := range c.calls.byID {
		if id&plainCall != 0 {
			return true
		}
	}
	return c.path.stranded || c.window.inFlight > c.path.bytes
}
