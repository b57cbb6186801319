package bundler

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Doors are offered twice what a model of a set can seal. They hear of its backlog 10 ms after each cut and seal.
func TestThrottledDoorsSendWhatASetSealsAndNeverFillIt(t *testing.T) {
	const window, room, span = 256 << 20, 24 * 256 << 20, 5000
	for _, c := range []struct {
		doors int
		seals float64 // bytes a second
	}{{1, 100e6}, {3, 500e6}, {10, 500e6}, {3, 1200e6}, {100, 500e6}} {
		random := rand.New(rand.NewPCG(1, 2))
		brakes, owed := make([]brake, c.doors), make([]float64, c.doors)
		var unsealed, open, told float64
		var sentBy []float64 // each millisecond
		total, sealAt, tellAt := 0.0, -1, -1
		for ms := range 200_000 {
			now := clock.Instant(time.Duration(ms) * time.Millisecond)
			for i := range brakes {
				if ms == tellAt {
					brakes[i].setBacklog(told)
				}
				for owed[i] = min(owed[i]+2*c.seals/1000/float64(c.doors), Budget); owed[i] >= LargeBundle && brakes[i].wait(now) == 0; owed[i] -= LargeBundle {
					brakes[i].send(LargeBundle, now)
					unsealed, open, total = unsealed+LargeBundle, open+LargeBundle, total+LargeBundle
				}
			}
			if open >= window {
				open, told, tellAt = open-window, unsealed/room, ms+10
			}
			if ms == sealAt {
				unsealed -= window
				told, tellAt = unsealed/room, ms+10
			}
			if ms >= sealAt && unsealed-open >= window { // sealing takes up to a tenth more or less than its mean
				sealAt = ms + int(1000*window/c.seals*(0.9+0.2*random.Float64()))
			}
			if sentBy = append(sentBy, total); unsealed >= room {
				t.Fatalf("%+v: the set is full after %d ms", c, ms)
			}
			if ms >= span && total-sentBy[ms-span] < 0.9*c.seals*span/1000 {
				t.Fatalf("%+v: in the 5 s until %d ms, the doors sent %.0f%% of what the set seals", c, ms, (total-sentBy[ms-span])/(c.seals*span/1000)*100)
			}
		}
	}
}

func TestALongWaitEndsWhenTheSetHasCaughtUp(t *testing.T) {
	var b brake
	b.setBacklog(1)
	if b.send(4<<20, 0); b.wait(clock.Instant(time.Second)) == 0 {
		t.Error("a full set is sent 4 MiB a second")
	}
	if b.setBacklog(0.4); b.wait(clock.Instant(time.Second)) > 0 {
		t.Error("the queue still waits")
	}
}

// Doors are offered twice what a model of a set can merge. Its three nodes each merge a group of 16 runs at a time, out of step.
func TestThrottledDoorsSendWhatASetMergesAndItsBacklogLevelsOff(t *testing.T) {
	const window, group, tick, ticks, span = 256 << 20, 16, 2 * time.Millisecond, 1_000_000, 2500
	for _, c := range []struct {
		doors  int
		merges float64 // bytes a second
		// A backlog from before leaves the doors a smaller share while it is worked off.
		inherited int
		share     float64
	}{{1, 100e6, 0, 0.9}, {3, 200e6, 0, 0.9}, {10, 200e6, 0, 0.9}, {30, 500e6, 0, 0.9}, {10, 200e6, 5000, 0.65}} {
		random := rand.New(rand.NewPCG(1, 2))
		var each brake // all doors are alike
		var owed float64
		var node sets.Smoother
		perTick := c.merges * tick.Seconds()
		lasts := func() int { return int(3 * group * window / perTick * (0.9 + 0.2*random.Float64())) }
		endAt := []int{lasts() / 3, lasts() * 2 / 3, lasts()}
		var sentBy []float64 // each tick
		total, merged := 0.0, 0
		for n := range ticks {
			now, backlog := clock.Instant(time.Duration(n)*tick), c.inherited+int(total/window)-merged
			if n%50 == 0 {
				each.setMergeBacklog(uint32(node.Next(backlog, now)), window)
			}
			for owed = min(owed+2*perTick/float64(c.doors), Budget); owed >= LargeBundle && each.wait(now) == 0; owed -= LargeBundle {
				each.send(LargeBundle, now)
				total += LargeBundle * float64(c.doors)
			}
			for i := range endAt {
				if endAt[i] == n {
					merged, endAt[i] = merged+group, n+lasts()
				}
			}
			if sentBy = append(sentBy, total); backlog > max(c.inherited-merged/8, 0)+256 {
				t.Fatalf("%+v: after %v, the backlog is %d runs", c, time.Duration(now), backlog)
			}
			if n >= span && total-sentBy[n-span] < c.share*span*perTick {
				t.Fatalf("%+v: in the 5 s until %v, the doors sent %.0f%% of what the set merges", c, time.Duration(now), (total-sentBy[n-span])/(span*perTick)*100)
			}
		}
	}
}

func TestAClockThatStepsBackHoldsUpNoThrottledQueue(t *testing.T) {
	var b brake
	b.setMergeBacklog(runsPerHalving, 256<<20)
	b.send(0, clock.Instant(2*time.Hour))
	if wait := b.wait(clock.Instant(time.Hour)); wait != 0 {
		t.Errorf("having sent nothing, it waits for %v", wait)
	}
}
