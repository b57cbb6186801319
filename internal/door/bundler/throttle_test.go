package bundler

import (
	"math/rand/v2"
	"testing"
	"time"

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
		throttles, owed := make([]throttle, c.doors), make([]float64, c.doors)
		var unsealed, open, told float64
		var sentBy []float64 // each millisecond
		total, sealAt, tellAt := 0.0, -1, -1
		for ms := range 200_000 {
			now := clock.Instant(time.Duration(ms) * time.Millisecond)
			for i := range throttles {
				if ms == tellAt {
					throttles[i].setBacklog(told, now)
				}
				for owed[i] = min(owed[i]+2*c.seals/1000/float64(c.doors), CreditBytes); owed[i] >= LargeBundle && throttles[i].wait(now) == 0; owed[i] -= LargeBundle {
					throttles[i].send(LargeBundle)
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
	var b throttle
	b.setBacklog(1, 0)
	if b.send(4 << 20); b.wait(clock.Instant(time.Second)) == 0 {
		t.Error("a full set is sent 4 MiB a second")
	}
	if b.setBacklog(0.4, clock.Instant(time.Second)); b.wait(clock.Instant(time.Second+throttleRecheck)) > 0 {
		t.Error("the queue still waits")
	}
}
