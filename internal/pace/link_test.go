package pace

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

// lastPauses sends one append at a time over an idle link, and returns the mean pause in the second half of the period.
// Each trip's length is given the time since the start.
func lastPauses(period time.Duration, trip func(passed time.Duration) time.Duration) time.Duration {
	var l link
	var sum, count time.Duration
	for now := origin; now.Sub(origin) < period; now = now.Add(l.pause) {
		sentAt := now
		now = now.Add(trip(now.Sub(origin)))
		if l.answered(now.Sub(sentAt), sentAt, now); now.Sub(origin) >= period/2 {
			sum, count = sum+l.pause, count+1
		}
	}
	return sum / count
}

func TestASteadyFarLinkGetsNoPause(t *testing.T) {
	if pause := lastPauses(time.Minute, func(time.Duration) time.Duration { return 250 * time.Millisecond }); pause > 0 {
		t.Errorf("the pause is %v", pause)
	}
}

func TestKnownBugARouteThatGrowsPassesForAQueue(t *testing.T) {
	pause := lastPauses(200*time.Second, func(passed time.Duration) time.Duration {
		if passed < time.Second {
			return 2 * time.Millisecond
		}
		return 250 * time.Millisecond
	})
	knownbug.Expect(t, pause > 250*time.Millisecond, "minutes after its route has grown, a client on an idle link pauses for longer than a trip")
}

func TestKnownBugJitterPassesForAQueue(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	jitter := func() time.Duration { return time.Duration(random.Int64N(int64(50 * time.Millisecond))) }
	pause := lastPauses(time.Minute, func(time.Duration) time.Duration { return 60*time.Millisecond + jitter() + jitter() })
	knownbug.Expect(t, pause > 50*time.Millisecond, "a client on an idle link pauses for its jitter")
}
