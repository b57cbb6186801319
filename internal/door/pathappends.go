package door

import (
	"math/bits"
	"sync"

	"github.com/driftproof/driftproof/internal/door/bundler"
	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/prefetch"
)

const (
	// mostAllowed bounds the bytes that a client can save up for the door to send, and then direct at another address.
	mostAllowed = 8 << 10
	// mostAcks fit in a reply, beside its other frames.
	mostAcks = (datagram.MaxFrames - 64) / wire.AckSize
)

// take handles a packet that claims to be a request on the path. It reports whether that was true, and if so whether the client had been quiet.
func (r *datagramReader) take(p *path, packet *socket.Packet, now clock.Instant, beat int64) (valid, quiet bool) {
	d, size := r.door, len(packet.Data)
	p.mu.Lock()
	defer p.mu.Unlock()
	a, valid := p.OpenAppends(packet.Data)
	if !valid || d.upstream.Barred(p.keyID) {
		return false, false // a client with a revoked key turns to its connection, and is told there
	}
	if a.Newest {
		p.peer = packet.Peer
	}
	p.usedAt, p.allowed = beat, min(p.allowed+int32(size), mostAllowed)
	if !d.holdBack(p, a, now) {
		r.pass(p, a)
	}
	return true, socket.WasQuiet(&p.heardAt, now)
}

// pass takes in a request's appends, or answers it if it is a probe. It needs the path's lock.
func (r *datagramReader) pass(p *path, a datagram.Arrival) {
	p.passed = max(p.passed, a.Number)
	if len(a.Appends) == 0 || r.intake.Add(p, a.Appends, p.permit.Binding) != nil {
		r.replies.add(r.door, p, nil)
	} else {
		p.hold(a.Slots)
	}
}

func (p *path) hold(slots wire.WindowSlots) {
	for p.held |= slots; slots != 0; slots &= slots - 1 {
		p.copies[bits.TrailingZeros32(uint32(slots))]++
	}
}

// release can come more often than hold, since a request may have two appends in one slot. That costs another copy at most.
func (p *path) release(slot wire.WindowSlot) {
	if p.copies[slot] = max(p.copies[slot], 1) - 1; p.copies[slot] == 0 {
		p.held &^= slot.Bit()
	}
}

// pathOutlet takes the answers to appends that came on paths.
type pathOutlet struct{ door *Door }

// Deliver implements bundler.Outlet.
func (o pathOutlet) Deliver(answers []bundler.Answer) {
	var r replies
	for i := range answers {
		prefetch.Of(answers[i].To.(*path)).Fetch()
	}
	for i, a := range answers {
		answers[min(i+1, len(answers)-1)].To.(*path).Prefetch()
		p := a.To.(*path)
		p.mu.Lock()
		for acks := a.Acks; len(acks) > 0; acks = acks[len(a.Acks):] {
			a.Acks = acks[:min(len(acks), mostAcks)]
			r.add(o.door, p, &a)
		}
		p.mu.Unlock()
	}
	r.send(o.door)
}

// replies gathers datagrams to be sent together.
type replies struct{ *replyBatch }

type replyBatch struct {
	packets []socket.Packet
	data    []byte
}

// replyShare is how many datagrams one goroutine sends. Each takes some 3 µs.
const replyShare = 64

var replyBatches = sync.Pool{New: func() any { return &replyBatch{data: make([]byte, 0, replyShare*datagram.MaxSize)} }}

// add seals a reply, with an answer unless that is nil. It needs the path's lock.
func (r *replies) add(d *Door, p *path, a *bundler.Answer) {
	if r.replyBatch != nil && len(r.packets) == replyShare {
		go replies{r.replyBatch}.send(d)
		r.replyBatch = nil
	}
	if r.replyBatch == nil {
		r.replyBatch = replyBatches.Get().(*replyBatch)
	}
	packet := datagram.BeginReply(r.data[len(r.data):])
	if a != nil {
		packet = datagram.AppendFrame(packet, wire.TypeCredit, a.Credit.AppendTo)
		if a.Held > 0 {
			packet = datagram.AppendFrame(packet, wire.TypeHeld, func(b []byte) []byte { return wire.AppendHeld(b, a.Held) })
		}
		packet = datagram.AppendFrame(packet, wire.TypeAcks, a.AppendAcks)
		for i := range a.Acks {
			p.release(wire.WindowSlotOf(a.Acks[i].Tag))
		}
	}
	if packet = p.SealReply(packet, p.passed, p.held); len(packet) <= int(p.allowed) {
		p.allowed -= int32(len(packet))
		r.packets, r.data = append(r.packets, socket.Packet{Data: packet, Peer: p.peer}), r.data[:len(r.data)+len(packet)]
	}
}

func (r replies) send(d *Door) {
	if b := r.replyBatch; b != nil {
		d.sendDatagrams(b.packets)
		b.packets, b.data = b.packets[:0], b.data[:0]
		replyBatches.Put(b)
	}
}
