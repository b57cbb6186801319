package state

import (
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// A node that is away while a window is sealed has that window's bundles, and no run. They are the last copy if the others' disks or the
// archive's object are then lost, but only the verdicts say which of their bytes are events. So the state keeps those of each sealed window until the
// leader releases them: see sets.View.Kept, and journal/bugs/accept-loss-gives-up-a-window-that-a-node-holds.md.

// These are part of the log's format.
const (
	// A set keeps no further window once it has so many windows, verdicts or bytes of memory beside those.
	maxKeptWindows, maxKeptVerdicts, maxKeptMemory = 1024, 4 * defaultWindowWeight / verdictWeight, 4 * windowMemory
)

func (m *Machine) keeps(l *ledger) bool {
	return m.has(keptVerdicts) && (!l.OnServers || m.has(keptOnServers))
}

// noteReceipts takes those of a bundle that has counted.
func (m *Machine) noteReceipts(l *ledger, receipts []wire.Receipt) {
	w := l.open()
	for _, r := range receipts {
		if m.keeps(l) && !slices.Contains(w.ConfirmedBy, r.Node) && sets.Lists(l.State, r.Node) {
			w.ConfirmedBy = append(w.ConfirmedBy, r.Node)
		}
	}
}

// keepSealed takes the first windows of a ledger, which are about to be sealed.
func (m *Machine) keepSealed(l *ledger, windows []*pb.SetRecord_Window) {
	var memory uint64
	for _, w := range l.KeptWindows {
		memory += w.MemoryBytes
	}
	after := l.State.Sealed
	for i, w := range windows {
		if !m.keeps(l) || len(l.KeptWindows) >= maxKeptWindows || len(l.kept) >= maxKeptVerdicts || memory >= maxKeptMemory {
			return
		}
		verdicts := verdictsIn(l.verdicts, after, w.Cut)
		// Verdicts of earlier versions may have the events themselves, which must not outlast an erasure.
		if !slices.ContainsFunc(verdicts, func(v *pb.Verdict) bool { return len(v.Body) > 0 || v.Digest == 0 }) {
			w.After, w.Number = after, l.State.SealedWindows+uint64(i)
			l.KeptWindows, l.kept, memory = append(l.KeptWindows, w), append(l.kept, verdicts...), memory+w.MemoryBytes
		}
		after = w.Cut
	}
}

// releaseKept forgets the windows that end at some cuts.
func (l *ledger) releaseKept(cuts []uint64) {
	windows, verdicts := l.KeptWindows, l.kept
	l.KeptWindows, l.kept = nil, nil
	for _, w := range windows {
		if !slices.Contains(cuts, w.Cut) {
			l.KeptWindows, l.kept = append(l.KeptWindows, w), append(l.kept, verdictsIn(verdicts, w.After, w.Cut)...)
		}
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
	// Fullness is about 1 for a window that was cut because of its weight.
	Fullness float64
	Weight   uint64
}

// KeptWindows returns a set's, oldest first.
func (ts *setTable) KeptWindows(set wire.SetID) (windows []KeptWindow) {
	l := ts.ledgers[set]
	for _, w := range l.KeptWindows {
		windows = append(windows, KeptWindow{w.After, w.Cut, verdictsIn(l.kept, w.After, w.Cut), float64(w.Weight) / float64(ts.windowWeight), w.Weight})
	}
	return windows
}

// Noted returns a window whose verdicts a node has kept itself.
func (ts *setTable) Noted(w *pb.NotedWindow) KeptWindow {
	weight := w.GetWeight() + uint64(len(w.GetVerdicts()))*verdictWeight
	return KeptWindow{w.GetAfter(), w.GetVerdicts()[len(w.GetVerdicts())-1].GetIndex(), w.GetVerdicts(), float64(weight) / float64(ts.windowWeight), weight}
}

// Sealed returns the cut through which a set is sealed.
func (ts *setTable) Sealed(set wire.SetID) uint64 { return ts.ledgers[set].State.GetSealed() }

// IsMemberOf reports whether a node is among a set's present members.
func (ts *setTable) IsMemberOf(set wire.SetID, node uint64) bool {
	return sets.Find(ts.ledgers[set].State.GetMembers(), node) != nil
}
