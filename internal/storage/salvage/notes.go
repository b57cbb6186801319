package salvage

import (
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/storage/window"
)

// The state keeps only so many verdicts for a node that has a sealed window's bundles and lacks its run. So the node writes
// them to its bundle log, where they stay and go with the bundles. See journal/bugs/accept-loss-deletes-bundles-that-have-no-verdict.md.

// noteDoor is in the name of a record that has a pb.NotedWindow in place of a bundle.
const noteDoor = math.MaxUint64

// Note hands the verdicts of a sealed window to the bundle log, which calls synced. It never blocks.
func (s *Node) Note(number uint64, w *window.Window, synced func(error)) {
	verdicts := w.Verdicts(w.After, math.MaxUint64)
	body := wire.AppendMessage(nil, &pb.NotedWindow{Epoch: s.Epochs.ID(), After: w.After, Weight: uint64(w.Weight()), Verdicts: verdicts})
	s.Log.Append(wire.BundleName{Window: number, Door: noteDoor, Count: w.Header().Through}, wire.BundleSum(body), body, synced)
}

// Noted yields the windows of this history whose verdicts the node has kept.
func (s *Node) Noted(yield func(*pb.NotedWindow)) {
	for _, name := range s.Set.LastCopies() {
		if name.Door != noteDoor {
			continue
		}
		// One that is damaged is as good as none.
		body, err := s.Log.Get(name, bundlelog.AnySum, nil)
		if w := new(pb.NotedWindow); err == nil && wire.ParseMessage(body, w) == nil && s.keeps(w.GetEpoch(), name.Count) {
			yield(w)
		}
	}
}

// keeps takes the last recovery that the folder had entered, or 0. A first epoch ends nothing.
func (s *Node) keeps(entered, index uint64) bool {
	later, known := s.Epochs.Since(entered)
	return known && !slices.ContainsFunc(later, func(e *pb.Epoch) bool { return epoch.IsRecovery(e) && e.GetFork() < index })
}
