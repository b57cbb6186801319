package door

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/door/bundler"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A caller who is told "unavailable" sends its append again, while the first copy still takes its turn on the links. Behind a
// backlog that is longer than the timeout, the copies would pile up for ever. So a call outlasts its timeout while that backlog moves.

// patience is the value that WithPatience adds to a context.
type patience struct {
	// moving is set while the call waits for answers to appends.
	moving atomic.Pointer[func() bool]
}

type patienceInContext struct{}

// WithPatience is clock.WithTimeout for a call that appends or publishes.
func WithPatience(ctx context.Context, c clock.Clock, timeout time.Duration) (context.Context, context.CancelFunc) {
	p := new(patience)
	ctx, cancel := context.WithCancelCause(context.WithValue(ctx, patienceInContext{}, p))
	t := c.AfterFunc(timeout, func() {
		for p.lasts() && clock.Sleep(ctx, c, bundler.MovingFor) == nil {
			continue
		}
		cancel(context.DeadlineExceeded)
	})
	return ctx, func() {
		t.Stop()
		cancel(nil)
	}
}

func (p *patience) lasts() bool {
	moving := p.moving.Load()
	return moving != nil && (*moving)()
}

// receivePatiently is receive for the answer to appends.
func receivePatiently[T any](ctx context.Context, d *Door, answer <-chan T, moving func() bool) (T, error) {
	if p, ok := ctx.Value(patienceInContext{}).(*patience); ok {
		p.moving.Store(&moving)
		defer p.moving.Store(nil)
	}
	return receive(ctx, d, answer)
}
