package fault

import (
	"container/heap"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// tick is the most by which a delay is rounded up, so that the packets of one burst share a wake-up.
	tick = 50 * time.Microsecond
	// callsEach is how many of the calls that fall due together one goroutine makes. Most are writes to a socket.
	callsEach = 32
)

// timers ends the process's delays. Go's own would not do for a distance or a sync of a millisecond, since an idle
// process serves them up to a millisecond late.
type timers struct {
	kernel *clock.KernelTimer // nil where there is none

	mu    sync.Mutex
	calls calls
	added uint64
}

var processTimers = sync.OnceValue(func() *timers {
	t := new(timers)
	if kernel, err := clock.NewKernelTimer(); err == nil {
		t.kernel = kernel
		go t.run()
	}
	return t
})

// at calls f, which must not block, once the true clock has reached due.
func at(due clock.Instant, f func()) {
	t := processTimers()
	if t.kernel == nil {
		trueClock.AfterFunc(due.Sub(trueClock.Now()), f)
		return
	}
	due += clock.Instant(tick) - due%clock.Instant(tick)
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.calls) == 0 || due < t.calls[0].due {
		t.kernel.Set(due.Sub(trueClock.Now()))
	}
	t.added++
	heap.Push(&t.calls, call{due, t.added, f})
}

func after(d time.Duration, f func()) { at(trueClock.Now().Add(d), f) }

func sleep(d time.Duration) {
	if d > 0 {
		done := make(chan struct{})
		after(d, func() { close(done) })
		<-done
	}
}

func (t *timers) run() {
	makeAll := func(due []func()) {
		for _, f := range due {
			f()
		}
	}
	for t.kernel.Wait() {
		due := t.takeDue()
		first := min(len(due), callsEach)
		for share := range slices.Chunk(due[first:], callsEach) {
			go makeAll(share)
		}
		makeAll(due[:first])
	}
}

func (t *timers) takeDue() (due []func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := trueClock.Now()
	for len(t.calls) > 0 && t.calls[0].due <= now {
		due = append(due, heap.Pop(&t.calls).(call).f)
	}
	if len(t.calls) > 0 {
		t.kernel.Set(t.calls[0].due.Sub(now))
	}
	return due
}

type call struct {
	due    clock.Instant
	number uint64 // keeps the calls of one tick in order
	f      func()
}

// calls implements heap.Interface.
type calls []call

func (c calls) Len() int      { return len(c) }
func (c calls) Swap(i, j int) { c[i], c[j] = c[j], c[i] }
func (c *calls) Push(x any)   { *c = append(*c, x.(call)) }

func (c calls) Less(i, j int) bool {
	return c[i].due < c[j].due || c[i].due == c[j].due && c[i].number < c[j].number
}

func (c *calls) Pop() any {
	n := len(*c) - 1
	last := (*c)[n]
	(*c)[n], *c = call{}, (*c)[:n]
	return last
}
