package producer

import (
	"slices"

	"github.com/driftproof/driftproof/internal/client/holder"
	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A producer uses its memory again, since the collection of its garbage would double the slowest waits. See journal/inboxes.md.

// spares are buffers that come to maxSpareBytes at most.
type spares struct {
	buffers [][]byte
	bytes   int
}

const maxSpareBytes, spareOverhead = 128 << 10, 24

// take returns an empty buffer, which may be nil.
func (s *spares) take() (b []byte) {
	if n := len(s.buffers) - 1; n >= 0 {
		b, s.buffers[n], s.buffers = s.buffers[n], nil, s.buffers[:n]
		s.bytes -= cap(b) + spareOverhead
	}
	return b
}

func (s *spares) give(b []byte) {
	if size := cap(b) + spareOverhead; s.bytes+size <= maxSpareBytes {
		s.buffers, s.bytes = append(s.buffers, b[:0]), s.bytes+size
	}
}

// backlog has copies of events, the oldest first.
type backlog struct {
	messages []wire.Message
	dropped  int // from their front
	spares   spares
}

func (b *backlog) all() []wire.Message { return b.messages[b.dropped:] }

func (b *backlog) add(m wire.Message) {
	m.Data = append(b.spares.take(), m.Data...)
	b.messages = append(b.messages, m)
}

func (b *backlog) drop(count int) {
	for i, m := range b.all()[:count] {
		b.spares.give(m.Data)
		b.messages[b.dropped+i] = wire.Message{}
	}
	const keptRoom = 1024
	if b.dropped += count; b.dropped == len(b.messages) && cap(b.messages) > keptRoom {
		b.messages, b.dropped = nil, 0
	} else if b.dropped >= len(b.all()) {
		b.messages, b.dropped = slices.Delete(b.messages, 0, b.dropped), 0
	}
}

// call is a publish that is on its way.
type call struct {
	*holder.Call
	end    inbox.Mark
	weight int

	request pb.Request
	body    pb.Request_Publish
	done    func(*pb.Response, error)
}

func (p *Producer) newCall() *call {
	if n := len(p.idle) - 1; n >= 0 {
		c := p.idle[n]
		p.idle = p.idle[:n]
		return c
	}
	c := new(call)
	c.request.Body, c.done = &c.body, func(r *pb.Response, err error) { p.answered(c.end, r, err) }
	return c
}

// endCall has the host let go of the call, which is then free for another publish.
func (p *Producer) endCall(c *call) {
	p.host.Cancel(c.Call)
	p.coded.give(c.body.Publish)
	c.Call, c.body.Publish, p.idle = nil, nil, append(p.idle, c)
}
