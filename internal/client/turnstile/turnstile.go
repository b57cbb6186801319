// Package turnstile keeps a program's busy goroutines from crowding out the client's own.
//
// Go's scheduler has no priorities. A goroutine that a timer or the network has woken waits behind all that are ready to run, and each of
// those may run for 10 ms. Behind a thousand busy handlers, each step of a renewal then takes seconds. See journal/handlers-take-turns.md.
package turnstile

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// Together the handlers weigh as much as this many busy goroutines on each processor.
	lanesPerProcessor = 2
	// A lane lets callers through for a slice, and then waits for all else that is ready to run.
	slice = 5 * time.Millisecond
	// Callers need no lane for so long after one has passed, so that a burst of cheap sends costs no switch for each.
	stride = 100 * time.Microsecond
)

// Turnstile is passed by a goroutine before it returns to the program. It delays none while a processor is idle.
type Turnstile struct {
	lanes    chan clock.Instant // the free ones, with the times at which their slices began
	passedAt atomic.Int64
	client   sync.Locker
}

// New returns a turnstile for the client that has this lock.
func New(client sync.Locker) *Turnstile {
	t := &Turnstile{client: client, lanes: make(chan clock.Instant, lanesPerProcessor*runtime.GOMAXPROCS(0))}
	for range cap(t.lanes) {
		t.lanes <- 0
	}
	return t
}

// Pass returns in the caller's turn, or when ctx ends. The lane goes at once to the next in line, who runs when a processor is free, so
// the caller owes nothing and may block on whatever it likes.
func (t *Turnstile) Pass(ctx context.Context) {
	now := clock.System{}.Now
	if now().Sub(clock.Instant(t.passedAt.Load())) < stride {
		return
	}
	select {
	case began := <-t.lanes:
		// While the lock's holder waits for a processor, all who pass would gather at the lock, and then run together.
		t.client.Lock()
		t.client.Unlock()
		if now().Sub(began) >= slice {
			runtime.Gosched()
			began = now()
		}
		t.passedAt.Store(int64(now()))
		t.lanes <- began
	case <-ctx.Done():
	}
}
