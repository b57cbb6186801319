// Package sets has the rules about sets of storage nodes that doors, the state machine and the leader share:
// what a majority is, which set takes a shard, how a door gets a bundle stored, and what a leader makes of the
// nodes' reports. It has no clock, disk, network or goroutine.
package sets

import (
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// Quorum is a set's members, each with its present incarnation, which is 0 until the log has given it one.
type Quorum struct {
	Members []wire.Receipt
	// Next is empty unless the members are changing.
	Next []wire.Receipt
}

// Met reports whether the receipts that name present incarnations make a majority of the members, and of the next ones too.
func (q Quorum) Met(receipts []wire.Receipt) bool {
	return Majority(q.Members, receipts) && (len(q.Next) == 0 || Majority(q.Next, receipts))
}

// Majority reports whether more than half of the members are among the receipts.
func Majority(members, receipts []wire.Receipt) bool {
	count := 0
	for _, m := range members {
		if m.Incarnation != 0 && slices.Contains(receipts, m) {
			count++
		}
	}
	return 2*count > len(members)
}

// All returns the members and the next members, each once.
func (q Quorum) All() []wire.Receipt {
	all := slices.Clone(q.Members)
	for _, m := range q.Next {
		if !slices.Contains(all, m) {
			all = append(all, m)
		}
	}
	return all
}

// Window is a set's open window.
type Window struct {
	Number uint64
	// Slack is for slow doors: see Oldest.
	Slack uint64
}

// MaxSlack bounds the slack of windows of the default size.
const MaxSlack = 24

// Oldest returns the lowest number that a bundle may be named with to count in the window. It never falls from one
// window to the next, so a storage node may drop a bundle with a lower one, unless it has a verdict.
func (w Window) Oldest() uint64 { return w.Number - min(w.Number, 1+w.Slack) }

// Accepts reports whether apply takes a bundle that was named for a window while this one is open.
func (w Window) Accepts(named uint64) bool { return w.Oldest() <= named && named <= w.Number }
