package door

import (
	"fmt"
	"net"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// bundleWeight bounds the requests and shards in one entry, and so how long it holds up appends at apply.
	bundleWeight = 1024
	// maxCommandBytes fits the longest list of the longest names.
	maxCommandBytes = wire.MaxShardsPerCall*(wire.MaxNameBytes+32) + 1024
	maxWaitingBytes = 64 << 20
	// Once this much waits, a connection is refused if it has more than an even share of it.
	sharedWaitingBytes = maxWaitingBytes / 4
	// commandOverhead is roughly what a waiting command costs beyond its coded size.
	commandOverhead = 256
	// renewEvery is for how many answered bundles of appends renewals gather.
	renewEvery = 4
	// Enough renewals to fill an entry go at once, unless this many bytes are unanswered. Behind a backlog
	// of appends a round trip takes a second, and one entry in each would keep too few sessions alive.
	mostRenewing = 4 << 20
)

// commandLane packs one kind of command into entries, mostly with one entry unanswered at a time.
// Connections take turns, so one that floods the door delays only itself.
type commandLane struct {
	upstream *upstream
	kind     wire.Kind

	mu       crowdLock
	queues   map[net.Conn]*commandQueue // none is empty
	turns    []*commandQueue            // the same, with the next to send first
	bytes    int
	renewals int // among the commands in them
	flying   int // bytes of the entries that are unanswered
	// gather is how many more bundles of appends may be answered before commands go. It is above
	// zero only while one of those is sure to be.
	gather int
}

// commandQueue holds one connection's waiting commands, in the order that they came.
type commandQueue struct {
	from     net.Conn
	commands []command
	bytes    int
}

type command struct {
	request *pb.Request
	reply   replyFunc
	size    int
}

func newCommandLane(u *upstream, kind wire.Kind) *commandLane {
	return &commandLane{upstream: u, kind: kind, queues: map[net.Conn]*commandQueue{}}
}

func (l *commandLane) add(from net.Conn, req *pb.Request, reply replyFunc) {
	size := proto.Size(req)
	if size > maxCommandBytes {
		reply(failure(pb.Code_CODE_INVALID, "a request is at most %d bytes, and this one has %d", maxCommandBytes, size))
		return
	}
	defer l.mu.leave(l.mu.enter())
	q := l.queues[from]
	if l.bytes > maxWaitingBytes || q != nil && l.bytes > sharedWaitingBytes && q.bytes > sharedWaitingBytes/len(l.queues) {
		reply(failure(pb.Code_CODE_UNAVAILABLE, "too many requests are waiting for the leader"))
		return
	}
	if q == nil {
		q = &commandQueue{from: from}
		l.queues[from], l.turns = q, append(l.turns, q)
	}
	size += commandOverhead
	q.commands = append(q.commands, command{req, reply, size})
	q.bytes += size
	l.bytes += size
	if req.GetRenew() != nil {
		l.renewals++
	}
	l.send()
}

// next takes the oldest command of the connection whose turn it is.
func (l *commandLane) next() command {
	q := l.turns[0]
	c := q.commands[0]
	l.turns[0], q.commands[0] = nil, command{}
	l.turns, q.commands = l.turns[1:], q.commands[1:]
	q.bytes -= c.size
	l.bytes -= c.size
	if c.request.GetRenew() != nil {
		l.renewals--
	}
	if len(q.commands) > 0 {
		l.turns = append(l.turns, q)
	} else {
		delete(l.queues, q.from)
	}
	return c
}

// onAppends follows each answer to a bundle of appends. While more are under way, renewals gather
// for a few of them: an entry for each renewal would double the leader's work at Harborline's load.
func (l *commandLane) onAppends(more bool) {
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

func (l *commandLane) send() {
	for l.gather == 0 && l.flying == 0 && len(l.turns) > 0 || l.renewals >= bundleWeight && l.flying < mostRenewing {
		l.sendEntry()
	}
}

// commandBundle is an entry that awaits its answer.
type commandBundle struct {
	lane     *commandLane
	commands []command
	size     int
}

func (l *commandLane) sendEntry() {
	b := &commandBundle{lane: l}
	var requests []*pb.Request
	for weight := 0; weight < bundleWeight && len(l.turns) > 0; {
		c := l.next()
		b.commands, requests = append(b.commands, c), append(requests, c.request)
		weight += 1 + len(c.request.GetAcquire().GetShards()) + len(c.request.GetRelease().GetLeases()) + c.size>>10
	}
	number := l.upstream.nextNumber()
	entry := wire.CommandsEntry(l.kind, number, requests...)
	b.size = len(entry)
	l.flying += b.size
	l.upstream.submit(number, entry, b)
}

// answered implements bundle. It splits a coded pb.Responses without decoding the responses.
func (b *commandBundle) answered(responses []byte) error {
	l, commands := b.lane, b.commands
	l.mu.Lock()
	l.flying -= b.size
	l.send()
	l.mu.Unlock()

	var err error
	for _, c := range commands {
		_, _, tag := protowire.ConsumeTag(responses)
		response, n := protowire.ConsumeBytes(responses[max(tag, 0):])
		if tag < 0 || n < 0 {
			err = fmt.Errorf("%w: too few responses for %d commands", wire.ErrGarbled, len(commands))
			c.reply(failure(pb.Code_CODE_UNAVAILABLE, "the leader's answer was cut short"))
			continue
		}
		c.reply(response)
		responses = responses[tag+n:]
	}
	return err
}
