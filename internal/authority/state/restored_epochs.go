package state

import (
	"slices"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A restored cluster begins a chain of epochs of its own, so that no node or backup of the old one passes. But clients bring numbers, marks
// and tokens along. For those, the state keeps the earlier clusters' epochs, in which each restore counts as a recovery.

func restoreAt(fork uint64, floor wire.Token) *pb.Epoch {
	return &pb.Epoch{Id: uint64(floor), Fork: fork, Committed: fork, TokenFloor: uint64(floor), Vouches: []uint64{uint64(floor)}}
}

// allEpochs returns the cluster's own epochs after those of the clusters that it was restored from.
func (m *Machine) allEpochs() epoch.Chain {
	switch {
	case len(m.restoredEpochs) > 0:
		return slices.Concat(m.restoredEpochs, m.epochs)
	case m.floor != 0 && len(m.epochs) > 0: // an earlier release has restored it, and kept none
		return slices.Concat(epoch.Chain{restoreAt(m.epochs[0].GetFork(), m.floor)}, m.epochs)
	}
	return m.epochs
}

// restoreEpochs must come before the floor is raised.
func (re Restore) restoreEpochs(floor wire.Token) {
	var kept epoch.Chain
	for _, e := range re.m.allEpochs() {
		kept = kept.With(e)
	}
	re.m.epochBook = epochBook{restoredEpochs: kept.With(restoreAt(re.m.index, floor)), forks: re.m.withPresentEnds()}
}

func (b *epochBook) appendRestoredEpochs(to []byte) []byte { return appendChain(to, b.restoredEpochs) }

func (ld *loader) readRestoredEpochs() { ld.restoredEpochs = readChain(ld.from) }
