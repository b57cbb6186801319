package store

import (
	"context"
	"sync"
	"sync/atomic"
)

// watermark is a log index that can be waited for. Raising it costs little while nobody waits.
type watermark struct {
	index atomic.Uint64
	mu    sync.Mutex
	rose  chan struct{}
}

func (w *watermark) raise(index uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if index > w.index.Load() {
		w.index.Store(index)
		if w.rose != nil {
			close(w.rose)
			w.rose = nil
		}
	}
}

func (w *watermark) lower(index uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.index.Store(min(index, w.index.Load()))
}

func (w *watermark) wait(ctx context.Context, closed <-chan struct{}, index uint64) error {
	for w.index.Load() < index {
		w.mu.Lock()
		if w.rose == nil {
			w.rose = make(chan struct{})
		}
		rose := w.rose
		w.mu.Unlock()
		if w.index.Load() >= index {
			break
		}
		select {
		case <-rose:
		case <-ctx.Done():
			return ctx.Err()
		case <-closed:
			return errClosed
		}
	}
	return nil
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
