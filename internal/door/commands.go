package door

import (
	"fmt"
	"sync"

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
	// commandOverhead is roughly what a waiting command costs beyond its coded size.
	commandOverhead = 256
	// renewEvery is for how many answered bundles of appends renewals gather.
	renewEvery = 4
)

// commandLane packs one kind of command into entries, with one entry unanswered at a time.
type commandLane struct {
	upstream *upstream
	kind     wire.Kind

	mu      sync.Mutex
	waiting []command
	bytes   int
	flying  []command
	// gather is how many more bundles of appends may be answered before commands go. It is above
	// zero only while one of those is sure to be.
	gather int
}

type command struct {
	request *pb.Request
	reply   replyFunc
	size    int
}

func (l *commandLane) add(req *pb.Request, reply replyFunc) {
	size := proto.Size(req)
	if size > maxCommandBytes {
		reply(failure(pb.Code_CODE_INVALID, "a request is at most %d bytes, and this one has %d", maxCommandBytes, size))
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bytes > maxWaitingBytes {
		reply(failure(pb.Code_CODE_UNAVAILABLE, "too many requests are waiting for the leader"))
		return
	}
	l.waiting = append(l.waiting, command{req, reply, size + commandOverhead})
	l.bytes += size + commandOverhead
	l.send()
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
	if l.gather > 0 || len(l.flying) > 0 || len(l.waiting) == 0 {
		return
	}
	var requests []*pb.Request
	for weight := 0; weight < bundleWeight && len(requests) < len(l.waiting); {
		c := l.waiting[len(requests)]
		requests = append(requests, c.request)
		weight += 1 + len(c.request.GetAcquire().GetShards()) + len(c.request.GetRelease().GetLeases()) + c.size>>10
		l.bytes -= c.size
	}
	l.flying, l.waiting = l.waiting[:len(requests)], l.waiting[len(requests):]
	number := l.upstream.nextNumber()
	l.upstream.submit(number, wire.CommandsEntry(l.kind, number, requests...), l)
}

// answered implements bundle. It splits a coded pb.Responses without decoding the responses.
func (l *commandLane) answered(responses []byte) error {
	l.mu.Lock()
	commands := l.flying
	l.flying = nil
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
	clear(commands)
	return err
}
