package query

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
)

// Tailers are the readers who wait for a stream's next event.
type Tailers struct {
	mu      sync.Mutex
	streams map[wire.ShardID]*Following
	// tailed counts those streams by a hash of their ids, so that an append to any other seldom needs the lock.
	tailed [1 << filterBits]atomic.Int32
	total  atomic.Int32
}

const filterBits = 14

func (fs *Tailers) countOf(id wire.ShardID) *atomic.Int32 {
	return &fs.tailed[uint32(id)*2654435761>>(32-filterBits)]
}

func (fs *Tailers) remove(id wire.ShardID) {
	delete(fs.streams, id)
	fs.countOf(id).Add(-1)
	fs.total.Add(-1)
}

// Following is shared by all who wait on one stream, until its next append.
type Following struct {
	waiters int
	grew    chan struct{}
	Next    wire.Seq // set before grew is closed: the stream has every event below it
}

// AwaitEvent reports whether the state machine numbered an event before ctx ended.
func (r *Readers) AwaitEvent(ctx context.Context, id wire.ShardID, seq wire.Seq) bool {
	for {
		f := r.Tailers.Join(id)
		// Joining first leaves no gap: an append that the bounds do not count yet will wake f.
		next := wire.Seq(1)
		r.server.Peek(func(m *state.Machine) {
			if int(id) < m.Shards() {
				_, next = m.Bounds(id)
			}
		})
		if seq >= next {
			select {
			case <-f.grew:
				if seq < f.Next {
					return true
				}
				continue
			case <-ctx.Done():
			}
		}
		r.Tailers.leave(id, f)
		return seq < next
	}
}

// Join adds a reader to those who wait on a stream.
func (fs *Tailers) Join(id wire.ShardID) *Following {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f := fs.streams[id]
	if f == nil {
		if fs.streams == nil {
			fs.streams = map[wire.ShardID]*Following{}
		}
		f = &Following{grew: make(chan struct{})}
		fs.streams[id] = f
		fs.countOf(id).Add(1)
		fs.total.Add(1)
	}
	f.waiters++
	return f
}

func (fs *Tailers) leave(id wire.ShardID, f *Following) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if f.waiters--; f.waiters == 0 && fs.streams[id] == f {
		fs.remove(id)
	}
}

// Wake tells those who tail the streams that a bundle stored to.
func (fs *Tailers) Wake(out *state.Outcome) {
	if fs.total.Load() == 0 {
		return
	}
	for a := range out.Counted {
		if fs.countOf(a.Shard).Load() > 0 {
			fs.wakeStream(a.Shard, a.Seq+wire.Seq(a.Count))
		}
	}
}

func (fs *Tailers) wakeStream(id wire.ShardID, next wire.Seq) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if f := fs.streams[id]; f != nil {
		f.Next = next
		close(f.grew)
		fs.remove(id)
	}
}

// wakeAll makes every tailing reader look again.
func (fs *Tailers) wakeAll() {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for id, f := range fs.streams {
		close(f.grew)
		fs.remove(id)
	}
}

// Streams returns how many streams are tailed.
func (fs *Tailers) Streams() int { return int(fs.total.Load()) }
