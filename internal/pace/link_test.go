package pace

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// pausesIn sends one append at a time for a minute, and returns how long it has paused in all. The way's trip is given the time since the
// start, and 0 stands for a loss.
func pausesIn(way func(passed time.Duration) time.Duration) (sum time.Duration) {
	var l link
	for now := origin; now.Sub(origin) < time.Minute; now, sum = now.Add(l.pause), sum+l.pause {
		sentAt, trip := now, way(now.Sub(origin))
		if now = now.Add(trip); trip > 0 {
			l.answered(trip, sentAt, now)
		} else {
			l.lost(sentAt, now)
		}
	}
	return sum
}

// grows returns a way of 2 ms that takes each of the trips in turn after a second.
func grows(trips ...time.Duration) func(time.Duration) time.Duration {
	turn := -1
	return func(passed time.Duration) time.Duration {
		if passed < time.Second {
			return 2 * time.Millisecond
		}
		turn++
		return trips[turn%len(trips)] * time.Millisecond
	}
}

func TestASteadyFarLinkGetsNoPause(t *testing.T) {
	if paused := pausesIn(func(time.Duration) time.Duration { return 250 * time.Millisecond }); paused > 0 {
		t.Errorf("it has paused for %v", paused)
	}
}

func TestARouteThatGrowsCostsOneTrial(t *testing.T) {
	for _, trip := range []time.Duration{25, 60, 150, 250, 600} {
		if paused := pausesIn(grows(trip)); paused > trial {
			t.Errorf("after a step to %d ms, it has paused for %v", trip, paused)
		}
	}
}

func TestARouteThatLosesAPacketAsItGrowsCostsTwoTrials(t *testing.T) {
	for _, first := range []time.Duration{0, 550} {
		if paused := pausesIn(grows(append([]time.Duration{first}, slices.Repeat([]time.Duration{250}, 1000)...)...)); paused > 2*trial {
			t.Errorf("after a trip of %d ms, it has paused for %v", first, paused)
		}
	}
}

func TestJitterCostsLittleMoreThanOneTrial(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 2))
		jitter := func() time.Duration { return time.Duration(random.Int64N(int64(50 * time.Millisecond))) }
		if paused := pausesIn(func(time.Duration) time.Duration { return 60*time.Millisecond + jitter() + jitter() }); paused > 2*trial {
			t.Errorf("seed %d: it has paused for %v", seed, paused)
		}
	}
}

// One client's pause does not shorten a queue that others keep full.
func TestADelayWithLossesStaysAQueue(t *testing.T) {
	for name, loss := range map[string]time.Duration{"a lost datagram": 0, "TCP's timeout": 300} {
		if paused := pausesIn(grows(50, 50, loss, 50)); paused < 45*time.Second {
			t.Errorf("with %s, it has paused for only %v", name, paused)
		}
	}
}
