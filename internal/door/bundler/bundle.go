package bundler

import (
	"bytes"
	"fmt"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

type bundle struct {
	opened  clock.Instant // when its first append arrived
	builder wire.BundleBuilder
	replies replies
	// clearFor is the erasure whose events the bundle is known to lack.
	clearFor erasure
	packed   bool

	// These are set by the goroutine that packs it.
	queue  *queue
	number uint64
	size   int
	stored []byte // for the set's nodes
	heads  wire.Heads
	entry  []byte // for the leader
	// sent is when it left the door, and submitted when it went on to the leader.
	sent, submitted clock.Instant
}

// Answered implements upstream.Bundle.
func (b *bundle) Answered(statuses []byte) error {
	if len(statuses) != len(b.replies.acks) {
		defer b.turnBack()
		return fmt.Errorf("%w: %d results for %d appends", wire.ErrGarbled, len(statuses), len(b.replies.acks))
	}
	b.queue.noteAnswer(b, statuses)
	b.queue.answer(b, statuses)
	return nil
}

// turnBack has the clients send the bundle's appends again.
func (b *bundle) turnBack() {
	b.queue.answer(b, bytes.Repeat([]byte{byte(wire.Busy)}, len(b.replies.acks)))
}
