package backup

import (
	"errors"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// A backup that was taken at the same time may end inside a new run.
func TestAChainEndsOnlyIfEarlierNumbersComeAgainAtALaterIndex(t *testing.T) {
	b, err := Open(t.Context(), withRuns(t, 2, []string{"1-20", "21-40"}))
	must(t, err)
	b.earlier = []wire.Seq{21}
	for after, diverges := range map[uint64]bool{1: true, 2: false} { // the first run's events are at index 2
		if err := b.checkGapsFollow(after); errors.Is(err, errDiverged) != diverges {
			t.Errorf("after a backup at index %d it gave %v", after, err)
		}
	}
}
