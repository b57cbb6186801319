package door

import (
	"fmt"
	"net"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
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
)

// commandLane packs one kind of command into entries, with one entry unanswered at a time.
// Connections take turns, so one that floods the door delays only itself.
type commandLane struct {
	upstream *upstream
	kind     wire.Kind

	// next is called with the lock held after each answer, and sends what is then due.
	next func()

	mu     crowdLock
	queues map[any]*commandQueue // by connection or pass; none is empty
	turns  []*commandQueue       // the same, with the next to send first
	bytes  int
	flying int // bytes of the entries that are unanswered
}

// commandQueue holds one client's waiting commands, in the order that they came.
type commandQueue struct {
	from     any
	commands []*command
	bytes    int
}

type command struct {
	request *pb.Request
	reply   replyFunc
	size    int
	renewer renewer // only in a renewalLane
}

func newCommandLane(u *upstream, kind wire.Kind) *commandLane {
	l := new(commandLane)
	l.init(u, kind, l.send)
	return l
}

func (l *commandLane) init(u *upstream, kind wire.Kind, next func()) {
	l.upstream, l.kind, l.next, l.queues = u, kind, next, map[any]*commandQueue{}
}

func (l *commandLane) add(from net.Conn, req *pb.Request, reply replyFunc) {
	size := proto.Size(req)
	if size > maxCommandBytes {
		reply(failure(pb.Code_CODE_INVALID, "a request is at most %d bytes, and this one has %d", maxCommandBytes, size))
		return
	}
	defer l.mu.leave(l.mu.enter())
	l.push(from, req, size, reply)
	l.send()
}

// push queues a command, or refuses it and returns nil.
func (l *commandLane) push(from any, req *pb.Request, size int, reply replyFunc) *command {
	q := l.queues[from]
	if l.bytes > maxWaitingBytes || q != nil && l.bytes > sharedWaitingBytes && q.bytes > sharedWaitingBytes/len(l.queues) {
		reply(failure(pb.Code_CODE_UNAVAILABLE, "too many requests are waiting for the leader"))
		return nil
	}
	if q == nil {
		q = &commandQueue{from: from}
		l.queues[from], l.turns = q, append(l.turns, q)
	}
	c := &command{request: req, reply: reply, size: size + commandOverhead}
	q.commands = append(q.commands, c)
	q.bytes += c.size
	l.bytes += c.size
	return c
}

// pop takes the oldest command of the client whose turn it is.
func (l *commandLane) pop() *command {
	q := l.turns[0]
	c := q.commands[0]
	l.turns[0], q.commands[0] = nil, nil
	l.turns, q.commands = l.turns[1:], q.commands[1:]
	q.bytes -= c.size
	l.bytes -= c.size
	if len(q.commands) > 0 {
		l.turns = append(l.turns, q)
	} else {
		delete(l.queues, q.from)
	}
	return c
}

func (l *commandLane) send() {
	if l.flying == 0 && len(l.turns) > 0 {
		l.sendEntry()
	}
}

// commandBundle is an entry that awaits its answer.
type commandBundle struct {
	lane     *commandLane
	commands []*command
	size     int
}

func (l *commandLane) sendEntry() []*command {
	b := &commandBundle{lane: l}
	var requests []*pb.Request
	for weight := 0; weight < bundleWeight && len(l.turns) > 0; {
		c := l.pop()
		b.commands, requests = append(b.commands, c), append(requests, c.request)
		weight += 1 + len(c.request.GetAcquire().GetShards()) + len(c.request.GetRelease().GetLeases()) + c.size>>10
	}
	number := l.upstream.nextNumber()
	entry := wire.CommandsEntry(l.kind, number, requests...)
	b.size = len(entry)
	l.flying += b.size
	l.upstream.submit(number, entry, b)
	return b.commands
}

// answered implements bundle. It splits a coded pb.Responses without decoding the responses.
func (b *commandBundle) answered(responses []byte) error {
	l, commands := b.lane, b.commands
	l.mu.Lock()
	l.flying -= b.size
	l.next()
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
