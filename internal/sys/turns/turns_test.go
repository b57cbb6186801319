package turns

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

func awaitTurns(s *Scheduler[string], flow string, n int) {
	for ; ; time.Sleep(time.Millisecond) {
		s.mu.Lock()
		f := s.flows[classKey[string]{Queries, flow}]
		reached := f != nil && f.waiters.Len() == n
		s.mu.Unlock()
		if reached {
			return
		}
	}
}

func TestALightFlowPassesAHeavyOnesQueueAndACancelledTurnNeverRuns(t *testing.T) {
	clk := new(clock.Manual)
	s := New[string](clk, 1)
	var all sync.WaitGroup
	var order []string
	ask := func(ctx context.Context, flow string, n int) {
		for range n {
			all.Go(func() {
				_ = s.Do(ctx, flow, func(context.Context) error {
					order = append(order, flow)
					clk.Advance(time.Millisecond)
					return nil
				})
			})
		}
		awaitTurns(s, flow, n)
	}
	_ = s.Do(t.Context(), "heavy", func(context.Context) error {
		gone, leave := context.WithCancel(t.Context())
		ask(gone, "gone", 5)
		leave()
		all.Wait()
		ask(t.Context(), "heavy", 100)
		ask(t.Context(), "light", 1)
		clk.Advance(time.Millisecond)
		return nil
	})
	all.Wait()
	if len(order) != 101 || order[0] != "light" || slices.Contains(order, "gone") || len(s.flows) != 0 || s.free != 1 {
		t.Errorf("the order was %v, and %d flows and %d slots are left", order, len(s.flows), s.free)
	}
}

func TestWorkThatWaitsAsideHoldsNoTurnAndIsBounded(t *testing.T) {
	s := New[string](new(clock.Manual), 1)
	waiting, over := make(chan struct{}), make(chan struct{})
	slow := func(ctx context.Context) error {
		return Aside(ctx, func() error {
			waiting <- struct{}{}
			<-over
			return nil
		})
	}
	var all sync.WaitGroup
	for range MaxAside {
		all.Go(func() { _ = s.Do(t.Context(), "slow", slow) })
		<-waiting
	}
	if err := s.Do(t.Context(), "slow", slow); !errors.Is(err, ErrTooManyAside) {
		t.Errorf("one more got %v", err)
	}
	close(over)
	if all.Wait(); s.free != 1 || s.aside != 0 {
		t.Errorf("%d slots are free, and %d aside", s.free, s.aside)
	}
}

func TestASlotRestsForWhatWasChargedUnlessTheClockStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clk := new(clock.Manual)
		s := New[string](clk, 1)
		var ran atomic.Int32
		ask := func(charge time.Duration, want int32) {
			t.Helper()
			go func() {
				_ = s.Do(t.Context(), "reader", func(context.Context) error {
					ran.Add(1)
					s.Charge(charge)
					clk.Advance(time.Millisecond)
					return nil
				})
			}()
			if synctest.Wait(); ran.Load() != want {
				t.Fatalf("%d turns have run, and not %d", ran.Load(), want)
			}
		}
		ask(10*time.Millisecond, 1)
		clk.Advance(9 * time.Millisecond)
		ask(10*time.Millisecond, 1)
		clk.Advance(time.Millisecond)
		synctest.Wait()
		ask(0, 2) // the second turn has run, and its slot rests
		ask(0, 4) // with no time gone by
	})
}

func TestWorkIsSpreadOverFreeSlotsOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slots, pieces = 3, 10
		s, finish := New[string](new(clock.Manual), slots), make(chan struct{})
		var begun atomic.Int32
		go s.Do(t.Context(), "a", func(ctx context.Context) error { //nolint:errcheck // the work returns no error
			s.Spread(ctx, pieces, func(int) {
				begun.Add(1)
				<-finish
			})
			return nil
		})
		if synctest.Wait(); begun.Load() != slots {
			t.Errorf("%d pieces run at once", begun.Load())
		}
		close(finish)
		if synctest.Wait(); begun.Load() != pieces || s.free != slots {
			t.Errorf("%d pieces ran, and left %d slots free", begun.Load(), s.free)
		}
	})
}

func TestARenewalReplacesATurnThatHangsAndAddsNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, hang, rest := New[string](new(clock.Manual), 1), make(chan struct{}), make(chan struct{})
		defer close(rest)
		var begun atomic.Int32
		for _, until := range []chan struct{}{hang, rest, rest} {
			go func() {
				_ = s.Do(t.Context(), "a", func(context.Context) error {
					begun.Add(1)
					<-until
					return nil
				})
			}()
			synctest.Wait()
		}
		for _, step := range []func(){s.Renew, func() { close(hang) }} {
			step()
			if synctest.Wait(); begun.Load() != 2 {
				t.Errorf("%d turns have begun", begun.Load())
			}
		}
	})
}
