package bundler

import "github.com/driftproof/driftproof/internal/net/wire"

const (
	// EventCost is what an event costs the servers, in bytes of payload, however small it is.
	EventCost = 32
	// callCost is roughly what a waiting call costs beyond its appends.
	callCost = 256
)

// Tagged is an append as its client sent it.
type Tagged struct {
	wire.Append
	// Tag comes back in its ack.
	Tag uint32
	// Coded has its events.
	Coded []byte
}

func (t *Tagged) ack() wire.Ack {
	return wire.Ack{Tag: t.Tag, Shard: t.Shard, Token: t.Token, Seq: t.Seq}
}

// cost is what a coded batch counts toward the door's bounds.
func (t *Tagged) cost() int {
	return wire.AckSize + len(t.Cursor) + len(t.Coded) + t.Events()*EventCost
}

// Sender is where appends come from: a connection of the binary protocol, or calls over HTTP.
type Sender struct {
	out    *wire.Outbox                           // a connection's
	answer func(acks []wire.Ack, statuses []byte) // set if out is not
	// inRounds says that SendDue follows, once all that has arrived on any connection is read.
	inRounds bool

	// Guarded by queue.mu.
	bytes      int // unanswered
	turnedBack bool
	credit     int // as last told
	used       use
}

func (s *Sender) acknowledge(acks []wire.Ack, statuses []byte) {
	if s.out == nil {
		s.answer(acks, statuses)
		return
	}
	s.out.StageMore(wire.TypeAcks, func(out []byte) []byte {
		for i, ack := range acks {
			if ack.Status = wire.Status(statuses[i]); ack.Status == wire.Repeated {
				ack.Status = wire.Stored // a Go client never changes a batch, so its repeats need no comparing
			}
			out = ack.AppendTo(out)
		}
		return out
	})
}

// NewSender returns a sender whose answers go to a function, which must not block. It is given some of
// the appends and as many statuses at least. A sender's unanswered appends must all be for one set.
func NewSender(answer func(acks []wire.Ack, statuses []byte)) *Sender { return &Sender{answer: answer} }

// Offer takes one call's appends for a set, or returns the status that refuses them all.
func (s *Bundler) Offer(set wire.SetID, from *Sender, appends []Tagged) wire.Status {
	size := callCost
	for i := range appends {
		size += appends[i].cost()
	}
	return s.queues()[set].offer(from, appends, size)
}
