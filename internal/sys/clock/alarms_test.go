package clock

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// bubbled is a clock of its own, so that its alarms share no board with another test's.
type bubbled struct {
	System
	start time.Time
}

func (b *bubbled) Now() Instant { return Instant(time.Since(b.start)) }

func TestEachAlarmGoesOffOnceAtItsLastSetting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &bubbled{start: time.Now()}
		type watched struct {
			Alarm
			want  Instant // or 0
			at, n atomic.Int64
		}
		all := make([]watched, 2*boardSlots+10)
		for i := range all {
			w := &all[i]
			w.Alarm = NewAlarm(c, func() {
				w.at.Store(int64(c.Now()))
				w.n.Add(1)
			})
		}
		random := rand.New(rand.NewPCG(1, 2))
		check := func(w *watched) {
			var wantAt, wantN int64
			if w.want != 0 && w.want <= c.Now() {
				wantAt, wantN = int64(w.want), 1
			}
			if at, n := w.at.Swap(0), w.n.Swap(0); at != wantAt || n != wantN {
				t.Fatalf("an alarm set for %d went off %d times, last at %d", w.want, n, at)
			}
		}
		for range 20000 {
			w := &all[random.IntN(len(all))]
			check(w)
			if d := time.Duration(1 + random.Int64N(int64(time.Second))); random.IntN(5) > 0 {
				w.want = c.Now().Add(d)
				w.Set(d)
			} else {
				w.want = 0
				w.Stop()
			}
			time.Sleep(time.Millisecond)
			synctest.Wait()
		}
		for i := range all {
			check(&all[i])
			all[i].Close()
		}
		time.Sleep(2 * time.Second)
		for i := range all {
			if all[i].n.Load() > 0 {
				t.Fatal("an alarm went off after it was closed")
			}
		}
		if boards.withRoom[boardKind{clock: c}] != nil {
			t.Fatal("an empty board is kept")
		}
	})
}
