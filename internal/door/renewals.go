package door

import (
	"net"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/datagram"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxRenewalBytes is far more than a renewal's fields can fill.
	maxRenewalBytes = 256
	// renewEvery is for how many answered bundles of appends renewals gather, but longestGather at most.
	renewEvery    = 4
	longestGather = 20 * time.Millisecond
	// Enough renewals to fill an entry go at once, unless this many bytes are unanswered. With a slow
	// leader a round trip takes a second, and one entry in each would keep too few sessions alive.
	mostRenewing = 4 << 20
	// A door whose renewals have had no answer for this long takes no datagrams. In an outage, every
	// door would otherwise collect a copy of every session's renewal for the next leader.
	stalledBeats = 2 * beatsPerSecond
)

// renewalLane is a commandLane that only renewals use, so that no other request can fill it. A session
// has one place in it for its connection and one for its datagrams, so that retries cannot fill it either.
type renewalLane struct {
	commandLane
	door *Door

	waiting map[renewer]*command
	movedAt int64 // the beat of the last answer, or in which an entry went after a pause
	// gather is how many more bundles of appends may be answered before renewals go.
	gather int
	timing bool // a timer will end the gathering
}

// renewer says whose place in the lane a renewal takes.
type renewer struct {
	key, secret, opened uint64
	datagram            bool
}

func newRenewalLane(d *Door) *renewalLane {
	l := &renewalLane{door: d, waiting: map[renewer]*command{}}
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

// onAppends follows each answer to a bundle of appends. While more are under way, renewals gather
// for a few of them: an entry for each renewal would double the leader's work at Harborline's load.
func (l *renewalLane) onAppends(more bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.gather--; l.gather <= 0 || !more {
		l.gather = 0
		l.send()
		if more {
			l.gather = renewEvery
		}
	}
}

// stopGathering keeps renewals from waiting for appends that are slow or stuck.
func (l *renewalLane) stopGathering() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.gather, l.timing = 0, false
	l.send()
}

func (l *renewalLane) onAnswer() {
	l.movedAt = l.door.beats.Load()
	l.send()
}

func (l *renewalLane) send() {
	for l.gather == 0 && l.flying == 0 && len(l.waiting) > 0 || len(l.waiting) >= bundleWeight && l.flying < mostRenewing {
		if l.flying == 0 {
			l.movedAt = l.door.beats.Load()
		}
		for _, c := range l.sendEntry() {
			delete(l.waiting, c.renewer)
		}
	}
	if l.gather > 0 && len(l.waiting) > 0 && !l.timing {
		l.timing = true
		l.door.cfg.Clock.AfterFunc(longestGather, l.stopGathering)
	}
}
