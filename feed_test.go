package driftproof

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
)

func TestOnlyASeekHasAConsumerBringTheGroupUpAgain(t *testing.T) {
	sought := state.Start{Index: state.Origin}.Encode()
	for _, c := range []struct {
		saved           string
		didBefore, want bool
	}{{"own", false, false}, {"another's", false, true}, {"another's", true, false}, {"", true, false}, {string(sought), true, true}} {
		if got := mustBringUp([]byte(c.saved), "own", c.didBefore); got != c.want {
			t.Errorf("%+v gave %v", c, got)
		}
	}
}

func TestASlowSaveHasAShareFetchMorePagesAhead(t *testing.T) {
	var trips pageTrips
	trips.confirming.Store(int64(time.Millisecond))
	quick := trips.depth()
	trips.saving.Store(int64(200 * time.Millisecond))
	if slow := trips.depth(); quick != pagesAhead || slow != maxEarlyPages-1 {
		t.Errorf("it fetches %d pages ahead, and %d once a save was slow", quick, slow)
	}
}
