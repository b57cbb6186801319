package bundler

import (
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pace"
)

// Package pace decides each sender's credit. This file bounds the sum of them all, and turns back those who do not keep to theirs.

// Budget is what a queue shares out, in wire.Cost. It must cover what a crowd has unanswered when answers take a second,
// or a hot shard among them gets nothing. A queue never holds much more than four times this.
const Budget = wire.MaxCredit

// budget counts what a queue has taken and not answered.
type budget struct {
	cost    int
	senders int // that have any
	tiny    int // see tinyEvents
}

// share is one sender's part in a queue, which guards it.
type share struct {
	cost int32
	// screening is the number of the screening that has its latest appends, or 0.
	screening  uint32
	turnedBack bool
	use        pace.Use
}

// credit is the most that a sender gets. It is what is free, as in the dynamic thresholds of a switch's shared buffer, and at least an even share.
func (b *budget) credit() int { return max(Budget-b.cost, Budget/max(b.senders, 1)) }

// admits refuses a sender that is past a limit, such as its key's, or that has twice its credit, so that a flood is turned back and its neighbours are not. The door
// refuses rather than stop reading, because renewals come in the same way.
//
// A sender that was turned back stays so until all that the door took from it is answered. What it sent behind the
// refused append would otherwise be written to the log, only to be found out of order.
func (b *budget) admits(s *share, pastLimit bool) bool {
	s.turnedBack = pastLimit || s.turnedBack && s.cost > 0 || b.cost >= 4*Budget || b.cost >= Budget && int(s.cost) > 2*b.credit()
	return !s.turnedBack
}

func (b *budget) charge(s *share, cost int) {
	if s.cost == 0 {
		b.senders++
	}
	s.cost, b.cost = s.cost+int32(cost), b.cost+cost
}

// refund follows the answer to some appends.
func (b *budget) refund(r *replies) {
	b.tiny -= r.tiny
	for _, o := range r.byOutlet {
		for i := range o.spans {
			s := &o.spans[i]
			if s.share.cost, b.cost = s.share.cost-int32(s.cost), b.cost-s.cost; s.share.cost == 0 {
				b.senders--
			}
		}
	}
}
