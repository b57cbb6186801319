package state

import (
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A node that is away while a window is sealed has that window's bundles, and no run. They are the last copy if the others' disks are
// then lost, but only the verdicts say which of their bytes are events. So the state keeps those of the first windows whose runs
// some node lacks. See journal/bugs/accept-loss-gives-up-a-window-that-a-node-holds.md.

// These are part of the log's format.
const (
	keptSince = 4
	// A set keeps at most so many windows, which together have no more weight and memory than so many full ones.
	maxKeptWindows, maxKeptFull = 16, 4
)

// keepSealed takes the first windows of a ledger, which are about to be sealed.
func (m *Machine) keepSealed(l *ledger, windows []*pb.SetRecord_Window) {
	if m.version < keptSince || l.OnServers { // a majority of the servers' disks takes the log with it
		return
	}
	var weight, memory uint64
	for _, w := range l.KeptWindows {
		weight, memory = weight+w.Weight, memory+w.MemoryBytes
	}
	after := l.State.Sealed
	for _, w := range windows {
		if len(l.KeptWindows) == maxKeptWindows || weight >= maxKeptFull*defaultWindowWeight || memory >= maxKeptFull*windowMemory {
			return
		}
		verdicts := verdictsIn(l.verdicts, after, w.Cut)
		// Verdicts of earlier versions may have the events themselves, which must not outlast an erasure.
		if !slices.ContainsFunc(verdicts, func(v *pb.Verdict) bool { return len(v.Body) > 0 || v.Digest == 0 }) {
			l.KeptWindows = append(l.KeptWindows, &pb.SetRecord_Window{After: after, Cut: w.Cut, Weight: w.Weight, MemoryBytes: w.MemoryBytes})
			l.kept, weight, memory = append(l.kept, verdicts...), weight+w.Weight, memory+w.MemoryBytes
		}
		after = w.Cut
	}
}

// releaseKept forgets the windows through an index.
func (l *ledger) releaseKept(through uint64) {
	for len(l.KeptWindows) > 0 && l.KeptWindows[0].Cut <= through {
		l.kept, l.KeptWindows = slices.Clone(verdictsAfter(l.kept, l.KeptWindows[0].Cut)), l.KeptWindows[1:]
	}
}

func verdictsIn(verdicts []*pb.Verdict, after, through uint64) []*pb.Verdict {
	later := verdictsAfter(verdicts, after)
	return slices.Clip(later[:len(later)-len(verdictsAfter(later, through))])
}

// KeptWindow is a sealed window whose verdicts the state still has.
type KeptWindow struct {
	After, Cut uint64
	Verdicts   []*pb.Verdict
}

// KeptWindows returns a set's, oldest first.
func (ts *setTable) KeptWindows(set wire.SetID) (windows []KeptWindow) {
	l := ts.ledgers[set]
	for _, w := range l.KeptWindows {
		windows = append(windows, KeptWindow{w.After, w.Cut, verdictsIn(l.kept, w.After, w.Cut)})
	}
	return windows
}
