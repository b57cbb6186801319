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
	opened, valid := p.OpenAppends(packet.Data)
	if !valid || d.upstream.Barred(p.keyID) {
		p.mu.Unlock()
		return false, false // a client with a revoked key turns to a connection, and is told there
	}
	if opened.Newest {
		p.peer = packet.Peer
	}
	p.usedAt, p.allowed = beat, min(p.allowed+int32(size), mostAllowed)
	calls, probes := opened.Calls(r.calls[:0])
	a := arrival{Arrival: opened, isProbe: len(opened.Appends) == 0 && len(calls) == 0}
	if probes { // the door's other locks come before a path's
		p.mu.Unlock()
		a.health = d.health()
		p.mu.Lock()
	}
	if !d.holdBack(p, a, now) {
		r.pass(p, a)
	}
	quiet = socket.WasQuiet(&p.heardAt, now)
	p.mu.Unlock()

	for _, call := range calls {
		d.takeCall(p, call)
	}
	clear(calls)
	r.calls = calls
	return true, quiet
}

// arrival is a request whose calls have been passed on.
type arrival struct {
	datagram.Arrival
	isProbe bool
	health  *wire.Probed // for a probe that asks
}

func (d *Door) health() *wire.Probed {
	hasLeader, late := d.touch()
	return &wire.Probed{HasLeader: hasLeader, LeaderIsLate: late, Receiving: d.upstream.Carrying()}
}

// pass takes in a request's appends, or answers it if it is a probe. It needs the path's lock.
func (r *datagramReader) pass(p *path, a arrival) {
	if p.passed = max(p.passed, a.Number); a.IsPiece() {
		r.door.paths.joining.join(p, &a.Arrival)
	}
	if a.isProbe || len(a.Appends) > 0 && r.intake.Add(p, a.Appends, p.permit.Binding) != nil {
		packet := r.replies.begin(r.door)
		if a.health != nil {
			packet = datagram.AppendFrame(packet, wire.TypeProbed, a.health.AppendTo)
		}
		r.replies.end(p, p.SealReply(packet, p.passed, p.held))
	} else if len(a.Appends) > 0 {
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

// Deliver implements bundler.Outlet. Its caller reads the leader's results, and later ones would queue behind a large
// bundle's answers. So it leaves those to other goroutines, in equal shares. See journal/one-rule-for-rounds.md.
func (o pathOutlet) Deliver(answers []bundler.Answer) {
	if len(answers) <= replyShare {
		o.send(answers)
		return
	}
	for shares := (len(answers) + replyShare - 1) / replyShare; shares > 0; shares-- {
		share, n := answerShares.Get().(*answerShare), len(answers)/shares
		share.fill(answers[:n])
		answers = answers[n:]
		go func() {
			o.send(share.answers)
			clear(share.answers)
			answerShares.Put(share)
		}()
	}
}

// answerShare is a copy of some answers, which outlives Deliver.
type answerShare struct {
	answers []bundler.Answer
	acks    []wire.Ack
}

var answerShares = sync.Pool{New: func() any { return new(answerShare) }}

func (s *answerShare) fill(answers []bundler.Answer) {
	s.answers, s.acks = append(s.answers[:0], answers...), s.acks[:0]
	for i, a := range answers {
		s.acks = append(s.acks, a.Acks...)
		s.answers[i].Acks = s.acks[len(s.acks)-len(a.Acks):]
	}
}

func (o pathOutlet) send(answers []bundler.Answer) {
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

// add seals a reply with an answer. It needs the path's lock.
func (r *replies) add(d *Door, p *path, a *bundler.Answer) {
	packet := datagram.AppendFrame(r.begin(d), wire.TypeCredit, a.Credit.AppendTo)
	if a.Held > 0 {
		packet = datagram.AppendFrame(packet, wire.TypeHeld, func(b []byte) []byte { return wire.AppendHeld(b, a.Held) })
	}
	packet = datagram.AppendFrame(packet, wire.TypeAcks, a.AppendAcks)
	for i := range a.Acks {
		p.release(wire.WindowSlotOf(a.Acks[i].Tag))
	}
	r.end(p, p.SealReply(packet, p.passed, p.held))
}

// begin returns the start of the next reply.
func (r *replies) begin(d *Door) []byte {
	if r.replyBatch != nil && len(r.packets) == replyShare {
		go replies{r.replyBatch}.send(d)
		r.replyBatch = nil
	}
	if r.replyBatch == nil {
		r.replyBatch = replyBatches.Get().(*replyBatch)
	}
	return datagram.BeginReply(r.data[len(r.data):])
}

// end keeps a sealed reply, if the client has sent enough for it. It needs the path's lock.
func (r *replies) end(p *path, packet []byte) {
	if len(packet) <= int(p.allowed) {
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
