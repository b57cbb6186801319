package turns

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// timeShares has so many flows of each class take turns of 10 ms in one slot for ten seconds, and returns the seconds that each class got.
func timeShares(t *testing.T, flows map[Class]int) (seconds [len(costs)]float64) {
	synctest.Test(t, func(t *testing.T) {
		clk := new(clock.Manual)
		s := New[int](clk, 1)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var all sync.WaitGroup
		left := 10_000
		page := func(c Class) func(context.Context) error {
			return func(ctx context.Context) (err error) {
				for i := 0; i < 10 && err == nil; i++ {
					synctest.Wait() // for all others to ask
					clk.Advance(time.Millisecond)
					if seconds[c], left = seconds[c]+0.001, left-1; left == 0 {
						cancel()
					}
					err = Yield(ctx)
				}
				return err
			}
		}
		for c, n := range flows {
			for flow := range n {
				all.Go(func() {
					for s.DoAs(ctx, c, flow, page(c)) == nil {
						continue
					}
				})
			}
		}
		all.Wait()
	})
	return seconds
}

func TestAnyNumberOfReadersOfHistoryGetAQuarterBesideALiveOne(t *testing.T) {
	for _, flows := range []map[Class]int{{Live: 1, History: 1}, {Live: 1, History: 20}, {Live: 20, History: 1}} {
		if got := timeShares(t, flows); got[Live] < 6.5 || got[History] < 2 {
			t.Errorf("with the flows %v, the classes got %v s", flows, got)
		}
	}
}

func TestManyQueriesLeaveALiveFeedHalfOfTheTime(t *testing.T) {
	if got := timeShares(t, map[Class]int{Queries: 20, Live: 1}); got[Live] < 4.5 || got[Queries] < 4.5 {
		t.Errorf("the classes got %v s", got)
	}
}
