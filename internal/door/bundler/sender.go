package bundler

import (
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sets"
)

// Tagged is an append as its client sent it.
type Tagged struct {
	wire.Append
	// Tag comes back in its ack.
	Tag  uint32
	Mark wire.ErasureMark
	// Coded has its events.
	Coded []byte
}

// cost counts each head as large as an ack, which it is on average.
func (t *Tagged) cost() int { return wire.Cost(wire.AckSize+len(t.Cursor)+len(t.Coded), t.Events()) }

// Sender is whatever embeds an Account. The bundler refers to one only while it has appends unanswered.
type Sender interface{ shareIn(set wire.SetID) *share }

// Account is what a sender has unanswered in each set. The zero value is ready, and any goroutine may use it.
type Account struct {
	// The first sets lie in the sender's own memory, which its transport has just fetched.
	near [nearSets]share
	far  atomic.Pointer[[sets.Max - nearSets]share]
}

const nearSets = 3

func (a *Account) shareIn(set wire.SetID) *share {
	if set < nearSets {
		return &a.near[set]
	}
	if a.far.Load() == nil {
		a.far.CompareAndSwap(nil, new([sets.Max - nearSets]share))
	}
	return &a.far.Load()[set-nearSets]
}

// Outlet is a transport's way back to its senders. Its values are compared, and a door should have only a few.
type Outlet interface {
	// Deliver takes all of a bundle's answers for this outlet, which are valid during the call. It must not block, and calls may overlap.
	Deliver(answers []Answer)
}

// Answer is for some appends of one sender to one set. It is complete by itself, so it may be lost, repeated or overtaken.
type Answer struct {
	To     Sender
	Acks   []wire.Ack
	Credit wire.Credit
	// Held is for how long the door had the appends, or 0 if the client is not to be told.
	Held time.Duration
}

// AppendAcks appends the items of an Acks frame.
func (a *Answer) AppendAcks(b []byte) []byte {
	for _, ack := range a.Acks {
		if ack.Status == wire.Repeated {
			ack.Status = wire.Stored // a Go client never changes a batch, so its repeats need no comparing
		}
		b = ack.AppendTo(b)
	}
	return b
}

// Caller is a sender within the door's process, such as a call over HTTP.
type Caller struct {
	Account
	// Binding is that of its key.
	Binding wire.Binding
	// OnAcks must not block.
	OnAcks func([]wire.Ack)
}

type callers struct{}

func (callers) Deliver(answers []Answer) {
	for i := range answers {
		answers[i].To.(*Caller).OnAcks(answers[i].Acks)
	}
}

// callCost is roughly what a waiting call costs beyond its appends.
const callCost = 256

// Offer takes one call's appends for a set, or returns the status that refuses them all.
func (s *Bundler) Offer(set wire.SetID, from *Caller, appends []Tagged) wire.Status {
	if len(appends) == 0 {
		return 0
	}
	offers := []offer{{origin: origin{from, callers{}, from.shareIn(set), s.meters.of(from.Binding), 0}, end: len(appends), overhead: callCost}}
	s.queues()[set].take(offers, appends, true)
	return offers[0].refused
}

// Holds reports whether any of a sender's appends await their answer.
func (s *Bundler) Holds(from Sender) bool {
	for _, q := range s.queues() {
		if q.holds(from) {
			return true
		}
	}
	return false
}
