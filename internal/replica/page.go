package replica

import (
	"cmp"
	"context"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	pageBytes = 1 << 20
	// A door that has this much unread gets no more pages until it catches up.
	doorBacklog = 16 << 20
)

// readSlots leaves cores for appends however many reads there are.
func readSlots(cores int) int { return max(cores/2, 1) }

// flow is what gets an even share of the time for reading. A caller's feeds, reads and other queries
// each have their own, so that it cannot starve itself either.
type flow struct {
	door   *wire.Outbox
	caller uint64
	kind   protowire.Number // of the response, or 0 for any but a page
}

// inTurn runs work that costs processor time on a reader's behalf.
func (a asked) inTurn(kind protowire.Number, work func(context.Context) error) error {
	f := flow{a.door, a.caller, kind}
	if a.admitting == nil {
		return a.reading.Do(a.ctx, f, work)
	}
	return a.admitting.Do(a.ctx, f, func(ctx context.Context) error { return a.reading.Do(ctx, f, work) })
}

func field(m proto.Message, name protoreflect.Name) protowire.Number {
	return m.ProtoReflect().Descriptor().Fields().ByName(name).Number()
}

// Pages of events are coded by hand, since building messages would allocate for each event.
var (
	eventSeq     = field(&pb.Event{}, "seq")
	eventToken   = field(&pb.Event{}, "token")
	eventTime    = field(&pb.Event{}, "time_unix_ms")
	eventData    = field(&pb.Event{}, "data")
	readEvents   = field(&pb.ReadResponse{}, "events")
	feedStreams  = field(&pb.FeedResponse{}, "streams")
	streamShard  = field(&pb.StreamEvents{}, "shard")
	streamEvents = field(&pb.StreamEvents{}, "events")
	responseRead = field(&pb.Response{}, "read")
	responseFeed = field(&pb.Response{}, "feed")
)

// page is a ReadResponse or FeedResponse being coded, with room to build its parts.
type page struct{ body, stream, name []byte }

var pages = sync.Pool{New: func() any { return new(page) }}

func newPage() *page {
	p := pages.Get().(*page)
	p.body, p.stream = p.body[:0], p.stream[:0]
	return p
}

func appendBytes(b []byte, n protowire.Number, v []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(b, n, protowire.BytesType), v)
}

func appendNumber(b []byte, n protowire.Number, v uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(b, n, protowire.VarintType), v)
}

// appendEvent appends a pb.Event as field n.
func appendEvent(b []byte, n protowire.Number, e storage.Event) []byte {
	var room [48]byte
	head := appendNumber(room[:0], eventSeq, uint64(e.Seq))
	head = appendNumber(head, eventToken, uint64(e.Token))
	head = appendNumber(head, eventTime, uint64(e.UnixMilli))
	head = protowire.AppendVarint(protowire.AppendTag(head, eventData, protowire.BytesType), uint64(len(e.Data)))
	b = protowire.AppendVarint(protowire.AppendTag(b, n, protowire.BytesType), uint64(len(head)+len(e.Data)))
	return append(append(b, head...), e.Data...)
}

// sendPage has fill code a page in a turn, and if that is ready sends it as field n of a pb.Response.
// A page exists only during a turn, and only when the door has room for it.
func (a asked) sendPage(id uint64, n protowire.Number, fill func(context.Context, *page) (ready bool, _ error)) (sent bool, err error) {
	for full := true; full && err == nil; {
		a.door.WaitBelow(doorBacklog)
		err = a.inTurn(n, func(ctx context.Context) error {
			if full = a.door.Queued() >= doorBacklog; full {
				return nil
			}
			p := newPage()
			defer pages.Put(p)
			ready, err := fill(ctx, p)
			err = cmp.Or(err, ctx.Err()) // a withdrawal ends a wait too, and must not pass for its end
			if sent = ready && err == nil; sent {
				a.door.Send(wire.TypeReply, func(b []byte) []byte { return appendBytes(wire.AppendID(b, id), n, p.body) })
			}
			return err
		})
	}
	return sent, err
}

// occupy waits for one of the slots. Call the result to give it back.
func occupy(ctx context.Context, slots chan struct{}) (func(), error) {
	select {
	case slots <- struct{}{}:
		return func() { <-slots }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
