// Package wake has the two ways in which one goroutine tells others that something has changed:
// a Signal wakes all who wait, and a Bell wakes the one goroutine that does a job.
package wake

import (
	"context"
	"sync"
)

// Signal wakes everyone who waits for something to happen. It costs little while nobody does.
// The zero value is ready, and safe for concurrent use.
type Signal struct {
	mu      sync.Mutex
	guarded GuardedSignal
}

// Wait returns a channel that the next call of Fire closes. Call it before looking at what may change.
func (s *Signal) Wait() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.guarded.Wait()
}

// Fire wakes all who have called Wait.
func (s *Signal) Fire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.guarded.Fire()
}

// GuardedSignal is a Signal whose callers all hold one lock already.
type GuardedSignal struct{ next chan struct{} }

// Wait returns a channel that the next call of Fire closes.
func (s *GuardedSignal) Wait() <-chan struct{} {
	if s.next == nil {
		s.next = make(chan struct{})
	}
	return s.next
}

// Fire wakes all who have called Wait.
func (s *GuardedSignal) Fire() {
	if s.next != nil {
		close(s.next)
		s.next = nil
	}
}

// Fired reports whether a channel from Wait has been closed.
func Fired(next <-chan struct{}) bool {
	select {
	case <-next:
		return true
	default:
		return false
	}
}

// Bell wakes one goroutine, which may also receive from it in a select. Rings that it has not heard yet count as one.
type Bell chan struct{}

// NewBell returns a bell that has not rung.
func NewBell() Bell { return make(Bell, 1) }

// Ring never blocks.
func (b Bell) Ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// Wait returns true when the bell has rung, or false if ctx ends first.
func (b Bell) Wait(ctx context.Context) bool {
	select {
	case <-b:
		return true
	case <-ctx.Done():
		return false
	}
}
