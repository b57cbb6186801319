package fleet

import (
	"math/bits"
	"time"
)

// queue is a list of holdings, first in first out, linked through themselves.
type queue struct {
	head, tail *holding
	length     int
}

func (q *queue) push(h *holding) {
	if h.next = nil; q.length == 0 {
		q.head = h
	} else {
		q.tail.next = h
	}
	q.tail = h
	q.length++
}

func (q *queue) pop() *holding {
	h := q.head
	q.head = h.next
	q.length--
	return h
}

// wheel is a hashed timing wheel of holdings, by when their next events are due. One that is due
// more than a turn ahead is looked at once in each turn.
type wheel struct {
	slots []*holding
	shift int   // a slot spans 1<<shift nanoseconds
	at    int64 // the slot, counted from the epoch, before which all are empty for this turn
}

// newWheel returns a wheel whose slots are no longer than pace, and whose turn takes 17 s.
func newWheel(pace time.Duration) *wheel {
	const turnBits = 34
	shift := bits.Len64(uint64(pace)) - 1
	return &wheel{slots: make([]*holding, 1<<(turnBits-shift)), shift: shift}
}

func (w *wheel) slot(i int64) **holding { return &w.slots[i&int64(len(w.slots)-1)] }

// add takes a holding that is due after the last call of expire.
func (w *wheel) add(h *holding) {
	slot := w.slot(int64(h.stream.Due) >> w.shift)
	h.next, *slot = *slot, h
}

// expire removes each holding that is due by now and passes it to f, which may add it again.
func (w *wheel) expire(now time.Duration, f func(*holding)) {
	last := int64(now) >> w.shift
	for i := max(w.at, last-int64(len(w.slots))+1); i <= last; i++ {
		slot := w.slot(i)
		h := *slot
		for *slot = nil; h != nil; {
			next := h.next
			if h.stream.Due <= now {
				f(h)
			} else {
				h.next, *slot = *slot, h
			}
			h = next
		}
	}
	w.at = max(w.at, last)
}

// idle returns for how long after now nothing can be due, up to a limit.
func (w *wheel) idle(now, limit time.Duration) time.Duration {
	for i := w.at; ; i++ {
		if wait := time.Duration(i<<w.shift) - now; wait >= limit || *w.slot(i) != nil {
			return min(wait, limit)
		}
	}
}

// next returns how long after now the first holding is due, up to a limit. Unlike idle, it is exact,
// and looks at every holding in the slots on the way.
func (w *wheel) next(now, limit time.Duration) time.Duration {
	for i := w.at; time.Duration(i<<w.shift)-now < limit; i++ {
		for h := *w.slot(i); h != nil; h = h.next {
			limit = min(limit, h.stream.Due-now)
		}
	}
	return limit
}
