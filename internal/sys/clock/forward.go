package clock

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// stepsSeenWithin is how often Forward looks for a step that nobody else's reading has shown.
const stepsSeenWithin = 100 * time.Millisecond

// Forward makes a Clock of one whose monotonic readings may step back, and whose timers then wait for them to return.
// Its Now goes on from the last reading before the step, and so do its timers. Boot and Wall still show the step.
// It looks for steps until the context ends. System needs none of this, since the kernel does the same.
func Forward(ctx context.Context, c Clock) Clock {
	f := &forward{Clock: c}
	f.last.Store(1) // callers take the zero Instant for one that is past
	f.Now()
	go Every(ctx, Steady(c), stepsSeenWithin, func() { f.Now() })
	return f
}

type forward struct {
	Clock
	// shift is the sum of the steps back, and last the highest reading that Now has given.
	shift, last atomic.Int64
	// Pending timers are spread over several sets only to spread the locking.
	timers [16]forwardTimers
}

type forwardTimers struct {
	mu      sync.Mutex
	pending map[*forwardTimer]struct{}
}

// Steady is for the function of that name.
func (f *forward) Steady() Clock { return Steady(f.Clock) }

func (f *forward) Now() Instant {
	for {
		// These come before the reading, so that one which another goroutine has overtaken is not taken for a step.
		shift, last := f.shift.Load(), f.last.Load()
		now := int64(f.Clock.Now()) + shift
		if now < last {
			if f.shift.CompareAndSwap(shift, shift+last-now) {
				f.setTimersAgain(Instant(last))
			}
			continue
		}
		for ; last < now && !f.last.CompareAndSwap(last, now); last = f.last.Load() {
			continue
		}
		return Instant(now)
	}
}

func (f *forward) setTimersAgain(now Instant) {
	for i := range f.timers {
		set := &f.timers[i]
		set.mu.Lock()
		for t := range set.pending {
			if t.beneath.Stop() {
				t.beneath.Reset(t.deadline.Sub(max(now, t.setAt)))
			}
		}
		set.mu.Unlock()
	}
}

func (f *forward) AfterFunc(d time.Duration, call func()) Timer {
	t := &forwardTimer{clock: f, set: &f.timers[rand.IntN(len(f.timers))], call: call}
	t.Reset(d)
	return t
}

type forwardTimer struct {
	clock *forward
	set   *forwardTimers
	call  func()
	// These need set.mu.
	beneath         Timer
	setAt, deadline Instant
	// owed counts the settings that have been neither stopped nor fired. One may be firing while the next is made.
	owed int
}

func (t *forwardTimer) Reset(d time.Duration) (pending bool) {
	now := t.clock.Now()
	t.set.mu.Lock()
	defer t.set.mu.Unlock()
	if t.beneath == nil {
		t.beneath = t.clock.Clock.AfterFunc(d, t.fire)
	} else {
		pending = t.beneath.Reset(d)
	}
	if t.setAt, t.deadline = now, now.Add(min(d, longestWait)); !pending {
		t.owe(1)
	}
	return pending
}

func (t *forwardTimer) Stop() bool {
	t.set.mu.Lock()
	defer t.set.mu.Unlock()
	pending := t.beneath.Stop()
	if pending {
		t.owe(-1)
	}
	return pending
}

func (t *forwardTimer) fire() {
	t.set.mu.Lock()
	t.owe(-1)
	t.set.mu.Unlock()
	t.call()
}

func (t *forwardTimer) owe(more int) {
	if t.owed += more; t.owed == 0 {
		delete(t.set.pending, t)
		return
	}
	if t.set.pending == nil {
		t.set.pending = map[*forwardTimer]struct{}{}
	}
	t.set.pending[t] = struct{}{}
}
