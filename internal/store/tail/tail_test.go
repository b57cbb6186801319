package tail

import "testing"

func TestTheArenaOfABurstIsFreed(t *testing.T) {
	tail, index := New(1<<10), uint64(0)
	defer tail.Close()
	begin := func(windows int, seal bool) {
		for range windows {
			w := tail.Begin(index)
			index++
			w.Advance(index, 0)
			if w.Release(); seal {
				tail.Sealed(index - 1)
			}
		}
	}
	begin(keepWindows+2*spareArenas, false)
	if begin(idleWindows/2, true); len(tail.spare) != spareArenas {
		t.Errorf("%d arenas are spare soon after a burst", len(tail.spare))
	}
	if begin(idleWindows, true); len(tail.spare) != 1 {
		t.Errorf("%d arenas are spare long after it", len(tail.spare))
	}
}
