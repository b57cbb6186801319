package fleet

import (
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
)

func TestAFeedsDelayLeavesOutOnlyTheWaitToBeStored(t *testing.T) {
	const s = time.Second
	leader := time.Unix(1e9, 0)
	events := []driftproof.Event{{Time: leader.Add(11 * s)}, {Time: leader.Add(12 * s)}, {Time: leader.Add(time.Hour)}}
	var got []time.Duration
	for _, stored := range storedAt(events, []time.Duration{s, 11 * s, 3 * s}, 20*s) {
		got = append(got, stored)
	}
	if want := []time.Duration{10 * s, 11 * s, 3 * s}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
