package upstream

import (
	"bytes"
	"fmt"
	"net"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/priority"
)

const (
	// BundleWeight bounds the requests and shards in one entry, and so how long it holds up appends at apply.
	BundleWeight = 1024
	// maxCommandBytes fits the longest list of the longest names.
	maxCommandBytes = wire.MaxShardsPerCall*(wire.MaxNameBytes+32) + 1024
	// MaxWaitingBytes of commands may wait in one queue.
	MaxWaitingBytes = 64 << 20
	// SharedWaitingBytes is how much may wait before a connection is refused if it has more than an even share of it.
	SharedWaitingBytes = MaxWaitingBytes / 4
	// commandOverhead is roughly what a waiting command costs beyond its coded size.
	commandOverhead = 256
)

// CommandQueue packs one kind of command into entries, with one entry unanswered at a time.
// Connections take turns, so one that floods the door delays only itself.
type CommandQueue struct {
	upstream *Upstream
	kind     wire.Kind
	renews   bool // it is part of a RenewalQueue

	// next is called with the lock held after each answer, and sends what is then due.
	next func()

	mu       priority.Mutex
	clients  map[any]*clientQueue // by connection or pass; none is empty
	turns    []*clientQueue       // the same, with the next to send first
	bytes    int
	inFlight int // bytes of the entries that are unanswered
}

// clientQueue holds one client's waiting commands, in the order that they came.
type clientQueue struct {
	from     any
	commands []*command
	bytes    int
}

type command struct {
	request  *pb.Request
	reply    Reply
	size     int
	renewer  renewer // only in a RenewalQueue
	relayed  bool    // likewise, and guarded by its mutex
	answered atomic.Bool
}

// answer passes on the first response only.
func (c *command) answer(response []byte) {
	if !c.answered.Swap(true) {
		c.reply(response)
	}
}

func newCommandQueue(u *Upstream, kind wire.Kind) *CommandQueue {
	q := new(CommandQueue)
	q.init(u, kind, q.send)
	return q
}

func (q *CommandQueue) init(u *Upstream, kind wire.Kind, next func()) {
	q.upstream, q.kind, q.next, q.clients = u, kind, next, map[any]*clientQueue{}
}

// Add takes a command. from is its connection, or nil for a call from within the process.
func (q *CommandQueue) Add(from net.Conn, req *pb.Request, reply Reply) {
	size := proto.Size(req)
	if size > maxCommandBytes {
		reply(wire.Failure(pb.Code_CODE_INVALID, "a request is at most %d bytes, and this one has %d", maxCommandBytes, size))
		return
	}
	defer q.mu.UnlockLow(q.mu.LockLow())
	q.push(from, req, size+wire.ItemCost(req), reply)
	q.send()
}

// push queues a command, or refuses it and returns nil.
func (q *CommandQueue) push(from any, req *pb.Request, size int, reply Reply) *command {
	client := q.clients[from]
	if q.bytes > MaxWaitingBytes || client != nil && q.bytes > SharedWaitingBytes && client.bytes > SharedWaitingBytes/len(q.clients) {
		reply(wire.Failure(pb.Code_CODE_UNAVAILABLE, "too many requests are waiting for the leader"))
		return nil
	}
	if client == nil {
		client = &clientQueue{from: from}
		q.clients[from], q.turns = client, append(q.turns, client)
	}
	c := &command{request: req, reply: reply, size: size + commandOverhead}
	client.commands = append(client.commands, c)
	client.bytes += c.size
	q.bytes += c.size
	return c
}

// pop takes the oldest command of the client whose turn it is.
func (q *CommandQueue) pop() *command {
	client := q.turns[0]
	c := client.commands[0]
	q.turns[0], client.commands[0] = nil, nil
	q.turns, client.commands = q.turns[1:], client.commands[1:]
	client.bytes -= c.size
	q.bytes -= c.size
	if len(client.commands) > 0 {
		q.turns = append(q.turns, client)
	} else {
		delete(q.clients, client.from)
	}
	return c
}

func (q *CommandQueue) send() {
	if q.inFlight == 0 && len(q.turns) > 0 {
		q.sendEntry()
	}
}

// commandBundle is an entry that awaits its answer.
type commandBundle struct {
	queue    *CommandQueue
	commands []*command
	size     int
	sentAt   clock.Instant
	answered atomic.Bool
}

func (q *CommandQueue) sendEntry() []*command {
	b := &commandBundle{queue: q, sentAt: q.upstream.cfg.Clock.Now()}
	var requests []*pb.Request
	for weight := 0; weight < BundleWeight && len(q.turns) > 0; {
		c := q.pop()
		b.commands, requests = append(b.commands, c), append(requests, c.request)
		weight += 1 + len(c.request.GetAcquire().GetShards()) + len(c.request.GetRelease().GetLeases()) + c.size>>10
	}
	number := q.upstream.NextNumber()
	entry := wire.CommandsEntry(q.kind, number, requests...)
	b.size = len(entry)
	q.inFlight += b.size
	q.upstream.Submit(number, entry, b)
	return b.commands
}

var awaitsCommit = wire.AppendMessage(nil, wire.AwaitsCommit)

// nextResponse splits a coded pb.Responses without decoding the responses.
func nextResponse(responses []byte) (response, rest []byte, ok bool) {
	_, _, tag := protowire.ConsumeTag(responses)
	response, n := protowire.ConsumeBytes(responses[max(tag, 0):])
	if tag < 0 || n < 0 {
		return nil, nil, false
	}
	return response, responses[tag+n:], true
}

// isPartial reports whether an entry's results leave some of its renewals to later ones.
func isPartial(b Bundle, results []byte) bool {
	var response []byte
	for _, more := b.(*commandBundle); more; {
		if response, results, more = nextResponse(results); bytes.Equal(response, awaitsCommit) {
			return true
		}
	}
	return false
}

// Answered implements Bundle. The first results free the entry's room, even if they are partial.
func (b *commandBundle) Answered(responses []byte) (err error) {
	q, u := b.queue, b.queue.upstream
	if !b.answered.Swap(true) {
		if q.renews {
			u.admission.noteAnswer(u.cfg.Clock.Now().Sub(b.sentAt))
		}
		q.mu.Lock()
		q.inFlight -= b.size
		q.next()
		q.mu.Unlock()
	}
	for _, c := range b.commands {
		response, rest, ok := nextResponse(responses)
		if responses = rest; !ok {
			err = fmt.Errorf("%w: too few responses for %d commands", wire.ErrGarbled, len(b.commands))
			response = wire.Failure(pb.Code_CODE_UNAVAILABLE, "the leader's answer was cut short")
		}
		if bytes.Equal(response, awaitsCommit) {
			continue
		} else if q.renews && u.admission.slower.Load() {
			response = putOff(response)
		}
		c.answer(response)
	}
	return err
}
