package storage

import (
	"testing"

	"github.com/driftproof/driftproof/internal/storage/catalog"
)

func TestANodeKeepsTheBundlesThatAWindowsSlackLetsCount(t *testing.T) {
	t.Parallel()
	keptFrom := func(slack uint64) uint64 {
		h := newHistory(5, 40)
		n := newNode(t, h, newMem(1), small)
		h.grow(400)
		for _, e := range h.entries(catalog.Origin, h.last()) {
			if e.verdict.GetCut() {
				e.verdict.Slack = slack
			}
		}
		n.seal()
		return n.planOnce(true)
	}
	if plain, slack := keptFrom(0), keptFrom(2); plain < 2 || slack != plain-2 {
		t.Errorf("it keeps the bundles from window %d on, and with a slack of 2 from %d on", plain, slack)
	}
}
