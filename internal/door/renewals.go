package door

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
	// maxRenewalBytes is far more than a renewal's fields can fill.
	maxRenewalBytes = 256
	// While many renewals come, they linger for this long after each answer. An entry costs the servers as
	// much as hundreds of renewals, and one in each round trip would keep an idle cluster busy.
	renewalLinger = 20 * time.Millisecond
	// Enough renewals to fill an entry go at once, unless this many bytes are unanswered. The rest wait here, where a
	// later one takes an earlier one's place, and then all go together. With a slow leader a round trip takes a second,
	// and any fixed number in each would keep too few sessions alive.
	mostRenewing = 128 << 10
	// A door whose renewals have had no answer for this long takes no datagrams. In an outage, every
	// door would otherwise collect a copy of every session's renewal for the next leader.
	stalledBeats = 2 * beatsPerSecond
)

// renewalLane is a commandLane that only renewals use, so that no other request can fill it. A session
// has one place in it for its connection and one for its datagrams, so that retries cannot fill it either.
type renewalLane struct {
	commandLane
	door  *Door
	clock clock.Clock // a steady one, since leases depend on its timer

	waiting   map[renewer]*command
	movedAt   int64 // the beat of the last answer, or in which an entry went after a pause
	sent      int   // renewals in the last entry
	lingering bool
}

// renewer says whose place in the lane a renewal takes.
type renewer struct {
	key, secret, opened uint64
	datagram            bool
}

func newRenewalLane(d *Door) *renewalLane {
	l := &renewalLane{door: d, clock: clock.Steady(d.cfg.Clock), waiting: map[renewer]*command{}}
	l.init(d.upstream, wire.KindRenewals, l.onAnswer)
	return l
}

func (l *renewalLane) add(from net.Conn, req *pb.Request, reply replyFunc) {
	defer l.mu.leave(l.mu.enter())
	l.place(from, false, req, reply)
}

// addDatagram is called by the one goroutine that reads them all, so it does not queue with the crowd.
func (l *renewalLane) addDatagram(from datagram.Ticket, req *pb.Request, reply replyFunc) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.flying == 0 || l.door.beats.Load() <= l.movedAt+stalledBeats {
		l.place(from, true, req, reply)
	}
}

var superseded = failure(pb.Code_CODE_UNAVAILABLE, "a later renewal of the session has taken this one's place")

func (l *renewalLane) place(from any, isDatagram bool, req *pb.Request, reply replyFunc) {
	size, renewal := proto.Size(req), req.GetRenew()
	if size > maxRenewalBytes {
		reply(failure(pb.Code_CODE_INVALID, "a renewal is at most %d bytes, and this one has %d", maxRenewalBytes, size))
		return
	}
	who := renewer{req.GetKeyId(), renewal.GetSession().GetSecret(), renewal.GetSession().GetOpened(), isDatagram}
	if old := l.waiting[who]; old != nil {
		if renewal.GetNumber() >= old.request.GetRenew().GetNumber() {
			old.request, old.reply, reply = req, reply, old.reply
		}
		reply(superseded)
		return
	}
	if c := l.push(from, req, size, reply); c != nil {
		c.renewer, l.waiting[who] = who, c
		l.send()
	}
}

func (l *renewalLane) onAnswer() {
	l.movedAt = l.door.beats.Load()
	if !l.lingering && (l.sent > 1 || len(l.waiting) > 0) {
		l.lingering = true
		l.clock.AfterFunc(renewalLinger, l.stopLingering)
	}
	l.send()
}

func (l *renewalLane) stopLingering() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lingering = false
	l.send()
}

func (l *renewalLane) send() {
	for open := l.flying < mostRenewing; !l.lingering && l.flying == 0 && len(l.waiting) > 0 || len(l.waiting) >= bundleWeight && open; {
		if l.flying == 0 {
			l.movedAt = l.door.beats.Load()
		}
		commands := l.sendEntry()
		for _, c := range commands {
			delete(l.waiting, c.renewer)
		}
		l.sent = len(commands)
	}
}
