package query

import (
	"cmp"
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/turns"
)

const (
	// PageBytes is about the most that a page holds, unless it is packed.
	PageBytes = 1 << 20
	// A packed page holds more, since it is about half as large on the wire, and need not fit a gRPC message.
	// Its names count for packedNameBytes each, whatever their length.
	packedPageBytes, packedNameBytes = 2 << 20, 32
	// A page that may leave its payloads behind holds more still, since each page costs round trips, and a share a commit.
	refsPageBytes = 4 << 20
	// A door that has this much unread gets no more pages until it catches up.
	doorBacklog = 16 << 20
	// sendingKiB is what copying, encrypting and writing a page cost after its turn. See journal/eased-promises.md.
	sendingKiB = 1500 * time.Nanosecond
)

// TurnsAtOnce leaves cores for appends however many reads there are.
func TurnsAtOnce(cores int) int { return max(cores/2, 1) }

// RenewTurns lets other readers go on without those that have their turns now.
func (r *Readers) RenewTurns() { r.reading.Renew() }

// flow is what gets an even share of its class's time for reading. A caller's feeds, reads and other queries
// each have their own, so that it cannot starve itself either. A consumer group has one for all its shares, or
// one that catches up would leave other readers almost nothing.
type flow struct {
	door   *wire.Outbox
	caller uint64
	kind   protowire.Number // of the response, or 0 for any but a page
	group  string           // stands in for the rest
	atDoor any              // likewise, in work of the server's own door
}

// InTurn runs work that costs processor time on a reader's behalf.
func (a Call) InTurn(kind protowire.Number, work func(context.Context) error) error {
	f := flow{door: a.door, caller: a.caller, kind: kind}
	if a.ofGroup != "" {
		if f = (flow{group: a.ofGroup}); a.class == turns.History {
			a.class = turns.LateGroups
		}
	}
	if a.admitting == nil {
		return a.reading.DoAs(a.ctx, a.class, f, work)
	}
	return a.admitting.DoAs(a.ctx, a.class, f, func(ctx context.Context) error { return a.reading.DoAs(ctx, a.class, f, work) })
}

// InDoorsTurn runs work that the server's own door does on a page for one of its readers. Encrypting and writing what that
// makes, and collecting its garbage, take three quarters as long again. See journal/eased-promises.md.
func (r *Readers) InDoorsTurn(ctx context.Context, reader any, work func() error) error {
	return r.reading.Do(ctx, flow{atDoor: reader}, func(context.Context) error {
		began := r.cfg.Clock.Now()
		defer func() { r.reading.Charge(r.cfg.Clock.Now().Sub(began) * 3 / 4) }()
		return work()
	})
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
	eventSubject = field(&pb.Event{}, "subject")
	readEvents   = field(&pb.ReadResponse{}, "events")
	feedStreams  = field(&pb.FeedResponse{}, "streams")
	streamShard  = field(&pb.StreamEvents{}, "shard")
	streamEvents = field(&pb.StreamEvents{}, "events")
	responseRead = field(&pb.Response{}, "read")
	responseFeed = field(&pb.Response{}, "feed")

	responsePacked  = field(&pb.Response{}, "packed")
	packedHeads     = field(&pb.PackedEvents{}, "heads")
	packedPayloads  = field(&pb.PackedEvents{}, "payloads")
	packedRefs      = field(&pb.PackedEvents{}, "refs")
	packedCount     = field(&pb.PackedEvents{}, "count")
	packedEarlyID   = field(&pb.PackedEvents{}, "early_id")
	packedServer    = field(&pb.PackedEvents{}, "server")
	packedHistories = field(&pb.PackedEvents{}, "histories")
)

// page is a ReadResponse or FeedResponse being coded, with room to build its parts.
type page struct {
	body, stream, name, block []byte
	more                      bool // a push would go on after it

	// While a packed page is filled, body has its heads. The payloads that are not yet compressed are in payloads, and
	// the others are fields in packed. All of them together have payloadBytes.
	payloads, packed []byte
	payloadBytes     int
	parts            [][]byte // room for packPayloads
	headsOnly        bool     // the payloads of the events that are being added will come as a block
	named            bool     // the last head is of the stream in name
}

var pages = sync.Pool{New: func() any { return new(page) }}

func newPage() *page {
	p := pages.Get().(*page)
	*p = page{body: p.body[:0], stream: p.stream[:0], name: p.name, block: p.block, payloads: p.payloads[:0], packed: p.packed[:0]}
	return p
}

// size is before compression.
func (p *page) size() int { return len(p.body) + len(p.stream) + p.payloadBytes }

