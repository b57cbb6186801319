package fleet

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestWheelGivesEachHoldingAsSoonAsItIsDue(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	span := func() time.Duration { return 1 + time.Duration(r.Int64N(1<<r.IntN(37))) } // up to four turns
	w := newWheel(maxPace)
	holdings := make([]holding, 200)
	for i := range holdings {
		holdings[i].stream.Due = span()
		w.add(&holdings[i])
	}
	now := time.Duration(-1)
	for range 5000 {
		w.expire(now, func(h *holding) {
			if h.stream.Due > now {
				t.Fatalf("at %v, got one that is due at %v", now, h.stream.Due)
			}
			h.stream.Due = now + span()
			w.add(h)
		})
		quiet := now + max(w.idle(now, time.Second), 1)
		first := time.Second
		for i := range holdings {
			if due := holdings[i].stream.Due; due < quiet {
				t.Fatalf("at %v, one is left that is due at %v, before %v", now, due, quiet)
			}
			first = min(first, holdings[i].stream.Due-now)
		}
		if next := w.next(now, time.Second); next != first {
			t.Fatalf("at %v, the first is due after %v, and not %v", now, first, next)
		}
		now += span()
	}
}
