package bundler

import (
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pace"
)

// Package pace decides each sender's credit. This file bounds the sum of them all, and turns back those who do not keep to theirs.

// Budget is what a queue shares out, in wire.Cost. A queue never holds much more than four times this.
const Budget = wire.MaxCredit

// budget counts what a queue has taken and not answered.
type budget struct {
	cost    int
	large   int // the part of that which is from large senders
	senders int // that have any
	tiny    int // see tinyEvents
}

// share is one sender's part in a queue, which guards it.
type share struct {
	cost int32
	// screening is the number of the screening that has its latest appends, or 0.
	screening  uint32
	turnedBack bool
	large      bool // its cost counts in budget.large
	use        pace.Use
}

// credit is the most that a sender gets. It is what is free, as in the dynamic thresholds of a switch's shared buffer, and at least an even share.
// Large senders count only each other, since a crowd with one batch each can fill the budget.
func (b *budget) credit(s *share) int {
	taken := b.cost
	if s.use.IsLarge(int(s.cost)) {
		taken = b.large
	}
	return max(Budget-taken, Budget/max(b.senders, 1))
}

// admits refuses a sender that is past a limit, such as its key's, or that has twice its credit, so that a flood is turned back and its neighbours are not. The door
// refuses rather than stop reading, because renewals come in the same way.
//
// A sender that was turned back stays so until all that the door took from it is answered. What it sent behind the
// refused append would otherwise be written to the log, only to be found out of order.
func (b *budget) admits(s *share, pastLimit bool) bool {
	s.turnedBack = pastLimit || s.turnedBack && s.cost > 0 || b.cost >= 4*Budget || b.cost >= Budget && int(s.cost) > 2*b.credit(s)
	return !s.turnedBack
}

// charge takes back a cost that is negative.
func (b *budget) charge(s *share, cost int) {
	b.count(s, -1)
	s.cost += int32(cost)
	s.large = s.cost > 0 && s.use.IsLarge(int(s.cost))
	b.count(s, +1)
}

func (b *budget) count(s *share, n int) {
	if s.cost > 0 {
		b.senders += n
	}
	if b.cost += n * int(s.cost); s.large {
		b.large += n * int(s.cost)
	}
}

// refund follows the answer to some appends.
func (b *budget) refund(r *replies) {
	b.tiny -= r.tiny
	for _, o := range r.byOutlet {
		for i := range o.spans {
			b.charge(o.spans[i].share, -o.spans[i].cost)
		}
	}
}
