package driftproof

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestThePoolsDelayIsAPartOfTheClients(t *testing.T) {
	last := backOff{delay: longestBackOff, from: clock.Instant(time.Hour)}
	for _, rested := range []time.Duration{0, 10 * time.Second, 25 * time.Second} {
		if gap := rested + last.left(last.from.Add(rested)); gap > longestBackOff || gap < longestBackOff*3/4 {
			t.Errorf("after a rest of %v, the handler's calls are %v apart", rested, gap)
		}
	}
}
