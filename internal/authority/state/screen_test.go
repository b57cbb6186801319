package state

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestScreeningAnswersAsApplyDoesAndOnlyWhatItWouldNotStore(t *testing.T) {
	h := newHistory(t, 1)
	saves, appends := 0, 0
	for i := range 4000 {
		id := h.someShard()
		if i%50 == 0 {
			h.reportAll() // so that no set is full
		}
		a := h.someAppend(id)
		for range 2 { // the second is a late copy
			before := h.m.Stats()
			screened := h.m.Screen(&a)
			h.apply(h.entryFor(h.m.setOf(id), 0, []wire.Append{a}))
			if got := h.out.Statuses[0]; screened != 0 && got != wire.Busy && (got != screened || h.m.Stats().Events != before.Events) {
				t.Fatalf("%+v was screened as %v, and applied as %v", a, screened, got)
			}
			if screened == wire.Stored {
				saves++
			} else if screened == wire.Repeated && !a.IsSave() {
				appends++
			}
			if last := h.m.shard(id).last; last > 0 {
				h.m.trims.at(uint32(id)).through = last
			}
		}
	}
	if saves == 0 || appends == 0 {
		t.Errorf("it caught %d late saves and %d late appends", saves, appends)
	}
}
