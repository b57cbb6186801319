package archive

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A system call does not look at a context, and one on a share may never return. So each call to a folder has a goroutine
// of its own, which its caller can leave behind. See journal/bugs/hung-share-is-never-noticed.md.

const (
	// A caller whose context has ended waits this long for its call, so that a folder that works is left with none.
	lastWait = time.Second
	// maxLeftBehind bounds the calls that nobody waits for, each of which takes a thread.
	maxLeftBehind = 1024
)

var errHangs = errors.New("the folder does not answer: check its mount")

// detached is a Folder whose calls end with their contexts.
type detached struct {
	Folder
	clock clock.Clock

	mu                  sync.Mutex
	awaited, leftBehind int
	// hangs says that a call has been left behind, and that none has returned since. Only one at a time is then tried.
	hangs bool
}

// detach gives the result of f, unless ctx ends long before f does. So f must not share memory with its caller.
func detach[T any](ctx context.Context, d *detached, f func() (T, error)) (none T, _ error) {
	d.mu.Lock()
	if d.hangs && d.awaited > 0 || d.leftBehind >= maxLeftBehind {
		d.mu.Unlock()
		return none, errHangs
	}
	d.awaited++
	d.mu.Unlock()
	var result T
	var err error
	counter, done := &d.awaited, make(chan struct{})
	go func() {
		result, err = f()
		d.mu.Lock()
		defer d.mu.Unlock()
		*counter, d.hangs = *counter-1, false
		close(done)
	}()
	select {
	case <-done:
		return result, err
	case <-ctx.Done():
	}
	last, cancel := clock.WithTimeout(context.WithoutCancel(ctx), d.clock, lastWait)
	defer cancel()
	select {
	case <-done:
	case <-last.Done():
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	select {
	case <-done:
		return result, err
	default:
		d.awaited, d.leftBehind, counter, d.hangs = d.awaited-1, d.leftBehind+1, &d.leftBehind, true
		return none, errHangs
	}
}

func (d *detached) do(ctx context.Context, f func() error) error {
	_, err := detach(ctx, d, func() (struct{}, error) { return struct{}{}, f() })
	return err
}

// doInTime is do for a caller that has no context.
func (d *detached) doInTime(f func() error) error {
	ctx, cancel := clock.WithTimeout(context.Background(), d.clock, callTimeout)
	defer cancel()
	return d.do(ctx, f)
}

func (d *detached) Put(ctx context.Context, name string, data *io.SectionReader) error {
	return d.do(ctx, func() error { return d.Folder.Put(ctx, name, data) })
}

func (d *detached) Get(ctx context.Context, name string, b []byte, offset int64) error {
	own := make([]byte, len(b))
	err := d.do(ctx, func() error { return d.Folder.Get(ctx, name, own, offset) })
	if err == nil {
		copy(b, own)
	}
	return err
}

func (d *detached) List(ctx context.Context) ([]string, error) {
	return detach(ctx, d, func() ([]string, error) { return d.Folder.List(ctx) })
}

func (d *detached) Delete(ctx context.Context, name string) error {
	return d.do(ctx, func() error { return d.Folder.Delete(ctx, name) })
}
