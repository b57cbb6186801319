package query

import (
	"testing"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/storage"
)

// A request hands its pin from one attempt at a page to the next, and the share may lose its lease in between.
// A page that kept the pin would end before its first event, and without a limit it would try that event again forever.
func TestAPageTakesItsFirstEventAfterItsShareLostItsLease(t *testing.T) {
	for _, limit := range []int{0, 1, 10} {
		f := &feedPage{page: new(page), pin: true, shard: 3, kept: 1, wanted: true}
		f.setLimit(state.Share{}, limit)
		f.Stretch(6, 9, 0)
		f.Event(3, storage.Event{Seq: 1, Token: 1, Index: 8})
		if f.events != 1 || f.cut != nil {
			t.Errorf("with a limit of %d, the page has %d events and is cut at %+v", limit, f.events, f.cut)
		}
	}
}
