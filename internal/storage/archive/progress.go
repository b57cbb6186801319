package archive

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Requests share their link with any number of others, so a request's time begins again whenever it has moved leastProgress bytes.
const leastProgress = 64 << 10

type progress struct {
	timer   clock.Timer
	timeout time.Duration
	moved   atomic.Int64
	// prolonged says that its time has begun again.
	prolonged atomic.Bool
}

type progressKey struct{}

// whileMoving returns a context that ends with context.DeadlineExceeded once a request has got nowhere for so long.
func whileMoving(ctx context.Context, c clock.Clock, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	p := &progress{timer: c.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) }), timeout: timeout}
	return context.WithValue(ctx, progressKey{}, p), func() {
		cancel(nil)
		p.timer.Stop()
	}
}

func noteMoved(ctx context.Context, bytes int) {
	if p, ok := ctx.Value(progressKey{}).(*progress); ok && p.moved.Add(int64(bytes)) >= leastProgress && ctx.Err() == nil {
		p.moved.Store(0)
		p.prolonged.Store(true)
		p.timer.Reset(p.timeout)
	}
}

func hasMoved(ctx context.Context) bool {
	p, ok := ctx.Value(progressKey{}).(*progress)
	return ok && p.prolonged.Load()
}

// sending returns a part of data whose reading counts as the progress of ctx's request.
func sending(ctx context.Context, data io.ReaderAt, offset, size int64) *io.SectionReader {
	return io.NewSectionReader(sent{ctx, data}, offset, size)
}

type sent struct {
	ctx  context.Context
	data io.ReaderAt
}

func (s sent) ReadAt(b []byte, offset int64) (int, error) {
	n, err := s.data.ReadAt(b, offset)
	noteMoved(s.ctx, n)
	return n, err
}

// received is the same for the body of a reply.
type received struct {
	ctx  context.Context
	body io.Reader
}

func (r received) Read(b []byte) (int, error) {
	n, err := r.body.Read(b)
	noteMoved(r.ctx, n)
	return n, err
}
