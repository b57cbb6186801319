package storage

import (
	"sync/atomic"
	"testing"
)

// starvedSet returns three nodes, of which the last so many have only the room for their logs.
func starvedSet(t *testing.T, starved int) ([]*node, *atomic.Uint64) {
	free := new(atomic.Uint64)
	free.Store(logRoom - 1)
	first := newNode(t, newHistory(1, 1), newMem(1), Options{})
	for i := range 2 {
		if fs := newMem(uint64(i + 2)); i < 2-starved {
			first.voter.add(fs, Options{})
		} else {
			first.voter.add(crowdedFS{fs, free}, Options{})
		}
	}
	first.until("the disks are measured", func() bool { return first.nodes[3-starved].starved.Load() && first.nodes[2].starved.Load() })
	return first.nodes, free
}

func (v *voter) sealLargeWindow() {
	for range 3 {
		v.history.addNoise(0, slightBytes/2)
	}
	v.history.cut()
	v.until("the window is sealed", func() bool {
		return v.send() && v.sealed == v.history.last()
	})
}

func TestAFullFollowerKeepsRoomForItsLogAndCatchesUpLater(t *testing.T) {
	t.Parallel()
	nodes, free := starvedSet(t, 1)
	n := nodes[2]
	n.history.windowWeight = 1 << 30
	for range 3 {
		n.sealLargeWindow()
	}
	n.until("it lets go of the sealed windows", func() bool { return len(n.layout.Load().windows) == 1 && n.layout.Load().chain.Sealed == n.sealed })
	if runs := n.catalog.Runs(); len(runs) > 0 {
		t.Errorf("it spent the room for its log on %v", runs)
	}
	free.Store(1 << 40)
	n.seal()
	n.check()
}

func TestFullNodesStillSealWhatTheOthersCannot(t *testing.T) {
	t.Parallel()
	nodes, _ := starvedSet(t, 2)
	nodes[0].history.windowWeight = 1 << 30
	nodes[0].sealLargeWindow()
	for _, n := range nodes[1:] {
		n.until("it has the run, or keeps the window", func() bool { return len(n.catalog.Runs()) == 1 || len(n.layout.Load().windows) == 2 })
	}
	nodes[0].check()
}

func TestNodesSealAtFullSpeedOnlyWhileAPeerIsShortOfSpace(t *testing.T) {
	t.Parallel()
	nodes, free := starvedSet(t, 1)
	n := nodes[0]
	n.until("it hurries for its peer", n.sealingIsUrgent)
	free.Store(1 << 40)
	n.until("it gives way to appends again", func() bool { return !n.sealingIsUrgent() })
}
