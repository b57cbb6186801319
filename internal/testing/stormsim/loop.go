package stormsim

import (
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A loop runs events in the order of their times, and otherwise in the order in which they were planned.
type loop struct {
	now     time.Duration
	planned uint64
	heap    []event
	// digest sums up the times and the order of all events so far.
	digest uint64
}

type event struct {
	at     time.Duration
	number uint64
	run    func()
}

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.number < other.number
}

// instant returns what every clock reads at a time. Zero would pass for a time that was never set.
func instant(at time.Duration) clock.Instant { return clock.Instant(time.Hour + at) }

func (l *loop) after(d time.Duration, run func()) { l.at(l.now+d, run) }

// at does not use container/heap, which would allocate for each event.
func (l *loop) at(at time.Duration, run func()) {
	l.planned++
	e, i := event{max(at, l.now), l.planned, run}, len(l.heap)
	l.heap = append(l.heap, e)
	for ; i > 0 && e.before(&l.heap[(i-1)/2]); i = (i - 1) / 2 {
		l.heap[i] = l.heap[(i-1)/2]
	}
	l.heap[i] = e
}

func (l *loop) pop() event {
	n := len(l.heap) - 1
	first, last, i := l.heap[0], l.heap[n], 0
	for child := 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && l.heap[child+1].before(&l.heap[child]) {
			child++
		}
		if !l.heap[child].before(&last) {
			break
		}
		l.heap[i] = l.heap[child]
	}
	l.heap[i] = last
	l.heap[n], l.heap = event{}, l.heap[:n]
	return first
}

func (l *loop) runFor(d time.Duration) {
	const prime = 1099511628211
	end := l.now + d
	for len(l.heap) > 0 && l.heap[0].at < end {
		e := l.pop()
		l.now, l.digest = e.at, (l.digest^uint64(e.at)^e.number<<32)*prime
		e.run()
	}
	l.now = end
}

// A timer is a clock.Timer on the loop. plan has its argument called after a time.
type timer struct {
	plan    func(time.Duration, func())
	fire    func()
	setting int
	set     bool
}

func (t *timer) Stop() bool {
	was := t.set
	t.set = false
	return was
}

func (t *timer) Reset(d time.Duration) bool {
	was := t.set
	t.set, t.setting = true, t.setting+1
	setting := t.setting
	t.plan(d, func() {
		if t.set && t.setting == setting {
			t.set = false
			t.fire()
		}
	})
	return was
}

// These make a loop the clock of the clients, whose CPU is free.

func (l *loop) Now() clock.Instant  { return instant(l.now) }
func (l *loop) Boot() clock.Instant { return l.Now() }
func (l *loop) Wall() time.Time     { return time.Unix(1_800_000_000, int64(l.now)) }

func (l *loop) AfterFunc(d time.Duration, f func()) clock.Timer {
	t := &timer{plan: l.after, fire: f}
	t.Reset(d)
	return t
}

// A fifo is a queue. The zero value is empty.
type fifo[T any] struct {
	items []T
	head  int
}

func (q *fifo[T]) len() int    { return len(q.items) - q.head }
func (q *fifo[T]) all() []T    { return q.items[q.head:] }
func (q *fifo[T]) push(v ...T) { q.items = append(q.items, v...) }

func (q *fifo[T]) pop() T {
	first := q.items[q.head]
	if q.head++; 2*q.head >= len(q.items) {
		n := copy(q.items, q.items[q.head:])
		clear(q.items[n:])
		q.items, q.head = q.items[:n], 0
	}
	return first
}
