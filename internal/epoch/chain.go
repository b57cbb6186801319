// Package epoch names the histories of a cluster. Within an epoch the log never goes back. A recovery that cannot prove
// that it has every commit begins a new one, in which the indexes after the fork are used again. So whatever refers to the
// log names its epoch too, and Chain.Keeps judges it. See journal/epochs.md.
package epoch

import (
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/pb"
)

// MaxChain bounds the epochs that are remembered. What names an earlier one counts as lost.
const MaxChain = 64

// Chain is an epoch and its ancestors, oldest first. The id 0 stands for the log before the first, and is an ancestor of all.
// Neither a chain nor its messages are changed in place.
type Chain []*pb.Epoch

// Last returns the present epoch, or nil.
func (c Chain) Last() *pb.Epoch {
	if len(c) == 0 {
		return nil
	}
	return c[len(c)-1]
}

// ID returns that of the present epoch, or 0.
func (c Chain) ID() uint64 { return c.Last().GetId() }

// Since returns the epochs that came after one. It reports false if that is neither the present one nor an ancestor.
func (c Chain) Since(id uint64) (later Chain, known bool) {
	i := slices.IndexFunc(c, func(e *pb.Epoch) bool { return e.GetId() == id })
	if i < 0 && id != 0 {
		return nil, false
	}
	return c[i+1:], true
}

// Has reports whether an epoch is the present one or an ancestor.
func (c Chain) Has(id uint64) bool {
	_, known := c.Since(id)
	return known
}

// End returns the last index of an epoch that this history keeps. The present epoch has no end.
func (c Chain) End(id uint64) (index uint64, known bool) {
	later, known := c.Since(id)
	if !known {
		return 0, false
	}
	index = math.MaxUint64
	for _, e := range later {
		index = min(index, e.GetFork())
	}
	return index, true
}

// Keeps reports whether what was seen at an index of an epoch is of this history.
func (c Chain) Keeps(id, index uint64) bool {
	end, known := c.End(id)
	return known && index <= end
}

// UnmarkedEnd returns the last index that a read with no mark may resume after. It reports false if there is no such bound.
func (c Chain) UnmarkedEnd() (index uint64, bounded bool) {
	index = math.MaxUint64
	for i, e := range c {
		if IsRecovery(e) {
			index, bounded = min(index, e.GetFork()), true
		}
		if e.GetForkIsGuess() {
			index = min(index, c[:i].Last().GetFork())
		}
	}
	return index, bounded
}

// Strict is set in a result of ForPublishes if the epoch follows a recovery or a restore at version 6 or later, when producers could know their epoch.
const Strict = 1 << 31

// ForPublishes returns the short name by which a publish names the present epoch. It is 1 until any recovery, or a restore at version 6.
func (c Chain) ForPublishes() uint32 {
	switch last := c.Last(); {
	case last.GetNeedsMarks():
		return uint32(last.GetId()) | Strict
	case IsRecovery(last):
		return max(uint32(last.GetId())&^Strict, 2)
	}
	return 1
}

// RecoveredSince reports whether a recovery has come after an epoch. For one that the chain lacks, any recovery counts.
func (c Chain) RecoveredSince(id uint64) bool {
	later, known := c.Since(id)
	if !known {
		later = c
	}
	return slices.ContainsFunc(later, IsRecovery)
}

// IsRecovery reports whether an epoch was begun by a vouch, and so may have lost the end of the one before.
func IsRecovery(e *pb.Epoch) bool { return len(e.GetVouches()) > 0 }

// With returns the chain with one more epoch. At the bound, the second gives way and leaves its fork to the third.
// The first stays, since it tells one founding from another.
func (c Chain) With(e *pb.Epoch) Chain {
	c = append(slices.Clone(c), e)
	if len(c) > MaxChain {
		third := proto.CloneOf(c[2])
		third.Fork, third.Term = min(third.GetFork(), c[1].GetFork()), min(third.GetTerm(), c[1].GetTerm())
		third.Committed = min(third.GetCommitted(), c[1].GetCommitted())
		third.ForkIsGuess = third.GetForkIsGuess() || c[1].GetForkIsGuess()
		c = slices.Replace(c, 1, 3, third)
	}
	return c
}

// Name is how an epoch is shown to people.
func Name(id uint64) string { return fmt.Sprintf("%016x", id) }
