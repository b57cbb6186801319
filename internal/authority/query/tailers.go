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
	streams map[wire.ShardID]*Tail
	// tailed counts those streams by a hash of their ids, so that an append to any other seldom needs the lock.
	tailed [1 << filterBits]atomic.Int32
	total  atomic.Int32
}

const filterBits = 14

func (ts *Tailers) countOf(id wire.ShardID) *atomic.Int32 {
	return &ts.tailed[uint32(id)*2654435761>>(32-filterBits)]
}

func (ts *Tailers) remove(id wire.ShardID) {
	delete(ts.streams, id)
	ts.countOf(id).Add(-1)
	ts.total.Add(-1)
}

// Tail is shared by all who wait on one stream, until its next append.
type Tail struct {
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
func (ts *Tailers) Join(id wire.ShardID) *Tail {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	f := ts.streams[id]
	if f == nil {
		if ts.streams == nil {
			ts.streams = map[wire.ShardID]*Tail{}
		}
		f = &Tail{grew: make(chan struct{})}
		ts.streams[id] = f
		ts.countOf(id).Add(1)
		ts.total.Add(1)
	}
	f.waiters++
	return f
}

func (ts *Tailers) leave(id wire.ShardID, f *Tail) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if f.waiters--; f.waiters == 0 && ts.streams[id] == f {
		ts.remove(id)
	}
}

// Wake tells those who tail the streams that a bundle stored to.
func (ts *Tailers) Wake(out *state.Outcome) {
	if ts.total.Load() == 0 {
		return
	}
	for a := range out.Counted {
		if ts.countOf(a.Shard).Load() > 0 {
			ts.wakeStream(a.Shard, a.Seq+wire.Seq(a.Count))
		}
	}
}

func (ts *Tailers) wakeStream(id wire.ShardID, next wire.Seq) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if f := ts.streams[id]; f != nil {
		f.Next = next
		close(f.grew)
		ts.remove(id)
	}
}

// wakeAll makes every tailing reader look again.
func (ts *Tailers) wakeAll() {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for id, f := range ts.streams {
		close(f.grew)
		ts.remove(id)
	}
}

// Streams returns how many streams are tailed.
func (ts *Tailers) Streams() int { return int(ts.total.Load()) }
