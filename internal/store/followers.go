package store

import (
	"context"
	"sync"

	"github.com/driftproof/driftproof/internal/wire"
)

// followers are the readers who wait for a stream's next event.
type followers struct {
	mu      sync.Mutex
	streams map[wire.ShardID]*following
}

// following is shared by all who wait on one stream, until its next append.
type following struct {
	waiters int
	grew    chan struct{}
	next    wire.Seq // set before grew is closed: the stream has every event below it
}

// WaitEvent waits until the state machine has numbered an event. As for any read, the caller
// then waits for the machine's index to be visible, which it nearly always is by then.
func (s *Store) WaitEvent(ctx context.Context, id wire.ShardID, seq wire.Seq) error {
	for {
		if done, err := s.follow(ctx, id, seq); done {
			return err
		}
	}
}

func (s *Store) follow(ctx context.Context, id wire.ShardID, seq wire.Seq) (done bool, _ error) {
	f := s.followers.join(id)
	// Joining first leaves no gap: an append that Bounds does not count yet will wake f.
	_, next := s.cfg.Bounds(id)
	var err error
	if seq >= next {
		select {
		case <-f.grew:
			return seq < f.next, nil
		case <-ctx.Done():
			err = ctx.Err()
		case <-s.ctx.Done():
			err = errClosed
		}
	}
	s.followers.leave(id, f)
	return true, err
}

func (fs *followers) join(id wire.ShardID) *following {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f := fs.streams[id]
	if f == nil {
		if fs.streams == nil {
			fs.streams = map[wire.ShardID]*following{}
		}
		f = &following{grew: make(chan struct{})}
		fs.streams[id] = f
	}
	f.waiters++
	return f
}

func (fs *followers) leave(id wire.ShardID, f *following) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if f.waiters--; f.waiters == 0 && fs.streams[id] == f {
		delete(fs.streams, id)
	}
}

// wake tells the followers of the streams that a bundle stored to. Nil statuses mean all of them.
func (fs *followers) wake(appends []wire.Append, statuses []wire.Status) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for i := 0; i < len(appends) && len(fs.streams) > 0; i++ {
		a := &appends[i]
		if f := fs.streams[a.Shard]; f != nil && (statuses == nil || statuses[i] == wire.Stored) {
			f.next = a.Seq + wire.Seq(a.Count)
			close(f.grew)
			delete(fs.streams, a.Shard)
		}
	}
}

// wakeAll makes every follower look again.
func (fs *followers) wakeAll() {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, f := range fs.streams {
		close(f.grew)
	}
	clear(fs.streams)
}
