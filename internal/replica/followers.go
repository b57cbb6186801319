package replica

import (
	"context"
	"sync"

	"github.com/driftproof/driftproof/internal/state"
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

// awaitEvent reports whether the state machine numbered an event before ctx ended.
func (r *Replica) awaitEvent(ctx context.Context, id wire.ShardID, seq wire.Seq) bool {
	for {
		f := r.followers.join(id)
		// Joining first leaves no gap: an append that the bounds do not count yet will wake f.
		_, next := r.bounds(id)
		if seq >= next {
			select {
			case <-f.grew:
				if seq < f.next {
					return true
				}
				continue
			case <-ctx.Done():
			}
		}
		r.followers.leave(id, f)
		return seq < next
	}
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

// wake tells the followers of the streams that a bundle stored to.
func (fs *followers) wake(out *state.Outcome) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for a := range out.Counted {
		if len(fs.streams) == 0 {
			return
		}
		if f := fs.streams[a.Shard]; f != nil {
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
