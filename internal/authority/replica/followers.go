package replica

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
)

// followers are the readers who wait for a stream's next event.
type followers struct {
	mu      sync.Mutex
	streams map[wire.ShardID]*following
	// followed counts those streams by a hash of their ids, so that an append to any other seldom needs the lock.
	followed [1 << filterBits]atomic.Int32
	total    atomic.Int32
}

const filterBits = 14

func (fs *followers) countOf(id wire.ShardID) *atomic.Int32 {
	return &fs.followed[uint32(id)*2654435761>>(32-filterBits)]
}

func (fs *followers) remove(id wire.ShardID) {
	delete(fs.streams, id)
	fs.countOf(id).Add(-1)
	fs.total.Add(-1)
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
		fs.countOf(id).Add(1)
		fs.total.Add(1)
	}
	f.waiters++
	return f
}

func (fs *followers) leave(id wire.ShardID, f *following) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if f.waiters--; f.waiters == 0 && fs.streams[id] == f {
		fs.remove(id)
	}
}

// wake tells the followers of the streams that a bundle stored to.
func (fs *followers) wake(out *state.Outcome) {
	if fs.total.Load() == 0 {
		return
	}
	for a := range out.Counted {
		if fs.countOf(a.Shard).Load() > 0 {
			fs.wakeStream(a.Shard, a.Seq+wire.Seq(a.Count))
		}
	}
}

func (fs *followers) wakeStream(id wire.ShardID, next wire.Seq) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if f := fs.streams[id]; f != nil {
		f.next = next
		close(f.grew)
		fs.remove(id)
	}
}

// wakeAll makes every follower look again.
func (fs *followers) wakeAll() {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for id, f := range fs.streams {
		close(f.grew)
		fs.remove(id)
	}
}
