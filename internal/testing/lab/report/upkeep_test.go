package report

import (
	"math"
	"testing"
)

func upkeepOf(backlog func(second int) float64, faults ...Fault) Upkeep {
	r := Report{Faults: faults}
	for i := range 90 {
		r.Timeline = append(r.Timeline, Second{Upkeep: UpkeepSecond{UnmergedMiB: backlog(i), SealedMiB: 10}})
	}
	r.FillUpkeep()
	return r.Upkeep
}

func TestABacklogThatGrowsIsToldFromOneThatSwings(t *testing.T) {
	if u := upkeepOf(func(i int) float64 { return float64(100 + i%10*10) }); math.Abs(u.GrowthPercent) > 0.01 || u.MostBacklogMiB != 190 || u.RecoveryS != 0 {
		t.Errorf("a level backlog gave %+v", u)
	}
	if u := upkeepOf(func(i int) float64 { return float64(2 * i) }); math.Abs(u.GrowthPercent-20) > 0.01 {
		t.Errorf("a backlog that keeps a fifth of what is sealed gave %+v", u)
	}
}

func TestRecoveryEndsWithTheLastSecondAboveTheCalmPeak(t *testing.T) {
	u := upkeepOf(func(i int) float64 {
		if i >= 30 && i < 45 || i == 59 {
			return 300
		}
		return 100
	}, Fault{StartS: 20, EndS: 40})
	if u.RecoveryS != 20 {
		t.Errorf("the backlog was level after %v s, want 20", u.RecoveryS)
	}
}
