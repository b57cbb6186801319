package storage

import (
	"context"
	"sync"
	"sync/atomic"
)

// signal wakes all who wait for it. Firing it costs little while nobody does.
type signal struct {
	mu    sync.Mutex
	fired chan struct{}
}

// wait returns a channel that the next fire closes.
func (s *signal) wait() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fired == nil {
		s.fired = make(chan struct{})
	}
	return s.fired
}

func (s *signal) fire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fired != nil {
		close(s.fired)
		s.fired = nil
	}
}

// watermark is a log index that can be waited for.
type watermark struct {
	index atomic.Uint64
	moved signal
}

func (w *watermark) set(index uint64) {
	w.index.Store(index)
	w.moved.fire()
}

// bell wakes one goroutine. Rings that it has not heard yet count as one.
type bell chan struct{}

func newBell() bell { return make(bell, 1) }

func (b bell) ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// wait returns false if ctx ends first.
func (b bell) wait(ctx context.Context) bool {
	select {
	case <-b:
		return true
	case <-ctx.Done():
		return false
	}
}
