package upstream

import (
	"net"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// MaxRenewalBytes is far more than a renewal's fields can fill.
	MaxRenewalBytes = 256
	// While many renewals come, they linger for this long after each answer. An entry costs the servers as
	// much as hundreds of renewals, and one in each round trip would keep an idle cluster busy.
	renewalLinger = 20 * time.Millisecond
	// Renewals do not wait for the answer to an earlier entry, since that would double their round trip. They linger
	// instead, and longer with every lingerStep entries that are unanswered, so that a slow leader gets fewer.
	lingerStep, maxRenewalEntries = 4, 16
	// Enough renewals to fill an entry go at once, unless this many bytes are unanswered. The rest wait here, where a
	// later one takes an earlier one's place, and then all go together. With a slow leader a round trip takes a second,
	// and any fixed number in each would keep too few sessions alive.
	maxRenewalsInFlight = 128 << 10
	// A door whose renewals have had no answer for this long takes no datagrams. In an outage, every
	// door would otherwise collect a copy of every session's renewal for the next leader.
	stalledBeats = 2 * beatsPerSecond
)

// RenewalQueue is a CommandQueue that only renewals use, so that no other request can fill it. A session
// has one place in it for each way by which they come, so that retries cannot fill it either.
type RenewalQueue struct {
	CommandQueue
	clock clock.Clock // a steady one, since leases depend on its timer

	waiting   map[renewer]*command
	movedAt   int64 // the beat of the last answer, or in which an entry went after a pause
	sent      int   // renewals in the last entry
	entries   int   // that are unanswered
	lingering bool
}

// renewer says whose place in the queue a renewal takes.
type renewer struct {
	key, secret, opened uint64
	way                 way
}

// way says how a renewal came to the door.
type way uint8

const (
	connected way = iota
	byDatagram
	relayed
)

func newRenewalQueue(u *Upstream) *RenewalQueue {
	q := &RenewalQueue{clock: clock.Steady(u.cfg.Clock), waiting: map[renewer]*command{}}
	q.init(u, wire.KindRenewals, q.onAnswer)
	q.renews = true
	return q
}

// Add takes a renewal that came on a connection.
func (q *RenewalQueue) Add(from net.Conn, req *pb.Request, reply Reply) {
	defer q.mu.UnlockLow(q.mu.LockLow())
	q.place(from, connected, req, reply)
}

// AddDatagram is called by the one goroutine that reads them all, so it locks at high priority.
func (q *RenewalQueue) AddDatagram(from datagram.Ticket, req *pb.Request, reply Reply) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.inFlight == 0 || q.upstream.beats.Load() <= q.movedAt+stalledBeats {
		q.place(from, byDatagram, req, reply)
	}
}

var superseded = wire.Failure(pb.Code_CODE_UNAVAILABLE, "a later renewal of the session has taken this one's place")

func (q *RenewalQueue) place(from any, came way, req *pb.Request, reply Reply) {
	size, renewal := proto.Size(req), req.GetRenew()
	if size > MaxRenewalBytes {
		reply(wire.Failure(pb.Code_CODE_INVALID, "a renewal is at most %d bytes, and this one has %d", MaxRenewalBytes, size))
		return
	}
	q.upstream.admission.renewals.Add(1)
	who := renewer{req.GetKeyId(), renewal.GetSession().GetSecret(), renewal.GetSession().GetOpened(), came}
	if old := q.waiting[who]; old != nil {
		if renewal.GetNumber() >= old.request.GetRenew().GetNumber() {
			old.request, old.reply, old.relayed, reply = req, reply, false, old.reply
		}
		reply(superseded)
		return
	}
	if c := q.push(from, req, size, reply); c != nil {
		c.renewer, q.waiting[who] = who, c
		q.send(false)
	}
}

func (q *RenewalQueue) onAnswer() {
	q.movedAt = q.upstream.beats.Load()
	if q.entries--; q.sent > 1 {
		q.linger()
	}
	q.send(false)
}

func (q *RenewalQueue) linger() {
	if !q.lingering {
		q.lingering = true
		q.clock.AfterFunc(renewalLinger*time.Duration(1+min(q.entries, maxRenewalEntries)/lingerStep), q.stopLingering)
	}
}

func (q *RenewalQueue) stopLingering() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.lingering = false
	q.send(true)
}

func (q *RenewalQueue) hasRoom() bool {
	return q.inFlight < maxRenewalsInFlight && q.entries < maxRenewalEntries
}

// send sends what is due, and has the rest linger. lingered says that the waiting renewals have done so.
func (q *RenewalQueue) send(lingered bool) {
	due := q.hasRoom() && (lingered || !q.lingering && q.entries == 0)
	for open := q.inFlight < maxRenewalsInFlight; due && len(q.waiting) > 0 || open && len(q.waiting) >= BundleWeight; due = false {
		if q.entries == 0 {
			q.movedAt = q.upstream.beats.Load()
		}
		commands := q.sendEntry()
		for _, c := range commands {
			delete(q.waiting, c.renewer)
		}
		q.sent, q.entries = len(commands), q.entries+1
	}
	if len(q.waiting) > 0 && q.hasRoom() {
		q.linger()
	}
}
