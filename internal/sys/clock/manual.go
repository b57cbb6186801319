package clock

import (
	"slices"
	"sync"
	"time"
)

// Manual is a clock for tests that moves only when it is told to. The zero value is ready, and it
// is safe for concurrent use.
type Manual struct {
	mu                    sync.Mutex
	now                   Instant
	suspended, wallOffset time.Duration
	timers                []*manualTimer // pending, in the order in which they fire
}

var manualEpoch = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Now implements Clock.
func (m *Manual) Now() Instant {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.now
}

// Boot implements Clock.
func (m *Manual) Boot() Instant {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.now.Add(m.suspended)
}

// Wall implements Clock.
func (m *Manual) Wall() time.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	return manualEpoch.Add(time.Duration(m.now) + m.suspended + m.wallOffset)
}

// AfterFunc implements Clock, except that a timer with a positive d runs inside Advance.
func (m *Manual) AfterFunc(d time.Duration, f func()) Timer {
	t := &manualTimer{clock: m, f: f}
	t.Reset(d)
	return t
}

// Advance moves all clocks by d, which may be negative. It stops at each timer on the way, and
// waits for its function to return.
func (m *Manual) Advance(d time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	end := m.now.Add(d)
	for len(m.timers) > 0 && m.timers[0].deadline <= end {
		t := m.timers[0]
		m.timers, m.now = m.timers[1:], t.deadline
		m.mu.Unlock()
		t.f()
		m.mu.Lock()
	}
	m.now = end
}

// Suspend moves the boot and wall clocks by d, as when a machine sleeps. No timer fires.
func (m *Manual) Suspend(d time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.suspended += d
}

// StepWall moves only the wall clock.
func (m *Manual) StepWall(d time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.wallOffset += d
}

// Pending counts the timers that have yet to fire, so that a test can wait for one to be set.
func (m *Manual) Pending() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.timers)
}

type manualTimer struct {
	clock    *Manual
	f        func()
	deadline Instant
}

func (t *manualTimer) Stop() bool {
	t.clock.mu.Lock()
	defer t.clock.mu.Unlock()
	return t.remove()
}

func (t *manualTimer) Reset(d time.Duration) bool {
	m := t.clock
	m.mu.Lock()
	defer m.mu.Unlock()
	pending := t.remove()
	if d <= 0 {
		go t.f()
		return pending
	}
	t.deadline = m.now.Add(min(d, longestWait))
	i := len(m.timers)
	for i > 0 && m.timers[i-1].deadline > t.deadline {
		i--
	}
	m.timers = slices.Insert(m.timers, i, t)
	return pending
}

func (t *manualTimer) remove() bool {
	i := slices.Index(t.clock.timers, t)
	if i >= 0 {
		t.clock.timers = slices.Delete(t.clock.timers, i, i+1)
	}
	return i >= 0
}
