package storage

import (
	"sync/atomic"
	"testing"
)

func TestANodeHoldsASealedWindowBeforeItHasItsRun(t *testing.T) {
	t.Parallel()
	h, fs := newHistory(5, 20), newMem(1)
	h.windowWeight = 1 << 30
	// Its writes will fail though it has room. A node that is out of room may leave a sealed window to its peers.
	roomy := crowdedFS{fs, new(atomic.Uint64)}
	roomy.free.Store(1 << 40)
	n := newSet(t, h, small, roomy, newMem(2), newMem(3))[0]
	h.grow(20)
	n.apply()
	n.until("it has synced the bundles", func() bool { return n.report().GetComplete() == h.last() })
	fs.SetFull(true)
	h.cut()
	n.send()
	n.until("the others have sealed the window", func() bool { return n.layout.Load().chain.Sealed == h.last() })
	n.until("it holds all", func() bool { return n.report().GetHeld() == h.last() })
	if complete := n.report().GetComplete(); complete == h.last() {
		t.Errorf("with no run it is complete through %d", complete)
	}
}
