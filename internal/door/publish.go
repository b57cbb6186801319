package door

import (
	"context"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/driftproof/driftproof/internal/door/bundler"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// To a door, a publish is an append that comes in a request. Its producer has coded it, and the servers decide it.

var (
	publishField   = (&pb.Request{}).ProtoReflect().Descriptor().Fields().ByName("publish").Number()
	publishedField = (&pb.Response{}).ProtoReflect().Descriptor().Fields().ByName("published").Number()
)

// publishIn returns the publish that is all of a coded request, without copying it.
func publishIn(request []byte) (item []byte, ok bool) {
	field, kind, tag := protowire.ConsumeTag(request)
	if field != publishField || kind != protowire.BytesType {
		return nil, false
	}
	item, size := protowire.ConsumeBytes(request[tag:])
	return item, tag+size == len(request)
}

// offerPublish returns 0 if the sender will get an answer with the tag.
func (d *Door) offerPublish(key *pb.Key, from *bundler.Caller, tag uint32, item []byte) (refused wire.Status, err error) {
	if err := d.mayAppend(key); err != nil {
		return 0, err
	} else if wire.AllowSubjects(d.version()) != nil {
		return wire.Busy, nil // the producer has found an inbox, so this door is about to hear of the version
	}
	t := bundler.Tagged{Tag: tag}
	if _, t.Coded, item, err = wire.ParseTagged(item, &t.Append); err == nil {
		err = t.CheckEvents(t.Coded)
	}
	if err != nil {
		return 0, pb.Errorf(pb.Code_CODE_INVALID, "%v", err)
	} else if len(item) > 0 {
		return 0, pb.Errorf(pb.Code_CODE_INVALID, "a request holds only one publish")
	}
	t.Secret = wire.Secret(0).Bound(wire.BindingOf(key))
	return d.bundler.Offer(d.bundler.SetOf(t.Shard), from, []bundler.Tagged{t}), nil
}

// Publish sends a coded publish as if a client with this key had, and waits for the answer. After an
// error of CODE_UNAVAILABLE it may still be stored.
func (d *Door) Publish(ctx context.Context, key *pb.Key, item []byte) (wire.Status, error) {
	answer := make(chan wire.Status, 1)
	from := &bundler.Caller{OnAcks: func(acks []wire.Ack) { answer <- acks[0].Status }}
	if refused, err := d.offerPublish(key, from, 0, item); refused != 0 || err != nil {
		return refused, err
	}
	return receive(ctx, d, answer)
}

// publisher is the publishes of one connection.
type publisher struct {
	sender *bundler.Caller
	out    *wire.Outbox

	mu      sync.Mutex
	calls   map[uint32]uint64 // the ids of the unanswered ones, by tag
	lastTag uint32
}

func (c *conn) onPublish(id uint64, item []byte) {
	if c.publisher == nil {
		c.publisher = &publisher{out: c.out, calls: map[uint32]uint64{}}
		c.publisher.sender = &bundler.Caller{OnAcks: c.publisher.acknowledge}
	}
	c.load.taken.Add(uint64(len(item)))
	p := c.publisher
	tag := p.begin(id)
	if refused, err := c.door.offerPublish(c.key, p.sender, tag, item); err != nil {
		c.out.SendCall(wire.TypeReply, p.end(tag), pb.Failure(err))
	} else if refused != 0 {
		p.answer(tag, refused)
	}
}

func (p *publisher) begin(id uint64) (tag uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastTag++
	p.calls[p.lastTag] = id
	return p.lastTag
}

func (p *publisher) end(tag uint32) (id uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	defer delete(p.calls, tag)
	return p.calls[tag]
}

func (p *publisher) acknowledge(acks []wire.Ack) {
	for _, ack := range acks {
		p.answer(ack.Tag, ack.Status)
	}
}

func (p *publisher) answer(tag uint32, status wire.Status) {
	id := p.end(tag)
	p.out.Send(wire.TypeReply, func(b []byte) []byte {
		return protowire.AppendVarint(protowire.AppendTag(wire.AppendID(b, id), publishedField, protowire.VarintType), uint64(status))
	})
}
