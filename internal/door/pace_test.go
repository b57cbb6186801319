package door

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
)

const paceStep = 50 * time.Microsecond

// longestGap runs a pace for 400 round trips, and returns the longest time between bundles in the last 100.
// arrive says how many appends come in a step, given how many are unanswered.
func longestGap(trip time.Duration, arrive func(unanswered int) int) (longest time.Duration) {
	type bundle struct {
		sent    clock.Instant
		appends int
	}
	var p pace
	var flying []bundle
	filling, unanswered := 0, 0
	for elapsed := time.Duration(0); elapsed < 400*trip; elapsed += paceStep {
		now := clock.Instant(elapsed)
		if len(flying) > 0 && now.Sub(flying[0].sent) >= trip {
			unanswered -= flying[0].appends
			p.answered(trip, unanswered > 0)
			flying = flying[1:]
		}
		if elapsed == 300*trip {
			p.answered(time.Hour, unanswered > 0)
			p.answered(-time.Hour, unanswered > 0)
		}
		n := arrive(unanswered)
		filling, unanswered = filling+n, unanswered+n
		if filling > 0 && p.wait(len(flying), now, 0) <= 0 {
			if elapsed > 300*trip {
				longest = max(longest, now.Sub(p.sent))
			}
			p.send(filling, now)
			flying, filling = append(flying, bundle{now, filling}), 0
		}
	}
	return longest
}

func TestBundlesAreSpacedEvenlyOverARoundTrip(t *testing.T) {
	for _, trip := range []time.Duration{time.Millisecond, 6 * time.Millisecond, 80 * time.Millisecond} {
		longest := longestGap(trip, func(int) int { return 1 })
		if even := max(leastSpacing, trip/bundlesPerTrip); longest < even || longest > even*11/10 {
			t.Errorf("with a round trip of %v, bundles were up to %v apart", trip, longest)
		}
	}
}

func TestRoundsGrowWithASteadyLoad(t *testing.T) {
	const heavy = int(heavyLoad * paceStep / time.Second)
	for perStep, want := range map[int]time.Duration{heavy * 4 / 5: mostRest * 16 / 25, heavy: mostRest, 3 * heavy: mostRest} {
		if got := longestGap(time.Millisecond, func(int) int { return perStep }); got < want || got > want+2*paceStep {
			t.Errorf("with %d appends in a step, bundles were %v apart, want %v", perStep, got, want)
		}
	}
}

func TestCallersWhoWaitForTheirAnswersAreNotSlowed(t *testing.T) {
	if got := longestGap(time.Millisecond, func(unanswered int) int { return 1000 - unanswered }); got != time.Millisecond {
		t.Errorf("bundles were %v apart, with a round trip of 1 ms", got)
	}
}

// restingPace has just sent a bundle of a heavy and steady load.
func restingPace(now clock.Instant) pace {
	return pace{sent: now, gap: time.Millisecond, appends: heavyLoad, steady: steadyAfter}
}

func TestAClockThatStandsStillEndsARest(t *testing.T) {
	now := clock.Instant(time.Second)
	if p := restingPace(now); p.wait(0, now, 0) != mostRest || p.wait(0, now, 0) > 0 {
		t.Error("the first look must find a rest, and the second, at the same time, none")
	}
}
