package turns

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestLongWorkLetsOnlyAnotherFlowPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clk := new(clock.Manual)
		s := New[string](clk, 1)
		var order []string
		queue := func(flow, name string) {
			go func() {
				_ = s.Do(t.Context(), flow, func(context.Context) error { order = append(order, name); return nil })
			}()
			synctest.Wait()
		}
		err := s.Do(t.Context(), "group", func(ctx context.Context) error {
			queue("group", "its next page")
			queue("reader", "a short read")
			clk.Advance(time.Millisecond)
			defer func() { order = append(order, "the long page") }()
			return Yield(ctx)
		})
		synctest.Wait()
		if want := []string{"a short read", "the long page", "its next page"}; err != nil || !slices.Equal(order, want) {
			t.Errorf("they ended in the order %q, want %q: %v", order, want, err)
		}
	})
}
