package holder

import (
	"container/heap"
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A timer is a step that Advance takes later. It lives inside its owner.
type timer struct {
	fire  func()
	at    clock.Instant
	place int32 // in the heap, plus one; 0 while the timer is not set
	watch int32 // its place in timers.watches, plus one, or 0
}

func (t *timer) isSet() bool { return t.place != 0 }

const never = clock.Instant(math.MaxInt64)

// timers keeps those that each append sets and stops out of the heap, whose memory is cold in a process with many clients.
type timers struct {
	watchAt     [2]clock.Instant
	firstInHeap clock.Instant
	watches     [2]*timer
	heap        timerHeap
}

func (ts *timers) init(door, path *timer) {
	*ts = timers{watchAt: [2]clock.Instant{never, never}, firstInHeap: never, watches: [2]*timer{door, path}}
	door.watch, path.watch = 1, 2
}

func (ts *timers) firstWatch() clock.Instant { return min(ts.watchAt[0], ts.watchAt[1]) }

// due returns the earliest timer, if its time has come.
func (ts *timers) due(now clock.Instant) *timer {
	switch first := min(ts.firstWatch(), ts.firstInHeap); {
	case first > now:
		return nil
	case first == ts.firstInHeap:
		return ts.heap[0]
	default:
		return ts.watches[slices.Index(ts.watchAt[:], first)]
	}
}

// set takes a time that has passed for now, or the timer would seem late, and the process short of CPU.
func (c *Core) set(t *timer, at clock.Instant) {
	ts := &c.timers
	at = max(at, c.now)
	switch t.at = at; {
	case t.watch != 0:
		ts.watchAt[t.watch-1], t.place = at, 1
		return
	case t.isSet():
		heap.Fix(&ts.heap, int(t.place-1))
	default:
		heap.Push(&ts.heap, t)
	}
	ts.firstInHeap = ts.heap[0].at
}

func (c *Core) stop(t *timer) {
	switch ts := &c.timers; {
	case t.watch != 0:
		ts.watchAt[t.watch-1], t.place = never, 0
	case t.isSet():
		heap.Remove(&ts.heap, int(t.place-1))
		if ts.firstInHeap = never; len(ts.heap) > 0 {
			ts.firstInHeap = ts.heap[0].at
		}
	}
}

type timerHeap []*timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].at < h[j].at }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = int32(i+1), int32(j+1)
}

func (h *timerHeap) Push(x any) {
	t := x.(*timer)
	*h = append(*h, t)
	t.place = int32(len(*h))
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	t.place = 0
	return t
}
