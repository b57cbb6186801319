package turnstile

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// heldLock counts those who wait for it.
type heldLock struct {
	waiting atomic.Int64
	free    chan struct{}
}

func (l *heldLock) Lock()   { l.waiting.Add(1); <-l.free }
func (l *heldLock) Unlock() {}

func TestNobodyPassesWhileTheClientsLockIsHeld(t *testing.T) {
	lock := &heldLock{free: make(chan struct{})}
	turns := New(lock)
	var passed atomic.Int64
	var all sync.WaitGroup
	callers := 10 * int64(cap(turns.lanes))
	time.Sleep(stride)
	for range callers {
		all.Go(func() {
			turns.Pass(t.Context())
			passed.Add(1)
		})
	}
	for lock.waiting.Load() < int64(cap(turns.lanes)) && passed.Load() == 0 {
		runtime.Gosched()
	}
	ended, end := context.WithCancel(t.Context())
	end()
	turns.Pass(ended)
	if passed.Load() > 0 {
		t.Errorf("%d of %d callers have passed", passed.Load(), callers)
	}
	close(lock.free)
	all.Wait()
}
