package door

import (
	"cmp"
	"context"
	"math"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/driftproof/driftproof/internal/door/bundler"
	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// To a door, a publish is an append that comes in a request. Its producer has coded it, and the servers decide it.

var (
	publishField   = (&pb.Request{}).ProtoReflect().Descriptor().Fields().ByName("publish").Number()
	publishedField = (&pb.Response{}).ProtoReflect().Descriptor().Fields().ByName("published").Number()
	creditField    = (&pb.Response{}).ProtoReflect().Descriptor().Fields().ByName("credit").Number()
)

// publishIn returns the publish that is all of a coded request, without copying it.
func publishIn(request []byte) (item []byte, ok bool) {
	field, kind, tag := protowire.ConsumeTag(request)
	if field != publishField || kind != protowire.BytesType {
		return nil, false
	}
	item, size := protowire.ConsumeBytes(request[tag:])
	return item, tag+size == len(request) && len(item) > wire.MarkSize+4
}

// Publish sends a publish that the door itself has coded, as if a client with this key had, and waits for the answer.
// After an error of CODE_UNAVAILABLE it may still be stored.
func (d *Door) Publish(ctx context.Context, key *pb.Key, item []byte) (_ wire.Status, err error) {
	var t bundler.Tagged
	_, t.Coded, _, err = wire.ParseTagged(item, &t.Append)
	if err = cmp.Or(d.mayAppend(key), err); err != nil {
		return 0, err
	}
	t.Secret = t.Secret.Bound(wire.BindingOf(key))
	answer := make(chan wire.Status, 1)
	from := &bundler.Caller{Binding: wire.BindingOf(key), OnAcks: func(acks []wire.Ack) { answer <- acks[0].Status }}
	set := d.bundler.SetOf(t.Shard)
	if refused := d.bundler.Offer(set, from, []bundler.Tagged{t}); refused != 0 {
		return refused, nil
	}
	return receivePatiently(ctx, d, answer, func() bool { return d.bundler.Moving(set) })
}

// publisher is the publishes of one connection.
type publisher struct {
	bundler.Account
	conn *conn

	mu      sync.Mutex
	calls   map[uint32]uint64 // the ids of the unanswered ones, by tag
	lastTag uint32
}

func (c *conn) onPublish(id uint64, item []byte) {
	if err := c.checkHead(item); err != nil {
		c.out.SendCall(wire.TypeReply, id, pb.Failure(err))
		return
	}
	if c.publisher == nil {
		c.publisher = &publisher{conn: c, calls: map[uint32]uint64{}}
	}
	tag := c.publisher.begin(id)
	wire.SetTag(item, tag)
	if err := c.take(&c.door.publishIntakes, c.publisher, item); err != nil {
		c.out.SendCall(wire.TypeReply, c.publisher.end(tag), pb.Failure(err))
	}
}

// checkHead refuses a publish that names no epoch, if the servers would fence it and its client would send it again for ever.
// A client of 0.6.0 that began at version 5 must get through, since it names the epoch as soon as it has looked its producer up.
func (c *conn) checkHead(item []byte) error {
	var a wire.Append
	if _, _, _, err := wire.ParseTagged(item, &a); err != nil || !a.IsSave() {
		return nil //nolint:nilerr // the intake refuses it
	}
	save, err := a.Save()
	switch head, ok := inbox.ParseHead(save.Cursor); {
	case err != nil || !ok:
	case head.Epoch != 0:
		c.earlier.notePublish(a.Shard, &head, save.Number+uint64(a.Events()))
	case head.Producer.IsStopped(0, c.door.upstream.Epochs().ForPublishes()):
		return inbox.ErrNoEpoch
	case head.Producer == c.lookedUp:
		return pb.Errorf(pb.Code_CODE_REFUSED, "from cluster version 7 on, a publish must name its epoch: rebuild this program with a client of 0.6.0 or later")
	}
	return nil
}

func (p *publisher) begin(id uint64) (tag uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastTag = (p.lastTag | wire.TripBits + 1) &^ wire.TripBits & math.MaxInt32 // it reports no trip, and the highest tag stands for a mark
	p.calls[p.lastTag] = id
	return p.lastTag
}

func (p *publisher) end(tag uint32) (id uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	defer delete(p.calls, tag)
	return p.calls[tag]
}

// publishOutlet answers publishes as the requests that they came in.
type publishOutlet struct{}

// Deliver implements bundler.Outlet.
func (publishOutlet) Deliver(answers []bundler.Answer) {
	deliver(answers, func(s bundler.Sender) *conn { return s.(*publisher).conn }, func(a *bundler.Answer, out *wire.Outbox) {
		p := a.To.(*publisher)
		var room [16]byte
		credit := a.Credit.AppendTo(room[:0])
		for _, ack := range a.Acks {
			id := p.end(ack.Tag)
			out.Stage(wire.TypeReply, func(b []byte) []byte {
				b = protowire.AppendVarint(protowire.AppendTag(wire.AppendID(b, id), publishedField, protowire.VarintType), uint64(ack.Status))
				return protowire.AppendBytes(protowire.AppendTag(b, creditField, protowire.BytesType), credit)
			})
		}
	})
}
