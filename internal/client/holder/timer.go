package holder

import (
	"container/heap"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A timer is a step that Advance takes later. It lives inside its owner.
type timer struct {
	fire  func()
	at    clock.Instant
	place int // in the heap, plus one; 0 while the timer is not set
}

func (t *timer) isSet() bool { return t.place != 0 }

func (c *Core) set(t *timer, at clock.Instant) {
	t.at = at
	if t.isSet() {
		heap.Fix(&c.timers, t.place-1)
	} else {
		heap.Push(&c.timers, t)
	}
}

func (c *Core) stop(t *timer) {
	if t.isSet() {
		heap.Remove(&c.timers, t.place-1)
	}
}

type timerHeap []*timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].at < h[j].at }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i+1, j+1
}

func (h *timerHeap) Push(x any) {
	t := x.(*timer)
	*h = append(*h, t)
	t.place = len(*h)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	t.place = 0
	return t
}
