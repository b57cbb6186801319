package storage

import (
	"math"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/storage/catalog"
)

// The last cut of version 1 is at the first entry of a later version. A lost run may end at that very index.
func TestALostRunOfVersion1ThatEndsAtTheLastCutIsNotServed(t *testing.T) {
	t.Parallel()
	for shared := 28; shared < 130; shared++ {
		lost, kept := newHistory(22, 30), newHistory(22, 30)
		for _, h := range []*history{lost, kept} {
			h.released = math.MaxUint64
			h.grow(shared)
		}
		if lost.grow(1); lost.log[len(lost.log)-1].verdict.GetBody() == nil || !lost.log[len(lost.log)-1].verdict.GetCut() {
			continue // the one lost entry must have events, and end a run
		}
		n := newNode(t, lost, newMem(1), small)
		n.settle()
		n.shut()
		kept.now += time.Hour
		kept.cut()
		kept.released = kept.last()
		n.goBack(kept, catalog.Origin)
		n.applied.Store(kept.last())
		n.open()
		kept.grow(100)
		n.settle()
		n.check()
		n.shut()
	}
}
