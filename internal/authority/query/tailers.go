package query

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// Tailers are the readers who wait for a stream's next event.
type Tailers struct {
	mu      sync.Mutex
	streams map[wire.ShardID]*Tail
	// followed are the streams that pushes wait on. Those in grown are due in the next pass, for which queued rings.
	followed map[wire.ShardID]*followed
	grown    []*followed
	queued   wake.Bell
	// tailed counts those streams by a hash of their ids, so that an append to any other seldom needs the lock.
	tailed [1 << filterBits]atomic.Int32
	total  atomic.Int32
}

const filterBits = 14

func filterOf(id wire.ShardID) uint32 { return uint32(id) * 2654435761 >> (32 - filterBits) }

func (ts *Tailers) countOf(id wire.ShardID) *atomic.Int32 { return &ts.tailed[filterOf(id)] }

func (ts *Tailers) remove(id wire.ShardID) {
	delete(ts.streams, id)
	ts.count(id, -1)
}

func (ts *Tailers) count(id wire.ShardID, more int32) {
	ts.countOf(id).Add(more)
	ts.total.Add(more)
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
		ts.count(id, 1)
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
	if s := ts.followed[id]; s != nil {
		ts.queueLocked(s)
	}
}

func (ts *Tailers) follow(id wire.ShardID, name string) *followed {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	s := ts.followed[id]
	if s == nil {
		s = &followed{id: id, name: name, followers: map[*follower]struct{}{}, keys: map[uint64]*rights{}}
		ts.followed[id] = s
		ts.count(id, 1)
	}
	s.users++
	return s
}

func (ts *Tailers) unfollow(s *followed) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if s.users--; s.users == 0 {
		delete(ts.followed, s.id)
		ts.count(s.id, -1)
	}
}

func (ts *Tailers) queue(s *followed) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.queueLocked(s)
}

func (ts *Tailers) queueLocked(s *followed) {
	if !s.queued {
		s.queued, ts.grown = true, append(ts.grown, s)
		ts.queued.Ring()
	}
}

// takeGrown is given what it returned last, to use again.
func (ts *Tailers) takeGrown(spare []*followed) (grown []*followed) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	grown, ts.grown = ts.grown, slices.Delete(spare, 0, len(spare))
	for _, s := range grown {
		s.queued = false
	}
	return grown
}

// wakeAll makes every tailing reader look again.
func (ts *Tailers) wakeAll() {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for id, f := range ts.streams {
		close(f.grew)
		ts.remove(id)
	}
	for _, s := range ts.followed {
		ts.queueLocked(s)
	}
}

// Streams returns how many streams are tailed.
func (ts *Tailers) Streams() int { return int(ts.total.Load()) }