// addPacked adds an event of the stream in name.
func (p *page) addPacked(e storage.Event) {
	head := wire.PageHead{Seq: e.Seq, Token: e.Token, UnixMilli: e.UnixMilli, Size: len(e.Data), SubjectLen: e.SubjectLen}
	if !p.named {
		head.Name, p.named = p.name, true
	}
	if p.body, p.payloadBytes = head.Append(p.body), p.payloadBytes+len(e.Data); !p.headsOnly {
		p.payloads = append(p.payloads, e.Data...)
	}
}

// addPayloads replaces the payloads that are not yet compressed by a block, or by a reference and an empty block.
func (p *page) addPayloads(block []byte, ref *pb.PayloadRef) {
	if p.packed, p.payloads = appendBytes(p.packed, packedPayloads, block), p.payloads[:0]; ref != nil {
		p.packed = appendBytes(p.packed, packedRefs, wire.AppendMessage(nil, ref))
	}
}

// packPayloads compresses them in parts, side by side. That is over a third of a page's work, and a feed's pages come one after another.
func (p *page) packPayloads(ctx context.Context, reading *turns.Scheduler[flow]) {
	const partBytes = 384 << 10
	payloads, parts := p.payloads, (len(p.payloads)+partBytes-1)/partBytes
	p.parts = append(p.parts, make([][]byte, max(parts-len(p.parts), 0))...)
	reading.Spread(ctx, parts, func(i int) {
		p.parts[i] = wire.Pack(p.parts[i][:0], payloads[i*partBytes:min((i+1)*partBytes, len(payloads))])
	})
	for _, block := range p.parts[:parts] {
		p.addPayloads(block, nil)
	}
}

// packHeads completes packed, which leaves the body free for the FeedResponse's other fields.
func (p *page) packHeads(events int, server uint64) {
	p.block = wire.Pack(p.block[:0], p.body)
	p.packed, p.body = appendBytes(p.packed, packedHeads, p.block), p.body[:0]
	p.packed = appendNumber(appendNumber(p.packed, packedCount, uint64(events)), packedServer, server)
}

func (p *page) setHistories(starts []*pb.HistoryStart) {
	for _, start := range starts {
		p.packed = appendBytes(p.packed, packedHistories, wire.AppendMessage(nil, start))
	}
}

func (p *page) setEarlyID(id uint64) {
	p.packed = protowire.AppendFixed64(protowire.AppendTag(p.packed, packedEarlyID, protowire.Fixed64Type), id)
}

func appendBytes(b []byte, n protowire.Number, v []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(b, n, protowire.BytesType), v)
}

func appendNumber(b []byte, n protowire.Number, v uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(b, n, protowire.VarintType), v)
}

// appendEvent appends a pb.Event as field n.
func appendEvent(b []byte, n protowire.Number, e storage.Event) []byte {
	var room [128]byte
	head := appendNumber(room[:0], eventSeq, uint64(e.Seq))
	head = appendNumber(head, eventToken, uint64(e.Token))
	head = appendNumber(head, eventTime, uint64(e.UnixMilli))
	if e.SubjectLen > 0 {
		head = appendBytes(head, eventSubject, e.Subject())
	}
	payload := e.Payload()
	head = protowire.AppendVarint(protowire.AppendTag(head, eventData, protowire.BytesType), uint64(len(payload)))
	b = protowire.AppendVarint(protowire.AppendTag(b, n, protowire.BytesType), uint64(len(head)+len(payload)))
	return append(append(b, head...), payload...)
}

// withRoom runs work in a turn, once the door has room for what it sends. A large answer exists only during such work.
func (a Call) withRoom(kind protowire.Number, work func(context.Context) error) (err error) {
	for full := true; full && err == nil; {
		a.door.WaitBelow(doorBacklog)
		err = a.InTurn(kind, func(ctx context.Context) error {
			if full = a.door.Queued() >= doorBacklog; full {
				return nil
			}
			return work(ctx)
		})
	}
	return err
}

// sendPage has fill code a page, and if that is ready sends it as field n of a pb.Response.
func (a Call) sendPage(id uint64, n protowire.Number, fill func(context.Context, *page) (ready bool, _ error)) (sent bool, err error) {
	err = a.withRoom(n, func(ctx context.Context) error {
		p := newPage()
		defer pages.Put(p)
		ready, err := fill(ctx, p)
		err = cmp.Or(err, ctx.Err()) // a withdrawal ends a wait too, and must not pass for its end
		if sent = ready && err == nil; sent {
			a.usages.count(a.key, p.size())
			a.reading.Charge(time.Duration((len(p.body)+len(p.packed))>>10) * sendingKiB)
			a.door.Send(wire.TypeReply, func(b []byte) []byte {
				b = a.push.stamp(wire.AppendID(b, id), max(p.size(), len(p.packed)), p.more)
				if b = appendBytes(b, n, p.body); len(p.packed) > 0 {
					b = appendBytes(b, responsePacked, p.packed)
				}
				return b
			})
		}
		return err
	})
	return sent, err
}
