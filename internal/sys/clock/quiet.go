package clock

import "runtime"

// NewQuietAlarm is NewAlarm for one that is set and stopped all the time, and seldom goes off. A process's
// only such alarm wakes no thread until it is really due. In return, it may be late while a goroutine
// that was woken by the network computes and never blocks, so nothing vital may depend on it.
func NewQuietAlarm(c Clock, f func()) Alarm {
	// With one thread, only Go's own timers would end such a computation's turn.
	return newAlarm(boardKind{c, true, c == Clock(System{}) && runtime.GOMAXPROCS(0) > 1}, f)
}

// useKernelTimer is for a new board.
func (b *board) useKernelTimer() {
	t, err := NewKernelTimer()
	if err != nil {
		return
	}
	b.kernel = t
	go func() {
		for t.Wait() {
			b.wake()
		}
	}()
}
