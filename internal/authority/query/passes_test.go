package query

import (
	"testing"
	"time"
)

func TestFollowersOfALargeServerWaitOnlyOnceForAStall(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		took, want time.Duration
		cores      int
	}{{ms / 2, passGap - ms/2, 8}, {10 * ms, 0, 8}, {ms / 2, passGap - ms/2, 2}, {10 * ms, 10 * ms, 2}, {time.Hour, confirmEvery, 2}, {-time.Hour, passGap, 8}} {
		if got := pauseAfterPass(c.took, c.took, c.cores); got != c.want {
			t.Errorf("with %d cores, a pass of %v is followed by a pause of %v, want %v", c.cores, c.took, got, c.want)
		}
	}
}
