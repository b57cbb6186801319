package clock

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// An Alarm is a timer that is cheap to move. A client moves its timer with every append and every
// answer, and with thousands in a process each move of a real one met cold memory. So alarms share a
// real timer, which is moved only to an earlier time, and looks through all of theirs when it fires.
type Alarm struct {
	board *board
	slot  int
}

const (
	boardSlots = 256
	unset      = math.MaxInt64
)

type board struct {
	clock Clock
	// wakeAt is when timer fires, or unset while it is stopped or looks through the slots.
	wakeAt atomic.Int64
	due    [boardSlots]atomic.Int64

	mu    sync.Mutex
	timer Timer
	calls [boardSlots]func() // nil for a free slot
	used  int
}

var boards struct {
	sync.Mutex
	withRoom map[Clock]*board
}

// NewAlarm returns an alarm that is not set. It calls f in a goroutine of its own. Close it after use.
func NewAlarm(c Clock, f func()) Alarm {
	boards.Lock()
	defer boards.Unlock()
	b := boards.withRoom[c]
	if b == nil {
		b = &board{clock: c}
		b.wakeAt.Store(unset)
		for i := range b.due {
			b.due[i].Store(unset)
		}
		if boards.withRoom == nil {
			boards.withRoom = map[Clock]*board{}
		}
		boards.withRoom[c] = b
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	slot := 0
	for b.calls[slot] != nil {
		slot++
	}
	b.calls[slot] = f
	if b.used++; b.used == boardSlots {
		delete(boards.withRoom, c)
	}
	return Alarm{b, slot}
}

// Set has the alarm go off once, after d. It replaces any earlier setting.
func (a Alarm) Set(d time.Duration) {
	b := a.board
	now := b.clock.Now()
	at := int64(now.Add(d))
	b.due[a.slot].Store(at)
	if at < b.wakeAt.Load() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.wakeBy(at, now)
	}
}

// Stop takes the setting back. The alarm may be going off already.
func (a Alarm) Stop() { a.board.due[a.slot].Store(unset) }

// Close is Stop for good. The alarm must not be used afterward.
func (a Alarm) Close() {
	boards.Lock()
	defer boards.Unlock()
	b := a.board
	b.mu.Lock()
	defer b.mu.Unlock()
	a.Stop()
	b.calls[a.slot] = nil
	if b.used--; b.used == 0 && b.timer != nil {
		b.timer.Stop()
		b.wakeAt.Store(unset)
	}
	switch roomy := boards.withRoom[b.clock]; {
	case b.used == 0 && roomy == b:
		delete(boards.withRoom, b.clock)
	case b.used > 0 && roomy == nil:
		boards.withRoom[b.clock] = b
	}
}

// wakeBy needs b.mu.
func (b *board) wakeBy(at int64, now Instant) {
	if at >= b.wakeAt.Load() {
		return
	}
	b.wakeAt.Store(at)
	if b.timer == nil {
		b.timer = b.clock.AfterFunc(Instant(at).Sub(now), b.wake)
	} else {
		b.timer.Reset(Instant(at).Sub(now))
	}
}

func (b *board) wake() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.wakeAt.Store(unset) // first, so that a Set which the loop misses sees to the timer itself
	now, next := b.clock.Now(), int64(unset)
	for i := range b.due {
		if at := b.due[i].Load(); at > int64(now) {
			next = min(next, at)
		} else if b.due[i].CompareAndSwap(at, unset) {
			go b.calls[i]()
		}
	}
	b.wakeBy(next, now)
}
