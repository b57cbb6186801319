package bundler

import (
	"fmt"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

type bundle struct {
	queue   *queue
	opened  clock.Instant // when its first append arrived
	builder wire.BundleBuilder
	acks    []wire.Ack
	spans   []span
	// taken says that a goroutine packs it, and packed that it has finished. They need the queue's lock.
	taken, packed bool

	// These are set once it is packed.
	number uint64
	size   int
	stored []byte // for the set's nodes
	heads  wire.Heads
	entry  []byte // for the leader

	// clearFor is the erasure whose events the bundle is known to lack, and asking says that a server is being asked about that.
	// Once it is packed they need the pipeline's lock.
	clearFor uint64
	asking   bool
	// screened is nil, or has the status of each append that was taken out, and 0 for the others.
	screened []byte
}

// span is a stretch of a bundle's appends that came from one sender.
type span struct {
	from         *Sender
	count, bytes int
	tiny         int
	credit       int // to be told, or 0
}

// Answered implements upstream.Bundle.
func (b *bundle) Answered(statuses []byte) error {
	q := b.queue
	q.noteAnswer(b, statuses)
	now := q.clock.Now()
	q.bundler.waits.Observe(now.Sub(b.opened), len(b.acks))
	q.mu.Lock()
	q.inFlight, q.inFlightBytes = q.inFlight-1, q.inFlightBytes-b.size
	for i, s := range b.spans {
		b.spans[i].credit = q.creditFor(s.from, s.bytes, now)
		s.from.bytes -= s.bytes
		q.bytes -= s.bytes
		q.tiny -= s.tiny
		if s.bytes > 0 && s.from.bytes == 0 {
			q.senders--
		}
	}
	if q.claim() {
		go q.packAll()
	}
	q.mu.Unlock()

	defer b.recycle()
	if statuses = withScreened(b.screened, statuses); len(statuses) != len(b.acks) {
		return fmt.Errorf("%w: %d results for %d appends", wire.ErrGarbled, len(statuses), len(b.acks))
	}
	acks, crowded := b.acks, q.bundler.connections.Load() >= crowd
	held := func(out []byte) []byte { return wire.AppendHeld(out, now.Sub(b.opened)) }
	for _, s := range b.spans {
		q.tellCredit(s)
		if crowded && s.from.out != nil {
			s.from.out.Stage(wire.TypeHeld, held)
		}
		s.from.acknowledge(acks[:s.count], statuses)
		acks, statuses = acks[s.count:], statuses[s.count:]
	}
	b.flushAcks()
	return nil
}

// A door with so many connections tells them how long it held their appends, which lets them pace their packets.
// Fewer clients cannot overload it with one packet each, and pacing would only delay them.
const crowd = 256

// flushShare is how many connections one goroutine writes acks to. Each write takes some 10 µs.
const flushShare = 12

func (b *bundle) flushAcks() {
	spans := b.spans
	for ; len(spans) > flushShare; spans = spans[flushShare:] {
		go flush([flushShare]span(spans))
	}
	var rest [flushShare]span
	copy(rest[:], spans)
	flush(rest)
}

func flush(spans [flushShare]span) {
	for _, s := range spans {
		if s.from != nil && s.from.out != nil {
			s.from.out.Flush()
		}
	}
}

func (b *bundle) recycle() {
	clear(b.spans)
	b.acks, b.spans = b.acks[:0], b.spans[:0]
	b.queue.mu.Lock()
	defer b.queue.mu.Unlock()
	b.queue.free = append(b.queue.free, b)
}
