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
// One that is alone moves it to later times too, since a needless firing would wake an idle process.
type Alarm struct {
	board *board
	slot  int
}

const (
	boardSlots = 256
	unset      = math.MaxInt64
)

// boardKind says which alarms may share a board.
type boardKind struct {
	clock              Clock
	quiet, wantsKernel bool // see NewQuietAlarm
}

type board struct {
	boardKind
	// wakeAt is when timer fires, or unset while it is stopped or looks through the slots.
	wakeAt atomic.Int64
	alone  atomic.Bool // there is one alarm, and moving the timer at each of its moves costs little
	due    [boardSlots]atomic.Int64

	mu     sync.Mutex
	timer  Timer
	kernel *KernelTimer       // if set, it takes the place of timer
	calls  [boardSlots]func() // nil for a free slot
	used   int
}

var boards struct {
	sync.Mutex
	withRoom map[boardKind]*board
}

// NewAlarm returns an alarm that is not set. It calls f in a goroutine of its own. Close it after use.
func NewAlarm(c Clock, f func()) Alarm { return newAlarm(boardKind{clock: c}, f) }

func newAlarm(kind boardKind, f func()) Alarm {
	boards.Lock()
	defer boards.Unlock()
	b := boards.withRoom[kind]
	if b == nil {
		b = &board{boardKind: kind}
		b.wakeAt.Store(unset)
		for i := range b.due {
			b.due[i].Store(unset)
		}
		if kind.wantsKernel {
			b.useKernelTimer()
		}
		if boards.withRoom == nil {
			boards.withRoom = map[boardKind]*board{}
		}
		boards.withRoom[kind] = b
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	slot := 0
	for b.calls[slot] != nil {
		slot++
	}
	b.calls[slot] = f
	if b.count(1); b.used == boardSlots {
		delete(boards.withRoom, kind)
	}
	return Alarm{b, slot}
}

// count needs b.mu.
func (b *board) count(more int) {
	b.used += more
	b.alone.Store(b.used == 1 && (b.kernel != nil || !b.quiet))
}

// Set has the alarm go off once, after d. It replaces any earlier setting.
func (a Alarm) Set(d time.Duration) {
	b := a.board
	now := b.clock.Now()
	at := int64(now.Add(d))
	b.due[a.slot].Store(at)
	if !b.moveAlone(at, now) && at < b.wakeAt.Load() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.wakeBy(at, now)
	}
}

// Stop takes the setting back. The alarm may be going off already.
func (a Alarm) Stop() {
	a.board.due[a.slot].Store(unset)
	a.board.moveAlone(unset, 0)
}

// Close is Stop for good. The alarm must not be used afterward.
func (a Alarm) Close() {
	boards.Lock()
	defer boards.Unlock()
	b := a.board
	b.mu.Lock()
	defer b.mu.Unlock()
	b.due[a.slot].Store(unset)
	b.calls[a.slot] = nil
	if b.count(-1); b.used == 0 && b.kernel != nil {
		b.kernel.Close()
	} else if b.used == 0 && b.timer != nil {
		b.timer.Stop()
		b.wakeAt.Store(unset)
	}
	switch roomy := boards.withRoom[b.boardKind]; {
	case b.used == 0 && roomy == b:
		delete(boards.withRoom, b.boardKind)
	case b.used > 0 && roomy == nil:
		boards.withRoom[b.boardKind] = b
	}
}

// moveAlone sets the timer to just this time, and reports whether it could.
func (b *board) moveAlone(at int64, now Instant) bool {
	if !b.alone.Load() {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.alone.Load() {
		return false
	}
	if b.wakeAt.Store(unset); at == unset {
		b.stopTimer()
	}
	b.wakeBy(at, now)
	return true
}

// stopTimer needs b.mu.
func (b *board) stopTimer() {
	if b.kernel != nil {
		b.kernel.Stop()
	} else if b.timer != nil {
		b.timer.Stop()
	}
}

// wakeBy needs b.mu.
func (b *board) wakeBy(at int64, now Instant) {
	if at >= b.wakeAt.Load() {
		return
	}
	b.wakeAt.Store(at)
	switch d := Instant(at).Sub(now); {
	case b.kernel != nil:
		b.kernel.Set(d)
	case b.timer == nil:
		b.timer = b.clock.AfterFunc(d, b.wake)
	default:
		b.timer.Reset(d)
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
